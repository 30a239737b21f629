package kestrel.protocol.pair;

import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.vote.Ballot;

/** What a node would sign, if it held the keys (G2). */
public sealed interface Wish extends SignerMessage {
  /** A node has one wish of each kind at a time. They are in the order that a log takes them. */
  enum Kind {
    PROPOSAL,
    PREVOTE,
    PRECOMMIT,
    DRAFT
  }

  /** What an answer names. */
  Hash id();

  Kind kind();

  /** The block that a signature would vouch for: a ballot's target, or a draft's parent. */
  BlockId base();

  /** Whether it has no key, so that it is only to be judged, and never signed. */
  default boolean isKeyless() {
    return this instanceof ToVote vote && vote.keys().isEmpty();
  }

  record ToVote(Ballot ballot, List<Key> keys) implements Wish {
    @Override
    public Hash id() {
      return Hash.of(ballot.encode());
    }

    @Override
    public Kind kind() {
      return switch (ballot.kind()) {
        case PROPOSAL -> Kind.PROPOSAL;
        case PREVOTE, PASSED_PREVOTE -> Kind.PREVOTE;
        case PRECOMMIT, PASSED_PRECOMMIT -> Kind.PRECOMMIT;
      };
    }

    @Override
    public BlockId base() {
      return ballot.target();
    }
  }

  /** A draft is a block whose seal is zeros. */
  record ToSeal(Key key, Block draft) implements Wish {
    public static Header draftOf(UnsealedHeader header) {
      return header.seal(Signature.fromBytes(new byte[Signature.BYTES]));
    }

    @Override
    public Hash id() {
      return draft.hash();
    }

    @Override
    public Kind kind() {
      return Kind.DRAFT;
    }

    @Override
    public BlockId base() {
      return draft.header().parentId();
    }

    public long slot() {
      return draft.header().slot();
    }
  }
}
