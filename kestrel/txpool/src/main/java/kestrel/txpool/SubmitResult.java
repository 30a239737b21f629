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
}
