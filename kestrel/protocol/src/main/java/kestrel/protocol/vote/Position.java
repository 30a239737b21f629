package kestrel.protocol.vote;

import kestrel.crypto.Hash;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/** Where voting stands: a set and a round, ordered by set first (F1). */
public record Position(long setId, long round) implements Encodable, Comparable<Position> {
  public static final Position ZERO = new Position(0, 0);

  /** Votes carry no chain id, so the first set's id comes from the genesis hash. */
  public static Position first(Hash genesisHash) {
    return new Position(genesisHash.firstU64() & 0xffff_ffff_ffffL, 1);
  }

  /** A set id, then a round of at least 1. */
  public static Position read(ScaleReader in) {
    return new Position(readSetId(in), readRound(in));
  }

  public static long readSetId(ScaleReader in) {
    return in.u64Within(49, "a set id");
  }

  public static long readRound(ScaleReader in) {
    long round = in.u64Within(48, "a round");
    if (round == 0) {
      throw new DecodeException("rounds start at 1");
    }
    return round;
  }

  @Override
  public void write(ScaleWriter out) {
    out.u64(setId).u64(round);
  }

  public boolean isAfter(Position other) {
    return compareTo(other) > 0;
  }

  @Override
  public int compareTo(Position other) {
    return setId != other.setId
        ? Long.compare(setId, other.setId)
        : Long.compare(round, other.round);
  }

  @Override
  public String toString() {
    return "set " + setId + " round " + round;
  }
}
