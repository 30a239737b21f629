package kestrel.rpc.json;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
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

  private final Session session;
  private final RpcLimits limits;
  private final byte[] message;
  private final boolean isFromOperator;
  private final List<Subscription> started = new ArrayList<>();
  private final List<CompletableFuture<?>> holds = new ArrayList<>();
  private Outgoing reply = Outgoing.NONE;

  // These are for a batch.
  private final ByteArrayOutputStream answers = new ByteArrayOutputStream(0);
  private @Nullable JsonNode batch;
  private int answered;
  private long values;

  /** The first notifications wait for the reply, and so count as part of it. */
  private long notifiedBytes;

  Exchange(Session session, RpcLimits limits, byte[] message, boolean isFromOperator) {
    this.session = session;
    this.limits = limits;
    this.message = message;
    this.isFromOperator = isFromOperator;
  }

  /** Does the next piece of work, and says whether any is left. */
  boolean step() {
    return batch == null ? begin() : answerNext(batch);
  }

  /**
   * Call when no work is left. It replies exactly once, perhaps later; with no bytes if the message
   * held only notifications.
   */
  CompletableFuture<?> replyTo(Consumer<Outgoing> client) {
    // A held reply keeps only these, and not the parsed batch.
    Outgoing whole = reply;
    List<Subscription> subscriptions = started;
    return CompletableFuture.allOf(holds.toArray(CompletableFuture<?>[]::new))
        .thenRun(() -> {
          client.accept(whole);
          subscriptions.forEach(Subscription::open);
        });
  }

  /** What a half-answered batch holds besides its text. */
  long heldBytes() {
    return message.length + values * VALUE_BYTES + replyBytes();
  }

  boolean isFromOperator() {
    return isFromOperator;
  }

  void started(Subscription subscription) {
    started.add(subscription);
  }

  void holdUntil(CompletableFuture<?> release) {
    holds.add(release);
  }

  private long replyBytes() {
    return answers.size() + notifiedBytes;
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
      reply = Session.failure(NullNode.instance, session.refuse(Refusal.REQUEST_SIZE, why));
      return false;
    }
    JsonNode request;
    try {
      request = Session.JSON.readTree(message);
    } catch (JacksonException notJson) {
      reply = Session.failure(NullNode.instance, RpcError.parse());
      return false;
    }
    if (!request.isArray()) {
      reply = session.answer(request, this);
    } else if (request.isEmpty() || request.size() > limits.batchLength()) {
      String why = "a batch holds 1 to " + limits.batchLength() + " requests";
      reply = Session.failure(NullNode.instance, session.refuse(Refusal.BATCH_LENGTH, why));
    } else {
      batch = request;
    }
    return batch != null;
  }

  private boolean answerNext(JsonNode requests) {
    JsonNode request = requests.get(answered++);
    int before = started.size();
    Outgoing answer =
        replyBytes() < limits.answerBytes()
            ? session.answer(request, this)
            : Session.failure(
                Session.idOf(request),
                session.refuse(Refusal.ANSWER_SIZE, "the batch's answer is too large"));
    notifiedBytes += started.size() > before ? started.getLast().earlyBytes() : 0;
    if (answer.length() > 0) {
      answers.write(answers.size() == 0 ? '[' : ',');
      answers.writeBytes(answer.toBytes());
    }
    if (answered < requests.size()) {
      return true;
    }
    if (answers.size() > 0) {
      answers.write(']');
    }
    reply = Outgoing.of(answers.toByteArray());
    return false;
  }
}
