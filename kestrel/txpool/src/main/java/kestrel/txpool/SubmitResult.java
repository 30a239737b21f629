package kestrel.txpool;

import java.math.BigInteger;

/** The pool's answer to a transaction. */
public sealed interface SubmitResult {
  default boolean isTaken() {
    return this instanceof Added || this instanceof Known;
  }

  record Added() implements SubmitResult {}

  /** It is pooled or kept already, or in a recent block of the head's chain. */
  record Known() implements SubmitResult {}

  /** The program refused it, for the reason given. */
  record Refused(String reason) implements SubmitResult {}

  /** A rival is pooled or kept, and no tip below this one replaces it. */
  record Outbid(BigInteger neededTip) implements SubmitResult {}

  /** There is no room. The reason names the bound, and the priority that would do. */
  record Full(String reason) implements SubmitResult {}

  /** It would wait too long, and has not been validated (R5.1). */
  record Busy(long retryAfterMillis) implements SubmitResult {}
}
