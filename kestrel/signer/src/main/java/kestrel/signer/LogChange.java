package kestrel.signer;

import java.util.BitSet;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Position;

/** One line of a {@link PairLog}, which is all its lines applied in order. */
sealed interface LogChange extends Encodable {
  /** Replaces the key's standing. Its first one gives a key the next index. */
  record Standing(Key key, boolean trusted, boolean retired, Position floor, long slotFloor)
      implements LogChange {
    Standing marked(boolean nowTrusted, boolean nowRetired) {
      return new Standing(key, nowTrusted, nowRetired, floor, slotFloor);
    }

    /** A floor never goes down. */
    Standing raised(Position least, long leastSlot) {
      Position higher = least.isAfter(floor) ? least : floor;
      return new Standing(key, trusted, retired, higher, Math.max(slotFloor, leastSlot));
    }
  }

  /** The keys with these indices have signed the ballot. */
  record BallotSigned(Ballot ballot, BitSet keys) implements LogChange {}

  record SlotSealed(long slot, BitSet keys) implements LogChange {}

  record Banned(int node, Hash block) implements LogChange {}

  record BansLifted() implements LogChange {}

  static LogChange read(ScaleReader in) {
    return switch (in.u8()) {
      case 0 ->
          new Standing(in.key(), in.bool(), in.bool(), new Position(in.u64(), in.u64()), in.u64());
      case 1 -> new BallotSigned(Ballot.read(in), BitSet.valueOf(in.bytes()));
      case 2 -> new SlotSealed(in.u64(), BitSet.valueOf(in.bytes()));
      case 3 -> new Banned(in.u8(), in.hash());
      case 4 -> new BansLifted();
      default -> throw new DecodeException("a change is of no known kind");
    };
  }

  @Override
  default void write(ScaleWriter out) {
    switch (this) {
      case Standing(Key key, boolean trusted, boolean retired, Position floor, long slotFloor) ->
          out.u8(0).key(key).bool(trusted).bool(retired).put(floor).u64(slotFloor);
      case BallotSigned(Ballot ballot, BitSet keys) ->
          out.u8(1).put(ballot).bytes(keys.toByteArray());
      case SlotSealed(long slot, BitSet keys) -> out.u8(2).u64(slot).bytes(keys.toByteArray());
      case Banned(int node, Hash block) -> out.u8(3).u8(node).hash(block);
      case BansLifted() -> out.u8(4);
    }
  }
}
