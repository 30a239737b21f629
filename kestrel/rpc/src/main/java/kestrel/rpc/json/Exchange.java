package kestrel.rpc.json;

import java.util.Optional;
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

  /** So many small calls are previewed together. Nobody else is served meanwhile. */
  static final int MAX_GROUP = 64;

  private static final int SMALL_BYTES = 2048;

  final Set<Hash> accepted;

  /** The server is trying the next call again, and has charged the client's rate already. */
  boolean isRepeat;

  /** Whether a call may wait for a block (R3.3). Steps then stop, and later resume at that call. */
  boolean mayPause;

  boolean isPaused;

  /** What the paused call waits for. With nothing, it is tried again after a moment. */
  @Nullable CompletableFuture<?> news;

  private final Session session;
  private final RpcLimits limits;
  private final byte[] message;
  private Response reply = new Response(false);
  private @Nullable JsonNode parsed;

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
    this.message = message;
  }

  /** Its one call, if that is small and its method has a preview. */
  @Nullable JsonNode callToPreview() {
    try {
      return message.length <= SMALL_BYTES && session.previewOf(parse()) != null ? parsed : null;
    } catch (JacksonException notJson) {
      return null;
    }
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
    reply.add(new Response.Part(Session.idOf(request), answer, started, hold, lateResult));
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
      add(request, session.answer(request, this));
    } else if (request.isEmpty() || request.size() > limits.batchLength()) {
      String why = "a batch holds 1 to " + limits.batchLength() + " requests";
      fail(session.refuse(Refusal.BATCH_LENGTH, why));
    } else {
      batch = request;
      reply = new Response(true);
    }
    return batch != null;
  }

  private static boolean isSmall(JsonNode call) {
    JsonNode first = call.path("params").path(0);
    return first.isString() && first.stringValue().length() <= SMALL_BYTES;
  }

  private boolean answerNext(JsonNode requests) {
    if (answered % MAX_GROUP == 0) {
      session.preview(
          requests
              .valueStream()
              .skip(answered)
              .limit(MAX_GROUP)
              .filter(call -> session.previewOf(call) != null && isSmall(call))
              .toList());
    }
    JsonNode request = requests.get(answered);
    Outgoing answer =
        reply.bytes() < limits.answerBytes()
            ? session.answer(request, this)
            : Session.failure(
                Session.idOf(request),
                session.refuse(
                    Refusal.ANSWER_SIZE,
                    "the batch's answer is too large: the limit is "
                        + limits.answerBytes()
                        + " bytes"));
    add(request, answer);
    return !isPaused && answered < requests.size();
  }
}
