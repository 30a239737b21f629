package kestrel.protocol.wire;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import kestrel.crypto.Signature;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;

/**
 * Members' signatures on one ballot (N7).
 *
 * @param have a bitmap of all such votes that the sender holds
 * @param included a bitmap of the members whose signatures follow, in index order
 */
public record Votes(Ballot ballot, byte[] have, byte[] included, List<Signature> signatures)
    implements Message {

  /** Lays the bitmaps out for a set of this many members. */
  public static Votes of(
      Ballot ballot, int members, BitSet have, BitSet included, List<Signature> signatures) {
    int length = Math.ceilDiv(members, 8);
    return new Votes(
        ballot,
        Arrays.copyOf(have.toByteArray(), length),
        Arrays.copyOf(included.toByteArray(), length),
        signatures);
  }

  static Votes read(ScaleReader in) {
    Ballot ballot = new Ballot(Position.read(in), VoteKind.read(in), BlockId.read(in));
    return new Votes(ballot, in.bytes(), in.bytes(), in.list(ScaleReader::signature));
  }

  /** Whether the bitmaps and the count are right for a set of this many members. */
  public boolean fits(int members) {
    int length = Math.ceilDiv(members, 8);
    if (have.length != length || included.length != length) {
      return false;
    }
    BitSet signers = BitSet.valueOf(included);
    return BitSet.valueOf(have).length() <= members
        && signers.length() <= members
        && signers.cardinality() == signatures.size();
  }

  /** The included votes, unchecked. The message must {@link #fits fit} the set. */
  public List<Vote> votes(ValidatorSet set) {
    List<Vote> votes = new ArrayList<>(signatures.size());
    BitSet signers = BitSet.valueOf(included);
    for (int i = signers.nextSetBit(0); i >= 0; i = signers.nextSetBit(i + 1)) {
      votes.add(new Vote(ballot, set.member(i), signatures.get(votes.size())));
    }
    return votes;
  }

  @Override
  public Tag tag() {
    return Tag.VOTES;
  }

  @Override
  public void writeFields(ScaleWriter out) {
    out.put(ballot.position()).put(ballot.kind()).put(ballot.target());
    out.bytes(have).bytes(included).list(signatures, ScaleWriter::signature);
  }
}
