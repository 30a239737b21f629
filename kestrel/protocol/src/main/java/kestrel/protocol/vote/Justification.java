package kestrel.protocol.vote;

import java.util.List;
import java.util.function.Function;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/**
 * The precommits of one round that make a block final, with the headers that link them to it (E8).
 * It does not say which set signed; whether it is valid for a set is rule F7.
 */
public record Justification(
    long round, BlockId target, List<Precommit> precommits, List<Header> ancestry)
    implements Encodable {

  /** A precommit without the round and set, which are the justification's. */
  public record Precommit(BlockId target, Signature signature, Key voter) implements Encodable {
    public static Precommit of(Vote vote) {
      return new Precommit(vote.ballot().target(), vote.signature(), vote.voter());
    }

    static Precommit read(ScaleReader in) {
      return new Precommit(BlockId.read(in), in.signature(), in.key());
    }

    @Override
    public void write(ScaleWriter out) {
      out.put(target).signature(signature).key(voter);
    }

    public Vote toVote(Position position) {
      return new Vote(new Ballot(position, VoteKind.PRECOMMIT, target), voter, signature);
    }
  }

  public Justification {
    precommits = List.copyOf(precommits);
    ancestry = List.copyOf(ancestry);
  }

  public static Justification decode(byte[] bytes) {
    return ScaleReader.decode(bytes, Justification::read);
  }

  public static Justification read(ScaleReader in) {
    return read(in, Header::read);
  }

  /** D3.1: its ancestry may be malformed, and it is then not valid. */
  public static Justification readLoosely(ScaleReader in) {
    return read(in, Header::readLoosely);
  }

  private static Justification read(ScaleReader in, Function<ScaleReader, Header> header) {
    return new Justification(
        Position.readRound(in), BlockId.read(in), in.list(Precommit::read), in.list(header));
  }

  public boolean isMalformed() {
    return ancestry.stream().anyMatch(Header::isMalformed);
  }

  /**
   * F8: where blocks name their chain, every precommit must be for one that names this one.
   * Otherwise members could finalize a block by votes that are no evidence against them.
   */
  public boolean staysOnChain(Header targetHeader, Hash genesisHash) {
    return targetHeader.seed() == null
        || ancestry.stream().allMatch(header -> header.names(genesisHash));
  }

  @Override
  public void write(ScaleWriter out) {
    out.u64(round).put(target).list(precommits, ScaleWriter::put).list(ancestry, ScaleWriter::put);
  }
}
