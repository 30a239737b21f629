package kestrel.rpc.json;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The methods that a server offers, by name. Fill it before the server starts. */
public final class Methods {
  /**
   * Answers with anything that Jackson can write, or a future of something small, or throws {@link
   * RpcError}.
   */
  public interface Call {
    @Nullable Object answer(Arguments arguments);
  }

  /** Starts feeding a subscription, and returns what stops it. */
  public interface Feed {
    Runnable start(Arguments arguments, Subscription subscription);
  }

  /** Hears of several calls just before they are made, to do at once what they would each do. */
  public interface Preview {
    void expect(List<Arguments> calls);
  }

  sealed interface Method {}

  record Plain(Call call) implements Method {}

  record Subscribe(String notification, Feed feed) implements Method {}

  record Unsubscribe() implements Method {}

  private final SortedMap<String, Method> byName = new TreeMap<>();
  private final Map<String, Preview> previews = new HashMap<>();

  public Methods() {
    listThemselves();
  }

  /** The same methods, to which more can be added for another server. */
  public Methods copy() {
    Methods copy = new Methods();
    copy.byName.putAll(byName);
    copy.previews.putAll(previews);
    copy.listThemselves();
    return copy;
  }

  private void listThemselves() {
    add("rpc_methods", _ -> Map.of("methods", List.copyOf(byName.keySet())));
  }

  public void add(String name, Call call) {
    byName.put(name, new Plain(call));
  }

  public void addFeed(String subscribe, String unsubscribe, String notification, Feed feed) {
    byName.put(subscribe, new Subscribe(notification, feed));
    byName.put(unsubscribe, new Unsubscribe());
  }

  public void addPreview(Preview preview, String... names) {
    for (String name : names) {
      previews.put(name, preview);
    }
  }

  @Nullable Preview previewOf(String name) {
    return previews.get(name);
  }

  @Nullable Method find(String name) {
    return byName.get(name);
  }
}
