package lab.network;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.net.InetAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A JSON-RPC client of one node. Nothing blocks: a request connects first if need be, and fails
 * with an {@link RpcFailure} if it cannot. Subscriptions end with their connection.
 */
public final class RpcClient implements AutoCloseable {
  /** Called in order, on a thread that other connections share, so it must not wait. */
  public interface Listener {
    /** Returns false if this was the last notification. */
    boolean heard(JsonNode result);

    /** The subscription was refused, or its connection has ended. */
    void lost(RpcFailure why);
  }

  private static final JsonMapper JSON = JsonMapper.shared();
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final URI uri;
  private final @Nullable InetAddress source;
  private @Nullable Connection connection;

  public RpcClient(URI uri) {
    this(uri, null);
  }

  private RpcClient(URI uri, @Nullable InetAddress source) {
    this.uri = uri;
    this.source = source;
  }

  /** Another client of the same node, which that sees as coming from this local address. */
  public RpcClient from(InetAddress source) {
    return new RpcClient(uri, source);
  }

  public CompletableFuture<JsonNode> call(String method, @Nullable Object... params) {
    return connection().send(method, Arrays.asList(params), null);
  }

  public void subscribe(String method, Listener listener, @Nullable Object... params) {
    connection()
        .send(method, Arrays.asList(params), listener)
        .exceptionally(thrown -> {
          listener.lost(RpcFailure.of(thrown));
          return null;
        });
  }

  /** Ends the connection. A later request opens another. */
  @Override
  public void close() {
    Connection open;
    synchronized (this) {
      open = connection;
    }
    if (open != null) {
      open.end(RpcFailure.unanswered("closed", true));
    }
  }

  private synchronized Connection connection() {
    if (connection == null || connection.ended != null) {
      connection = new Connection(uri, source);
    }
    return connection;
  }

  private static final class Connection {
    private record Request(CompletableFuture<JsonNode> answer, @Nullable Listener listener) {}

    private final AtomicLong ids = new AtomicLong();
    private final Map<Long, Request> requests = new ConcurrentHashMap<>();
    private final Map<String, Listener> listeners = new ConcurrentHashMap<>();
    private final TextSocket socket;

    /** Why, once it has. */
    private volatile @Nullable RpcFailure ended;

    Connection(URI uri, @Nullable InetAddress source) {
      socket = new TextSocket(uri, text -> receive(JSON.readTree(text)), this::broke);
      socket.connect(source);
    }

    CompletableFuture<JsonNode> send(String method, List<?> params, @Nullable Listener listener) {
      long id = ids.incrementAndGet();
      CompletableFuture<JsonNode> answer = new CompletableFuture<>();
      requests.put(id, new Request(answer, listener));
      socket.send(
          JSON.writeValueAsBytes(
              Map.of("jsonrpc", "2.0", "id", id, "method", method, "params", params)));
      if (ended instanceof RpcFailure failure) {
        end(failure);
      }
      return answer
          .orTimeout(TIMEOUT.toMillis(), MILLISECONDS)
          .whenComplete((_, _) -> requests.remove(id));
    }

    private void receive(JsonNode message) {
      if (message.has("method")) {
        String id = message.path("params").path("subscription").asString();
        Listener listener = listeners.get(id);
        if (listener != null && !listener.heard(message.path("params").path("result"))) {
          listeners.remove(id);
        }
        return;
      }
      Request request = requests.remove(message.path("id").asLong(0));
      JsonNode error = message.get("error");
      if (request != null && error != null) {
        request.answer().completeExceptionally(RpcFailure.answered(error));
      } else if (request != null) {
        if (request.listener() != null) {
          listeners.put(message.get("result").asString(), request.listener());
        }
        request.answer().complete(message.get("result"));
      }
    }

    private void broke(String reason) {
      end(RpcFailure.unanswered(reason, socket.hasOpened()));
    }

    void end(RpcFailure failure) {
      ended = failure;
      socket.close();
      requests.values().forEach(request -> request.answer().completeExceptionally(failure));
      for (String id : List.copyOf(listeners.keySet())) {
        Listener listener = listeners.remove(id);
        if (listener != null) {
          listener.lost(failure);
        }
      }
    }
  }
}
