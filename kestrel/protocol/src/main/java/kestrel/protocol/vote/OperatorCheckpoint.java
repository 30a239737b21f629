package kestrel.protocol.vote;

import java.util.Optional;
import kestrel.crypto.Hash;

/**
 * F13: an operator's word that a set, and those after it, may be trusted for a time.
 *
 * @param block the block that announced the set
 * @param endSlot the first slot in which that word no longer holds, or {@link #NEVER}
 */
public record OperatorCheckpoint(long setId, Hash block, long endSlot) {
  /** Stands for {@code never}, which is true only of a chain without elections. */
  public static final long NEVER = -1;

  /** Empty unless the text is {@code SET:HASH:SLOT}. */
  public static Optional<OperatorCheckpoint> parse(String text) {
    if (!text.matches("\\d{1,15}:0x\\p{XDigit}{64}:(\\d{1,15}|never)")) {
      return Optional.empty();
    }
    String[] parts = text.split(":", -1);
    long endSlot = parts[2].equals("never") ? NEVER : Long.parseLong(parts[2]);
    return Optional.of(
        new OperatorCheckpoint(Long.parseLong(parts[0]), Hash.fromHex(parts[1]), endSlot));
  }

  @Override
  public String toString() {
    return setId + ":" + block + ":" + (endSlot == NEVER ? "never" : endSlot);
  }
}
