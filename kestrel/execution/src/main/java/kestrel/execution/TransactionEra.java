package kestrel.execution;

import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.DecodeException;
import org.jspecify.annotations.Nullable;

/** The blocks for which a transaction was signed, by its own bytes (X7). */
public record TransactionEra(int period, int phase) {
  private static final int MIN_PERIOD = 4;
  public static final int MAX_PERIOD = 4_096;

  /** Null if it has none, or is not laid out as usual. */
  public static @Nullable TransactionEra of(Transaction transaction) {
    try {
      int code = UsualLayout.of(transaction).era();
      int period = 2 << (code % 16);
      int phase = code / 16;
      return period >= MIN_PERIOD && period <= MAX_PERIOD && phase < period
          ? new TransactionEra(period, phase)
          : null;
    } catch (DecodeException _) {
      return null;
    }
  }

  /** The birth block's number, seen from a block. It is negative if the chain is too short. */
  public long birthFrom(long number) {
    return number - Math.floorMod(number - phase, period);
  }

  public long endFrom(long number) {
    return birthFrom(number) + period - 1;
  }
}
