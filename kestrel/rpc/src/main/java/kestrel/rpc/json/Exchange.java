package kestrel.rpc.json;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import kestrel.crypto.Hash;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.NullNode;

/**
 * One message on its way to its reply. It is answered one call at a time, so that other clients can
 * be served between the calls of a batch (R4).
 */
final class Exchange {
  /** A parsed value takes up to this much however short its text is, so values are bounded too. */
  private static final int VALUE_BYTES = 96;

  static final int MAX_VALUES = 131_072;

  /** So many small calls are prepared together. Nobody else is served meanwhile. */
  static final int MAX_GROUP = 64;

  private static final int SMALL_BYTES = 2048;

  final Set<Hash> accepted;

  /** The server is trying the next call again, and has charged the client's rate already. */
  boolean isRepeat;

  /** Whether a call may wait for a block (R3.3). Steps then stop, and later resume at that call. */
  boolean mayPause;

  boolean isPaused;

  /** As {@link Arguments#behindMillis}. */
  long behindMillis;

  /** What the paused call waits for. With nothing, it is tried again after a moment. */
  @Nullable CompletableFuture<?> news;

  private final Session session;
  private final RpcLimits limits;
  private final byte[] message;
  private Response reply;
  private @Nullable JsonNode parsed;

  /** The next calls, if they were admitted ahead with their group. */
  private final Queue<AdmittedCall> admitted = new ArrayDeque<>(1);

  // These are of the call that is being answered.
  boolean isEarly;
  private @Nullable Subscription started;
  private @Nullable CompletableFuture<Optional<RpcError>> hold;
  private @Nullable CompletableFuture<?> lateResult;

  // These are for a batch.
  private @Nullable JsonNode batch;
  private int answered;
  private long values;

  Exchange(Session session, RpcLimits limits, byte[] message) {
    this.session = session;
    this.accepted = session.acceptedForRequest();
    this.limits = limits;
    this.reply = new Response(false, limits.answerBytes());
    this.message = message;
  }

  /** Null unless the message is one small call, of a method with a group. */
  Methods.@Nullable Group group() {
    try {
      return message.length <= SMALL_BYTES ? session.groupOf(parse()) : null;
    } catch (JacksonException notJson) {
      return null;
    }
  }

  /** For messages of one WebSocket that have the same {@link #group}. */
  static void prepare(List<Exchange> all) {
    Exchange first = all.getFirst();
    first.session.prepare(
        requireNonNull(first.group()),
        all.stream().map(each -> each.admitAhead(each.parse())).toList());
  }

  private AdmittedCall admitAhead(JsonNode request) {
    AdmittedCall call = session.admit(request, this);
    admitted.add(call);
    isRepeat = false;
    return call;
  }

  /** A call that has paused is admitted afresh, while the rest of its group still waits. */
  private void answer(JsonNode request) {
    boolean isAdmitted =
        admitted.peek() instanceof AdmittedCall next && isSame(next.request(), request);
    add(
        request,
        session.answer(isAdmitted ? admitted.remove() : session.admit(request, this), this));
  }

  @SuppressWarnings("ReferenceEquality") // A batch may hold equal calls.
  private static boolean isSame(JsonNode one, JsonNode other) {
    return one == other;
  }

  private JsonNode parse() {
    if (parsed == null) {
      parsed = RequestText.parse(message);
    }
    return parsed;
  }

  /** Does the next piece of work, and says whether any is left for now. */
  boolean step() {
    isPaused = false;
    news = null;
    return batch == null ? begin() : answerNext(batch);
  }

  /** Call when no work is left. It does not refer to the parsed batch. */
  Response reply() {
    return reply;
  }

  /** Whether the message is to be tried again later, in place of sending this reply (R3.2). */
  boolean shouldWait() {
    return isEarly && batch == null;
  }

  /** What a half-answered batch holds besides its text. */
  long heldBytes() {
    return message.length + values * VALUE_BYTES + reply.heldBytes();
  }

  void started(Subscription subscription) {
    started = subscription;
  }

  void holdUntil(@Nullable CompletableFuture<Optional<RpcError>> release) {
    hold = release;
  }

  /** The held call's result is not known yet. */
  void answerWith(CompletableFuture<?> result) {
    lateResult = result;
  }

  private void add(JsonNode request, Outgoing answer) {
    if (isPaused) {
      return;
    }
    answered++;
    isRepeat = false;
    reply.add(
        new Response.Part(
            Session.idOf(request),
            answer,
            session.isSubmission(request),
            started,
            hold,
            lateResult));
    started = null;
    hold = null;
    lateResult = null;
  }

  private void fail(RpcError error) {
    add(NullNode.instance, Session.failure(NullNode.instance, error));
  }

  /** Every value or name but the outermost follows one of these marks. */
  private static int mostValuesIn(byte[] json) {
    int count = 0;
    for (byte each : json) {
      count += each == '[' || each == '{' || each == ',' || each == ':' ? 1 : 0;
    }
    return count;
  }

  private boolean begin() {
    values = mostValuesIn(message);
    if (values > MAX_VALUES) {
      String why = "a request holds at most " + MAX_VALUES + " values";
      fail(session.refuse(Refusal.REQUEST_SIZE, why));
      return false;
    }
    JsonNode request;
    try {
      request = parse();
    } catch (JacksonException notJson) {
      fail(RpcError.parse());
      return false;
    }
    if (!request.isArray()) {
      answer(request);
    } else if (request.isEmpty() || request.size() > limits.batchLength()) {
      String why = "a batch holds 1 to " + limits.batchLength() + " requests";
      fail(session.refuse(Refusal.BATCH_LENGTH, why));
    } else {
      batch = request;
      reply = new Response(true, limits.answerBytes());
    }
    return batch != null;
  }

  private static boolean isSmall(JsonNode call) {
    JsonNode first = call.path("params").path(0);
    return first.isString() && first.stringValue().length() <= SMALL_BYTES;
  }

  private void prepareGroup(JsonNode requests, Methods.Group group) {
    List<AdmittedCall> calls = new ArrayList<>();
    for (int i = answered; i < Math.min(requests.size(), answered + MAX_GROUP); i++) {
      JsonNode request = requests.get(i);
      if (!group.equals(session.groupOf(request)) || !isSmall(request)) {
        break;
      }
      calls.add(admitAhead(request));
    }
    session.prepare(group, calls);
  }

  private boolean answerNext(JsonNode requests) {
    JsonNode request = requests.get(answered);
    if (admitted.isEmpty() && reply.bytes() >= limits.answerBytes()) {
      RpcError error = reply.tooLarge(session.isSubmission(request));
      add(
          request,
          Session.failure(Session.idOf(request), session.refuse(Refusal.ANSWER_SIZE, error)));
    } else {
      if (admitted.isEmpty() && session.groupOf(request) instanceof Methods.Group group) {
        prepareGroup(requests, group);
      }
      answer(request);
    }
    return !isPaused && answered < requests.size();
  }
}
