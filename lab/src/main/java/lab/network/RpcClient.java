package lab.network;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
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
  /** Called on the connection's thread, in order. */
  public interface Listener {
    /** Returns false if this was the last notification. */
    boolean heard(JsonNode result);

    /** The subscription was refused, or its connection has ended. */
    void lost(RpcFailure why);
  }

  private static final JsonMapper JSON = JsonMapper.shared();
  private static final HttpClient HTTP = HttpClient.newHttpClient();
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final URI uri;
  private final HttpClient http;
  private @Nullable Connection connection;

  public RpcClient(URI uri) {
    this(uri, HTTP);
  }

  private RpcClient(URI uri, HttpClient http) {
    this.uri = uri;
    this.http = http;
  }

  /** Another client of the same node, which that sees as coming from this local address. */
  public RpcClient from(InetAddress source) {
    return new RpcClient(uri, HttpClient.newBuilder().localAddress(source).build());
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
      open.end("closed");
    }
  }

  private synchronized Connection connection() {
    if (connection == null || connection.ended) {
      connection = new Connection(uri, http);
    }
    return connection;
  }

  private static final class Connection implements WebSocket.Listener {
    private record Request(CompletableFuture<JsonNode> answer, @Nullable Listener listener) {}

    private final AtomicLong ids = new AtomicLong();
    private final Map<Long, Request> requests = new ConcurrentHashMap<>();
    private final Map<String, Listener> listeners = new ConcurrentHashMap<>();
    private final StringBuilder partial = new StringBuilder();
    private final CompletableFuture<WebSocket> opened;

    /** The JDK's socket takes one message at a time, so each is chained to the last. */
    private CompletableFuture<WebSocket> lastSend;

    private volatile boolean ended;

    Connection(URI uri, HttpClient http) {
      opened = http.newWebSocketBuilder().connectTimeout(TIMEOUT).buildAsync(uri, this);
      lastSend = opened;
    }

    CompletableFuture<JsonNode> send(String method, List<?> params, @Nullable Listener listener) {
      long id = ids.incrementAndGet();
      CompletableFuture<JsonNode> answer = new CompletableFuture<>();
      requests.put(id, new Request(answer, listener));
      String text =
          JSON.writeValueAsString(
              Map.of("jsonrpc", "2.0", "id", id, "method", method, "params", params));
      CompletableFuture<WebSocket> sent;
      synchronized (this) {
        sent = lastSend.thenCompose(socket -> socket.sendText(text, true));
        lastSend = sent;
      }
      sent.whenCompleteAsync((_, thrown) -> {
        if (thrown != null || ended) {
          end(String.valueOf(thrown));
        }
      });
      return answer
          .orTimeout(TIMEOUT.toMillis(), MILLISECONDS)
          .whenComplete((_, _) -> requests.remove(id));
    }

    @Override
    public @Nullable CompletionStage<?> onText(WebSocket socket, CharSequence text, boolean last) {
      partial.append(text);
      if (last) {
        JsonNode message = JSON.readTree(partial.toString());
        partial.setLength(0);
        receive(message);
      }
      socket.request(1);
      return null;
    }

    @Override
    public @Nullable CompletionStage<?> onClose(WebSocket socket, int status, String reason) {
      end("the node closed the connection");
      return null;
    }

    @Override
    public void onError(WebSocket socket, Throwable error) {
      end(error.toString());
    }

    private void receive(JsonNode message) {
      if (message.has("method")) {
        String id = message.at("/params/subscription").asString();
        Listener listener = listeners.get(id);
        if (listener != null && !listener.heard(message.at("/params/result"))) {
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

    void end(String reason) {
      ended = true;
      opened.thenAccept(WebSocket::abort);
      RpcFailure failure = RpcFailure.unanswered(reason, !opened.isCompletedExceptionally());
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
