package kestrel.execution.pool;

/** The pool's answer to a transaction. */
public sealed interface Admission {
  record Added() implements Admission {}

  /** It is in the pool already, or in a recent block of the head's chain. */
  record Known() implements Admission {}

  /** The program refused it, for the reason given. */
  record Refused(String reason) implements Admission {}

  /** A pooled transaction has the same sender and nonce, and no lower priority. */
  record Outbid() implements Admission {}

  /** One of the pool's bounds, which the reason names, leaves no room. */
  record Full(String reason) implements Admission {}
}
