package kestrel.protocol.pair;

import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import org.jspecify.annotations.Nullable;

/** Anything that a node and its signer say to each other (G1). */
public sealed interface SignerMessage extends Encodable {
  /** G4: how many bans a signer keeps of each node. */
  int BANS_PER_NODE = 1024;

  /** G3: how many of a node's wishes wait at a time. */
  int KEPT_WISHES = 16;

  /** The signer's keys. {@code run} is new whenever what a node knew of them may be wrong (G5). */
  record Keys(Hash genesisHash, Challenge run, List<Trust> keys) implements SignerMessage {
    public record Trust(Key key, boolean trusted) {}
  }

  /** Where a node stands. */
  record Progress(boolean caughtUp, Position position, Hash finalized, long finalizedSlot)
      implements SignerMessage {}

  /** What a node would sign, if it held the keys (G2). */
  sealed interface Wish extends SignerMessage {
    /** What a {@link Consent} names. */
    Hash id();
  }

  record WishVote(Ballot ballot, List<Key> keys) implements Wish {
    @Override
    public Hash id() {
      return Hash.of(ballot.encode());
    }
  }

  /** A draft is a block whose seal is zeros. */
  record WishSeal(Key key, Block draft) implements Wish {
    public static Header draftOf(UnsealedHeader header) {
      return header.seal(Signature.fromBytes(new byte[Signature.BYTES]));
    }

    @Override
    public Hash id() {
      return draft.hash();
    }
  }

  /** Agrees to the partner's wish (G3), or confirms a ban (G4). */
  record Consent(Hash id) implements SignerMessage {}

  /**
   * A node rejects this. From the signer, unless it is of a draft, it is a ban (G4).
   *
   * @param prints what each transaction did on that node, in 8 bytes; 0 if it was left out
   */
  record Reject(Hash hash, boolean draft, List<Long> prints) implements SignerMessage {}

  /** From the signer, a vote in its log. From a node, one that the log may have lost (G5). */
  record Voted(Vote vote) implements SignerMessage {}

  record Sealed(Header header) implements SignerMessage {}

  /** The floors that S5 gives a key whose log is untrusted (G5). */
  record Rejoined(Challenge run, Key key, Position floor, long slotFloor)
      implements SignerMessage {}

  /** Asks for a signature that needs no log (G6). */
  record Sign(long id, Key key, byte[] message) implements SignerMessage {}

  record Signed(long id, @Nullable Signature signature) implements SignerMessage {}

  /** Whether the signer waits for the other node. It also shows that the signer is there. */
  record Partner(boolean present) implements SignerMessage {}

  static SignerMessage decode(byte[] bytes) {
    ScaleReader in = new ScaleReader(bytes, 4L * Body.MAX_TRANSACTIONS);
    SignerMessage message = read(in);
    in.expectEnd();
    return message;
  }

  private static SignerMessage read(ScaleReader in) {
    int tag = in.u8();
    return switch (tag) {
      case 0 ->
          new Keys(
              in.hash(), Challenge.read(in), in.list(_ -> new Keys.Trust(in.key(), in.bool())));
      case 1 -> new Progress(in.bool(), readPosition(in), in.hash(), readSlot(in));
      case 2 -> new WishVote(Ballot.read(in), in.list(ScaleReader::key));
      case 3 -> new WishSeal(in.key(), Block.read(in));
      case 4 -> new Consent(in.hash());
      case 5 -> new Reject(in.hash(), in.bool(), in.list(ScaleReader::u64));
      case 6 -> new Voted(Vote.read(in));
      case 7 -> new Sealed(Header.read(in));
      case 8 -> new Rejoined(Challenge.read(in), in.key(), readPosition(in), readSlot(in));
      case 9 -> new Sign(in.u32(), in.key(), in.bytes(256));
      case 10 -> new Signed(in.u32(), in.option(ScaleReader::signature));
      case 11 -> new Partner(in.bool());
      default -> throw new DecodeException("no message of a signer's has tag " + tag);
    };
  }

  private static Position readPosition(ScaleReader in) {
    return new Position(Position.readSetId(in), in.u64Within(48, "a round"));
  }

  private static long readSlot(ScaleReader in) {
    return in.u64Within(48, "a slot");
  }

  @Override
  default void write(ScaleWriter out) {
    switch (this) {
      case Keys(Hash genesisHash, Challenge run, List<Keys.Trust> keys) ->
          out.u8(0)
              .hash(genesisHash)
              .put(run)
              .list(keys, (_, each) -> out.key(each.key()).bool(each.trusted()));
      case Progress(boolean caughtUp, Position position, Hash finalized, long slot) ->
          out.u8(1).bool(caughtUp).put(position).hash(finalized).u64(slot);
      case WishVote(Ballot ballot, List<Key> keys) ->
          out.u8(2).put(ballot).list(keys, ScaleWriter::key);
      case WishSeal(Key key, Block draft) -> out.u8(3).key(key).put(draft);
      case Consent(Hash id) -> out.u8(4).hash(id);
      case Reject(Hash hash, boolean draft, List<Long> prints) ->
          out.u8(5).hash(hash).bool(draft).list(prints, ScaleWriter::u64);
      case Voted(Vote vote) -> out.u8(6).put(vote);
      case Sealed(Header header) -> out.u8(7).put(header);
      case Rejoined(Challenge run, Key key, Position floor, long slotFloor) ->
          out.u8(8).put(run).key(key).put(floor).u64(slotFloor);
      case Sign(long id, Key key, byte[] message) -> out.u8(9).u32(id).key(key).bytes(message);
      case Signed(long id, Signature signature) ->
          out.u8(10).u32(id).option(signature, ScaleWriter::signature);
      case Partner(boolean present) -> out.u8(11).bool(present);
    }
  }
}
