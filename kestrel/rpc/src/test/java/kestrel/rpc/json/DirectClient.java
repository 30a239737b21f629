package kestrel.rpc.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Collections.nCopies;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import kestrel.protocol.Shares;
import tools.jackson.databind.JsonNode;

/** A WebSocket client with no socket: each request is answered on the calling thread. */
public final class DirectClient {
  private final List<JsonNode> notifications = new ArrayList<>();
  private final Session session;
  private final BooleanSupplier step;
  private boolean disconnected;

  /** While a reply is held, {@code step} is run; it says whether it had anything to do. */
  public DirectClient(Service service, BooleanSupplier step) {
    this.step = step;
    session =
        new Session(
            service,
            "127.0.0.1",
            message -> notifications.add(Session.JSON.readTree(message.toBytes()).get("params")),
            () -> disconnected = true,
            new Shares(service.limits().subscriptions()));
  }

  /** The result of a call that must succeed. */
  public JsonNode call(String method, Object... params) {
    JsonNode answer = send(method, params);
    assertThat(answer.get("error")).as(method).isNull();
    return answer.get("result");
  }

  /** The code of a call that must fail. */
  public int errorOf(String method, Object... params) {
    JsonNode answer = send(method, params);
    assertThat(answer.get("result")).as(method).isNull();
    return answer.get("error").get("code").intValue();
  }

  /** Returns what gives all that the subscription has been told so far. */
  public Supplier<List<JsonNode>> subscribe(String method, Object... params) {
    JsonNode id = call(method, params);
    return () -> told(id);
  }

  /** All that the subscription with this id has been told so far. */
  public List<JsonNode> told(JsonNode id) {
    return notifications.stream()
        .filter(each -> each.get("subscription").equals(id))
        .map(each -> each.get("result"))
        .toList();
  }

  static CompletableFuture<?> handle(Session session, byte[] message, Consumer<Outgoing> reply) {
    Exchange exchange = session.begin(message);
    boolean hasMore;
    do {
      hasMore = exchange.step();
    } while (hasMore);
    return exchange.reply().released().thenRun(() -> exchange.reply().sendTo(reply));
  }

  /** Whether a server would try this call again for a moment (R3.3). */
  public boolean wouldWait(String method, Object... params) {
    Exchange exchange = session.begin(requestOf(method, params));
    exchange.mayPause = true;
    exchange.step();
    return exchange.isPaused;
  }

  private static byte[] requestOf(String method, Object... params) {
    return Session.JSON.writeValueAsBytes(
        Map.of("jsonrpc", "2.0", "id", 1, "method", method, "params", params));
  }

  public boolean wasToldAnything() {
    return !notifications.isEmpty();
  }

  /** Sends a batch of equal calls, and hangs up when the first has been run. */
  public void hangUpWithin(int calls, String method, Object... params) {
    String call = new String(requestOf(method, params), UTF_8);
    Exchange exchange =
        session.begin(("[" + String.join(",", nCopies(calls, call)) + "]").getBytes(UTF_8));
    assertThat(exchange.step() && exchange.step()).isTrue();
    hangUp();
  }

  public void hangUp() {
    session.close();
  }

  public boolean isDisconnected() {
    return disconnected;
  }

  /** The whole answer, be it a result or an error. */
  public JsonNode send(String method, Object... params) {
    CompletableFuture<JsonNode> answer = begin(method, params);
    while (!answer.isDone()) {
      assertThat(step.getAsBoolean()).as("something will release the reply").isTrue();
    }
    return answer.join();
  }

  /** Each call is a method and its one parameter. */
  public JsonNode sendBatch(List<List<String>> calls) {
    String batch =
        calls.stream()
            .map(call -> new String(requestOf(call.getFirst(), call.getLast()), UTF_8))
            .collect(joining(",", "[", "]"));
    List<byte[]> replies = new ArrayList<>();
    CompletableFuture<?> sent =
        handle(session, batch.getBytes(UTF_8), reply -> replies.add(reply.toBytes()));
    while (!sent.isDone()) {
      assertThat(step.getAsBoolean()).as("something will release the reply").isTrue();
    }
    return Session.JSON.readTree(replies.getFirst());
  }

  /** As {@link #send}, but nothing is run for a reply that is held. */
  public CompletableFuture<JsonNode> begin(String method, Object... params) {
    List<byte[]> replies = new ArrayList<>();
    return handle(session, requestOf(method, params), reply -> replies.add(reply.toBytes()))
        .thenApply(_ -> Session.JSON.readTree(replies.getFirst()));
  }
}
