package kestrel.engine.validator;

import kestrel.engine.forkchoice.Freshness;
import kestrel.protocol.block.Challenge;
import org.jspecify.annotations.Nullable;

/**
 * When a key came to this process. For that key, it is the process's start (S11.1).
 *
 * @param generation the least {@link Freshness} that shows a block or a roll to be newer
 * @param challenge the key's own, if it came later than the process began
 * @param finalizedNumber F's at that time, if it came later than the process began
 */
record KeyArrival(
    long timerMillis, int generation, @Nullable Challenge challenge, long finalizedNumber) {
  static final KeyArrival WITH_PROCESS =
      new KeyArrival(Long.MIN_VALUE, Freshness.OF_PROCESS, null, 0);
}
