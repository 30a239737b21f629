package kestrel.node.monitor;

import java.math.BigDecimal;
import java.util.List;
import java.util.function.Function;
import kestrel.crypto.Key;
import org.jspecify.annotations.Nullable;

/**
 * What stands behind a voting key, in tokens, as of the finalized block.
 *
 * @param lostSeat it had a seat and has none, though its owner has not stepped down or replaced it
 */
public record StakeReport(String account, BigDecimal bonded, BigDecimal slashed, boolean lostSeat) {
  /** A node does not know where a program keeps its stakes, so whoever starts it says. */
  public interface Reader {
    Reader NONE = (_, _) -> null;

    @Nullable StakeReport read(Key key, Function<byte[], byte @Nullable []> storage);

    /** In tokens, what a block with these pages of events paid for being made. */
    default BigDecimal rewardIn(List<byte[]> events) {
      return BigDecimal.ZERO;
    }
  }
}
