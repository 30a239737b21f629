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

  /**
   * Does at once, for several calls of one client, what they would each do, and {@linkplain
   * Arguments#prepare leaves each its result}. They are then run in order, unless the client
   * leaves. If it throws an {@link RpcError}, it must have done nothing.
   */
  public interface Group {
    void prepare(List<Arguments> calls);
  }

  sealed interface Method {}

  record Plain(Call call) implements Method {}

  record Subscribe(String notification, Feed feed) implements Method {}

  record Unsubscribe() implements Method {}

  private final SortedMap<String, Method> byName = new TreeMap<>();
  private final Map<String, Group> groups = new HashMap<>();

  public Methods() {
    listThemselves();
  }

  /** The same methods, to which more can be added for another server. */
  public Methods copy() {
    Methods copy = new Methods();
    copy.byName.putAll(byName);
    copy.groups.putAll(groups);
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

  public void addGroup(Group group, String... names) {
    for (String name : names) {
      groups.put(name, group);
    }
  }

  @Nullable Group groupOf(String name) {
    return groups.get(name);
  }

  @Nullable Method find(String name) {
    return byName.get(name);
  }
}
