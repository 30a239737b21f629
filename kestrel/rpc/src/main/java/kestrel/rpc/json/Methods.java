package kestrel.rpc.json;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The methods that a server offers, by name. Fill it before the server starts. */
public final class Methods {
  /** Answers with anything that Jackson can write, or throws {@link RpcError}. */
  public interface Call {
    @Nullable Object answer(Arguments arguments);
  }

  /** Starts feeding a subscription, and returns what stops it. */
  public interface Feed {
    Runnable start(Arguments arguments, Subscription subscription);
  }

  sealed interface Method {}

  record Plain(Call call) implements Method {}

  record ForOperator(Call call) implements Method {}

  record Subscribe(String notification, Feed feed) implements Method {}

  record Unsubscribe() implements Method {}

  private final SortedMap<String, Method> byName = new TreeMap<>();

  public void add(String name, Call call) {
    byName.put(name, new Plain(call));
  }

  /** Only a program on this machine may call it, and not for a web page (R4). */
  public void addForOperator(String name, Call call) {
    byName.put(name, new ForOperator(call));
  }

  public void addFeed(String subscribe, String unsubscribe, String notification, Feed feed) {
    byName.put(subscribe, new Subscribe(notification, feed));
    byName.put(unsubscribe, new Unsubscribe());
  }

  public List<String> names() {
    return List.copyOf(byName.keySet());
  }

  Method find(String name) {
    Method method = byName.get(name);
    if (method == null) {
      throw RpcError.methodNotFound(name);
    }
    return method;
  }
}
