package kestrel.protocol.pair;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.pair.SignerMessage.Answer;
import kestrel.protocol.pair.SignerMessage.AskBlock;
import kestrel.protocol.pair.SignerMessage.AskVotes;
import kestrel.protocol.pair.SignerMessage.Heard;
import kestrel.protocol.pair.SignerMessage.Keys;
import kestrel.protocol.pair.SignerMessage.Pair;
import kestrel.protocol.pair.SignerMessage.Partner;
import kestrel.protocol.pair.SignerMessage.Progress;
import kestrel.protocol.pair.SignerMessage.Rejoined;
import kestrel.protocol.pair.SignerMessage.Sealed;
import kestrel.protocol.pair.SignerMessage.ShowBlock;
import kestrel.protocol.pair.SignerMessage.ShowVotes;
import kestrel.protocol.pair.SignerMessage.Sign;
import kestrel.protocol.pair.SignerMessage.Signed;
import kestrel.protocol.pair.SignerMessage.Trial;
import kestrel.protocol.pair.SignerMessage.Tried;
import kestrel.protocol.pair.SignerMessage.Voted;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;

/** The bytes of G1's messages. */
final class SignerCodec {
  private static final int MAX_TEXT_BYTES = 1024;
  private static final int MAX_STATEMENT_BYTES = 256;

  private SignerCodec() {}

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
      case 1 -> new Progress(readText(in), in.bool(), Position.read(in), in.hash(), readSlot(in));
      case 2 -> new Wish.ToVote(Ballot.read(in), in.list(ScaleReader::key));
      case 3 -> new Wish.ToSeal(in.key(), readDraft(in));
      case 4 -> new Answer(in.hash(), readReply(in));
      case 5 ->
          new Pair(
              readOneOf(in, Partner.values()), in.bool(), in.list(ScaleReader::hash), readText(in));
      case 6 -> new Voted(Vote.read(in));
      case 7 -> new Sealed(Header.read(in));
      case 8 -> new Rejoined(Challenge.read(in), in.key());
      case 9 -> new Sign(in.u32(), in.key(), in.bytes(MAX_STATEMENT_BYTES));
      case 10 -> new Signed(in.u32(), in.option(ScaleReader::signature));
      case 11 -> in.bool() ? new AskVotes(Position.readSetId(in)) : new AskBlock(in.hash());
      case 12 -> in.bool() ? new ShowVotes(in.list(Vote::read)) : new ShowBlock(Block.read(in));
      case 13 ->
          new Trial(
              in.u32(),
              in.hash(),
              readSlot(in),
              in.key(),
              in.list(_ -> new Trial.Rooted(Body.read(in), in.hash())));
      case 14 -> new Tried(in.u32(), in.list(ScaleReader::bool));
      case 15 -> new Heard(Beat.read(in));
      default -> ClaimCodec.read(tag, in);
    };
  }

  private static Block readDraft(ScaleReader in) {
    Block draft = Block.read(in);
    if (draft.header().number() == 0) {
      throw new DecodeException("a genesis header is no draft");
    }
    return draft;
  }

  private static Reply readReply(ScaleReader in) {
    int tag = in.u8();
    return switch (tag) {
      case 0 -> Reply.CONSENT;
      case 1 -> new Reply.Refusal(in.hash(), readText(in));
      case 2 -> readOneOf(in, Reply.Wait.values());
      default -> throw new DecodeException("no answer has tag " + tag);
    };
  }

  private static <T extends Enum<T>> T readOneOf(ScaleReader in, T[] choices) {
    int tag = in.u8();
    if (tag >= choices.length) {
      throw new DecodeException("tag " + tag + " is none of " + List.of(choices));
    }
    return choices[tag];
  }

  private static long readSlot(ScaleReader in) {
    return in.u64Within(48, "a slot");
  }

  /** It goes into logs, where a line break could pass for another entry. */
  private static String readText(ScaleReader in) {
    return new String(in.bytes(MAX_TEXT_BYTES), UTF_8).replaceAll("\\p{Cntrl}", " ");
  }

  static void write(SignerMessage message, ScaleWriter out) {
    switch (message) {
      case Keys(Hash genesisHash, Challenge run, List<Keys.Trust> keys) ->
          out.u8(0)
              .hash(genesisHash)
              .put(run)
              .list(keys, (_, each) -> out.key(each.key()).bool(each.trusted()));
      case Progress(String client, boolean diverged, Position position, Hash last, long slot) ->
          out.u8(1).bytes(text(client)).bool(diverged).put(position).hash(last).u64(slot);
      case Wish.ToVote(Ballot ballot, List<Key> keys) ->
          out.u8(2).put(ballot).list(keys, ScaleWriter::key);
      case Wish.ToSeal(Key key, Block draft) -> out.u8(3).key(key).put(draft);
      case Answer(Hash id, Reply reply) -> write(reply, out.u8(4).hash(id));
      case Pair(Partner partner, boolean drafts, List<Hash> bans, String dispute) ->
          out.u8(5)
              .u8(partner.ordinal())
              .bool(drafts)
              .list(bans, ScaleWriter::hash)
              .bytes(text(dispute));
      case Voted(Vote vote) -> out.u8(6).put(vote);
      case Sealed(Header header) -> out.u8(7).put(header);
      case Rejoined(Challenge run, Key key) -> out.u8(8).put(run).key(key);
      case Sign(long id, Key key, byte[] statement) -> out.u8(9).u32(id).key(key).bytes(statement);
      case Signed(long id, Signature signature) ->
          out.u8(10).u32(id).option(signature, ScaleWriter::signature);
      case AskBlock(Hash block) -> out.u8(11).u8(0).hash(block);
      case AskVotes(long setId) -> out.u8(11).u8(1).u64(setId);
      case ShowBlock(Block block) -> out.u8(12).u8(0).put(block);
      case ShowVotes(List<Vote> votes) -> out.u8(12).u8(1).list(votes, ScaleWriter::put);
      case Trial(long id, Hash parent, long slot, Key author, List<Trial.Rooted> bodies) ->
          out.u8(13)
              .u32(id)
              .hash(parent)
              .u64(slot)
              .key(author)
              .list(bodies, (_, each) -> out.put(each.body()).hash(each.root()));
      case Tried(long id, List<Boolean> agrees) ->
          out.u8(14).u32(id).list(agrees, ScaleWriter::bool);
      case Heard(Beat beat) -> out.u8(15).put(beat);
      case ClaimMessage ofClaims -> ClaimCodec.write(ofClaims, out);
    }
  }

  private static void write(Reply reply, ScaleWriter out) {
    switch (reply) {
      case Reply.Consent _ -> out.u8(0);
      case Reply.Refusal(Hash block, String rule) -> out.u8(1).hash(block).bytes(text(rule));
      case Reply.Wait wait -> out.u8(2).u8(wait.ordinal());
    }
  }

  /** A text that is too long is cut, after a whole character. */
  private static byte[] text(String text) {
    ByteBuffer bytes = ByteBuffer.allocate(MAX_TEXT_BYTES);
    UTF_8.newEncoder().encode(CharBuffer.wrap(text), bytes, true);
    return Arrays.copyOf(bytes.array(), bytes.position());
  }
}
