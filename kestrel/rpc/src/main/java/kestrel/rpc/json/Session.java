package kestrel.rpc.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import kestrel.crypto.Hash;
import kestrel.protocol.LocalFault;
import kestrel.protocol.Shares;
import kestrel.protocol.wire.BoundedMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.NullNode;

/** One connection's requests and subscriptions. Several threads may handle its requests at once. */
final class Session {
  static final JsonMapper JSON = new JsonMapper();

  private static final Logger log = LoggerFactory.getLogger(Session.class);
  private static final JsonNode VERSION = JSON.stringNode("2.0");
  private static final byte[] END = {'}'};
  private static final int ACCEPTED_REMEMBERED = 4_096;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Service service;
  private final @Nullable Consumer<Outgoing> socket;
  private final Runnable disconnect;
  private final Shares places;
  private final String address;
  private final Map<String, Runnable> stopsById = new ConcurrentHashMap<>();

  /** R2: stock libraries keep ids across a reconnection, so none may come twice. */
  private final String idPrefix = HexFormat.of().toHexDigits(RANDOM.nextLong());

  private final Set<Hash> accepted = newMemory();
  private final AtomicLong ids = new AtomicLong();
  private final HangUp hangUp = new HangUp();
  private volatile boolean closed;

  /**
   * @param socket null over HTTP, where there are no subscriptions
   * @param places one for each subscription, shared by all sessions
   */
  Session(
      Service service,
      String address,
      @Nullable Consumer<Outgoing> socket,
      Runnable disconnect,
      Shares places) {
    this.address = address;
    this.service = service;
    this.socket = socket;
    this.disconnect = disconnect;
    this.places = places;
  }

  Exchange begin(byte[] message) {
    return new Exchange(this, service.limits(), message);
  }

  /** Proxies share an HTTP connection among clients, so there each request stands alone (R2.2). */
  Set<Hash> acceptedForRequest() {
    return socket == null ? newMemory() : accepted;
  }

  private static Set<Hash> newMemory() {
    return Collections.synchronizedSet(BoundedMap.newSet(ACCEPTED_REMEMBERED));
  }

  boolean hasSubscriptions() {
    return !stopsById.isEmpty();
  }

  void push(Outgoing message) {
    if (socket != null) {
      socket.accept(message);
    }
  }

  /** Returns what stops the subscription, unless it was already forgotten. */
  @Nullable Runnable forget(String id) {
    Runnable stop = stopsById.remove(id);
    if (stop != null) {
      places.release(address, 1);
    }
    return stop;
  }

  void abandon(RuntimeException cause) {
    if (!(cause instanceof RpcError)) {
      service.failures().accept(cause);
    }
    disconnect.run();
  }

  void close() {
    closed = true;
    hangUp.happen();
    stopsById.keySet().forEach(this::unsubscribe);
  }

  Methods.@Nullable Group groupOf(JsonNode request) {
    JsonNode name = request.path("method");
    return name.isString() ? service.methods().groupOf(name.stringValue()) : null;
  }

  /** Only submissions come in groups. */
  boolean isSubmission(JsonNode request) {
    return groupOf(request) != null;
  }

  /** For calls of this session that follow each other, and whose methods have this group. */
  void prepare(Methods.Group group, List<AdmittedCall> calls) {
    List<Arguments> passed = new ArrayList<>(calls.size());
    for (AdmittedCall call : calls) {
      if (call instanceof AdmittedCall.Passed each) {
        passed.add(each.arguments());
      }
    }
    try {
      if (passed.size() > 1) {
        group.prepare(passed);
      }
    } catch (RpcError error) {
      log.debug("A call will meet this again in its turn", error);
    } catch (RuntimeException e) {
      log.error("A group of calls failed", e);
      service.failures().accept(e);
    }
  }

  AdmittedCall admit(JsonNode request, Exchange exchange) {
    JsonNode id = idOf(request);
    JsonNode name = request.path("method");
    if (!name.isString() || !request.path("jsonrpc").equals(VERSION)) {
      RpcError error = RpcError.invalidRequest("expected jsonrpc \"2.0\" and a method");
      return new AdmittedCall.Refused(request, failure(id, error));
    }
    if (id.isNull() && request.hasNonNull("id")) {
      RpcError error = RpcError.invalidRequest("an id is a string or a number");
      return new AdmittedCall.Refused(request, failure(id, error));
    }
    try {
      return check(request, name.stringValue(), exchange);
    } catch (RpcError error) {
      return new AdmittedCall.Refused(
          request, request.has("id") ? failure(id, error) : Outgoing.NONE);
    }
  }

  private AdmittedCall check(JsonNode request, String name, Exchange exchange) {
    Methods.Method method = service.methods().find(name);
    // A client that could not unsubscribe would only go on costing more.
    if (!(method instanceof Methods.Unsubscribe)
        && !exchange.isRepeat
        && !service.rate().allows(address)) {
      service.count(Refusal.CALL_RATE);
      throw service.rate().refusal();
    }
    if (method == null) {
      throw RpcError.methodNotFound(name);
    }
    JsonNode params = request.path("params");
    if (!params.isArray() && !params.isMissingNode() && !params.isNull()) {
      throw RpcError.invalidParams("parameters are positional");
    }
    return new AdmittedCall.Passed(
        request,
        name,
        method,
        new Arguments(params, address, exchange.accepted, exchange.behindMillis, hangUp),
        method instanceof Methods.Subscribe subscribe ? reserve(subscribe) : null);
  }

  Outgoing answer(AdmittedCall call, Exchange exchange) {
    return switch (call) {
      case AdmittedCall.Refused refused -> refused.answer();
      case AdmittedCall.Passed passed -> {
        Outgoing answer = resultOrError(passed, exchange);
        yield passed.request().has("id") ? answer : Outgoing.NONE;
      }
    };
  }

  private Outgoing resultOrError(AdmittedCall.Passed call, Exchange exchange) {
    JsonNode id = idOf(call.request());
    try {
      Outgoing answer = envelope(id, "result", resultOf(call, exchange));
      // A submission has had its effect, and one transaction's events bound its answer.
      if (answer.length() > service.limits().answerBytes() && !isSubmission(call.request())) {
        throw refuse(
            Refusal.ANSWER_SIZE,
            "the answer would pass " + service.limits().answerBytes() + " bytes");
      }
      return answer;
    } catch (RpcError error) {
      exchange.isEarly = socket != null && error.waitBefore() == RpcError.Wait.UNTIL_CUT_OFF;
      exchange.isPaused = exchange.mayPause && error.waitBefore() == RpcError.Wait.BRIEF;
      return failure(id, error);
    } catch (RuntimeException e) {
      return failure(id, errorOf(call.name(), e));
    }
  }

  private RpcError errorOf(String method, Throwable failure) {
    Throwable cause =
        failure instanceof CompletionException ? requireNonNull(failure.getCause()) : failure;
    if (cause instanceof RpcError error) {
      return error;
    }
    log.error("{} failed", method, cause);
    service
        .failures()
        .accept(
            cause instanceof RuntimeException e
                ? e
                : new LocalFault(method + " failed: " + cause, cause));
    return cause instanceof LocalFault
        ? RpcError.localFault()
        : RpcError.internal(String.valueOf(cause.getMessage()));
  }

  private @Nullable Object resultOf(AdmittedCall.Passed call, Exchange exchange) {
    String name = call.name();
    Arguments arguments = call.arguments();
    long startNanos = System.nanoTime();
    try {
      Object result = run(call, exchange);
      exchange.isPaused = exchange.mayPause && arguments.waitsBriefly();
      exchange.news = arguments.news();
      exchange.holdUntil(arguments.hold());
      if (!(result instanceof CompletableFuture<?> later)) {
        return result;
      }
      if (later.state() == Future.State.SUCCESS) {
        return later.resultNow();
      }
      exchange.holdUntil(
          later.handle(
              (_, failure) -> Optional.ofNullable(failure).map(each -> errorOf(name, each))));
      exchange.answerWith(later);
      return null;
    } finally {
      service.meter().answered(name, System.nanoTime() - startNanos);
    }
  }

  private @Nullable Object run(AdmittedCall.Passed call, Exchange exchange) {
    Arguments arguments = call.arguments();
    return switch (call.method()) {
      case Methods.Plain plain -> plain.call().answer(arguments);
      case Methods.Subscribe subscribe ->
          start(subscribe.feed(), arguments, requireNonNull(call.subscription()), exchange);
      case Methods.Unsubscribe _ -> unsubscribe(arguments.parsed(0, id -> id));
    };
  }

  private Subscription reserve(Methods.Subscribe method) {
    if (socket == null) {
      throw RpcError.methodNotFound("subscriptions need a WebSocket");
    }
    int most = service.limits().subscriptionsPerConnection();
    if (stopsById.size() >= most) {
      throw noRoom("a connection may have " + most + " subscriptions");
    }
    if (!places.tryTake(address, 1)) {
      throw noRoom("this node has no room for more subscriptions from your address");
    }
    String id = idPrefix + Long.toString(ids.incrementAndGet(), Character.MAX_RADIX);
    // The feed may finish, or the connection close, before start returns.
    stopsById.put(id, () -> {});
    if (closed) {
      forget(id);
    }
    return new Subscription(this, id, method.notification());
  }

  private String start(
      Methods.Feed feed, Arguments arguments, Subscription subscription, Exchange exchange) {
    String id = subscription.id();
    try {
      Runnable stop = feed.start(arguments, subscription);
      if (stopsById.replace(id, stop) == null) {
        stop.run();
      } else if (closed) {
        unsubscribe(id);
      }
    } catch (RuntimeException e) {
      forget(id);
      throw e;
    }
    exchange.started(subscription);
    return id;
  }

  boolean unsubscribe(String id) {
    Runnable stop = forget(id);
    if (stop != null) {
      stop.run();
    }
    return stop != null;
  }

  RpcError refuse(Refusal refusal, String why) {
    return refuse(refusal, RpcError.invalidRequest(why));
  }

  RpcError refuse(Refusal refusal, RpcError error) {
    service.count(refusal);
    return error;
  }

  private RpcError noRoom(String why) {
    service.count(Refusal.SUBSCRIPTIONS);
    return RpcError.noRoom(why);
  }

  /** {@link RequestText} keeps some numbers as their text, in a node of a third kind. */
  static JsonNode idOf(JsonNode request) {
    JsonNode id = request.path("id");
    return id.isString() || id.isNumber() || id.isPojo() ? id : NullNode.instance;
  }

  static Outgoing failure(JsonNode id, RpcError error) {
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    fields.put("code", error.code());
    fields.put("message", error.getMessage());
    if (error.data() != null) {
      fields.put("data", error.data());
    }
    return envelope(id, "error", fields);
  }

  static Outgoing envelope(JsonNode id, String field, @Nullable Object value) {
    String idText = id.isIntegralNumber() ? id.asString() : id.toString();
    byte[] start =
        ("{\"jsonrpc\":\"2.0\",\"id\":" + idText + ",\"" + field + "\":").getBytes(UTF_8);
    // Only a call that gives an Encoded may be made again, for want of room.
    return value instanceof Encoded shared
        ? Outgoing.around(start, shared, END)
        : new Outgoing(start, Encoded.of(value), END).copied();
  }
}
