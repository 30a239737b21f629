package kestrel.rpc.json;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The answers to one message. A method may hold its answer back, and later fail it (R5.3). */
final class Response {
  /** About what an answer costs beyond its bytes while it is held. */
  private static final int HOLD_BYTES = 256;

  private static final CompletableFuture<?> AT_ONCE = CompletableFuture.completedFuture(true);

  /**
   * @param answer with no bytes for a notification
   * @param isSubmission whether no error may say that the call had no effect
   * @param started the subscription whose id the answer gives
   * @param lateResult takes the place of the answer's result, once the hold is over
   */
  record Part(
      JsonNode id,
      Outgoing answer,
      boolean isSubmission,
      @Nullable Subscription started,
      @Nullable CompletableFuture<Optional<RpcError>> hold,
      @Nullable CompletableFuture<?> lateResult) {
    Optional<RpcError> lateError() {
      return hold == null ? Optional.empty() : hold.join();
    }

    Outgoing settled() {
      if (answer.length() == 0) {
        return answer;
      }
      return lateError()
          .map(error -> Session.failure(id, error))
          .orElseGet(() ->
              lateResult == null ? answer : Session.envelope(id, "result", lateResult.join()));
    }
  }

  private final boolean isBatch;
  private final int answerBytes;
  private final List<Part> parts = new ArrayList<>(1);
  private long bytes;
  private int holds;

  Response(boolean isBatch, int answerBytes) {
    this.answerBytes = answerBytes;
    this.isBatch = isBatch;
  }

  void add(Part part) {
    parts.add(part);
    bytes += part.answer.length() == 0 ? 0 : part.answer.length() + 1;
    bytes += part.started == null ? 0 : part.started.earlyBytes();
    holds += part.hold == null ? 0 : 1;
  }

  /** The first notifications wait for the reply, and so count as part of it. */
  long bytes() {
    return bytes;
  }

  long heldBytes() {
    return bytes + (long) holds * HOLD_BYTES;
  }

  boolean isHeld() {
    return holds > 0;
  }

  /** Completes when no answer is held any longer. It does not refer to the reply. */
  CompletableFuture<?> released() {
    if (parts.size() == 1) {
      return parts.getFirst().hold instanceof CompletableFuture<?> hold ? hold : AT_ONCE;
    }
    return CompletableFuture.allOf(
        parts.stream()
            .map(Part::hold)
            .filter(Objects::nonNull)
            .toArray(CompletableFuture<?>[]::new));
  }

  void meterNotifications(LongConsumer meter) {
    for (Part part : parts) {
      if (part.started != null) {
        part.started.meterEarly(meter);
      }
    }
  }

  /** Call once it is released. It has no bytes if the message held only notifications. */
  void sendTo(Consumer<Outgoing> client) {
    client.accept(isBatch ? joined() : parts.getFirst().settled());
    for (Part part : parts) {
      if (part.started != null) {
        part.lateError().ifPresentOrElse(_ -> part.started.cancel(), part.started::open);
      }
    }
  }

  RpcError tooLarge(boolean isSubmission) {
    String why = "the batch's answer is too large: the limit is " + answerBytes + " bytes";
    return isSubmission ? RpcError.unanswered(why) : RpcError.invalidRequest(why);
  }

  private Outgoing joined() {
    ByteArrayOutputStream answers = new ByteArrayOutputStream();
    for (Part part : parts) {
      if (part.answer.length() > 0) {
        answers.write(answers.size() == 0 ? '[' : ',');
        // The length of a late result could not be counted when its call was made.
        boolean isTooLate = part.lateResult != null && answers.size() >= answerBytes;
        answers.writeBytes(
            (isTooLate ? Session.failure(part.id, tooLarge(part.isSubmission)) : part.settled())
                .toBytes());
      }
    }
    if (answers.size() > 0) {
      answers.write(']');
    }
    return Outgoing.of(answers.toByteArray());
  }
}
