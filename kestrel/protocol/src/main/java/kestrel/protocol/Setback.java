package kestrel.protocol;

import java.util.concurrent.atomic.LongAdder;
import org.slf4j.LoggerFactory;

/**
 * The exceptions that the node carries on after without a warning, since they are ordinary or a
 * stranger can cause them. Each is counted for the whole process, and logged at DEBUG.
 */
public enum Setback {
  /** A peer's TLS handshake failed. */
  HANDSHAKE,
  /** A peer's connection broke, or carried bytes that did not decode. */
  PEER_CONNECTION,
  /** The same, for an RPC client. */
  RPC_CONNECTION,
  /** Executing a transaction ahead of its turn failed, and is left to the real run. */
  SPECULATION,
  /** Work that nobody waits for lost its state to finality, and was given up. */
  STATE_GONE;

  private final LongAdder count = new LongAdder();

  public void note(Throwable cause) {
    OutOfMemory.escalate(cause);
    count.increment();
    LoggerFactory.getLogger(Setback.class)
        .debug("Carrying on after {}: {}", this, cause.toString());
  }

  public long count() {
    return count.sum();
  }
}
