package lab.sim;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.pair.Reply;
import kestrel.protocol.pair.SignerMessage;
import kestrel.protocol.pair.SignerMessage.Answer;
import kestrel.protocol.pair.SignerMessage.AskBlock;
import kestrel.protocol.pair.SignerMessage.ShowBlock;
import kestrel.protocol.pair.Wish;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.VoteKind;

/**
 * What a node would tell its signer if its rules of consensus were wrong. The simulator has only
 * the one engine, so the words are changed on their way.
 */
final class WrongRules {
  private final World world;
  private final Machine node;
  private final Map<Hash, Wish> partnersWishes = new HashMap<>();

  /** The blocks by wrong authors that it has voted for. */
  private final Map<Hash, Block> believed = new HashMap<>();

  WrongRules(World world, Machine node) {
    this.world = world;
    this.node = node;
  }

  /** Gives what the node says to this, beyond what its engine does. */
  List<SignerMessage> overhear(SignerMessage message) {
    if (message instanceof Wish wish && node.quirk != Quirk.NONE) {
      partnersWishes.put(wish.id(), wish);
    }
    return message instanceof AskBlock(Hash hash) && believed.get(hash) instanceof Block block
        ? List.of(new ShowBlock(block))
        : List.of();
  }

  SignerMessage twist(SignerMessage message) {
    return switch (node.quirk) {
      case WRONG_SCHEDULE -> withWrongSchedule(message);
      case WRONG_GHOST -> withWrongGhost(message);
      case REFUSES_AT_RANDOM -> world.dice.nextInt(8) == 0 ? refusing(message) : message;
      default -> message;
    };
  }

  private SignerMessage refusing(SignerMessage message) {
    return message instanceof Answer(Hash id, Reply.Consent _)
            && partnersWishes.get(id) instanceof Wish wish
        ? new Answer(
            id, new Reply.Refusal(wish instanceof Wish.ToSeal ? id : wish.base().hash(), "B3"))
        : message;
  }

  private SignerMessage withWrongSchedule(SignerMessage message) {
    Header last = node.chain.checkpoint().header();
    return switch (message) {
      case Wish.ToSeal(Key key, Block draft) -> {
        Header real = draft.header();
        int rank = (real.rank() + 1) % ChainParams.MAX_RANKS;
        UnsealedHeader header =
            new UnsealedHeader(
                real.parentHash(),
                real.number(),
                real.stateRoot(),
                real.bodyRoot(),
                real.slot(),
                rank,
                real.announcement());
        yield new Wish.ToSeal(key, new Block(Wish.ToSeal.draftOf(header), draft.body()));
      }
      case Wish.ToVote(Ballot ballot, List<Key> keys) -> {
        UnsealedHeader header = world.rules.build(last, last.slot() + 1, 0, Body.EMPTY, false);
        Block block = new Block(Wish.ToSeal.draftOf(header), Body.EMPTY);
        believed.put(block.hash(), block);
        yield new Wish.ToVote(
            new Ballot(ballot.position(), ballot.kind(), block.header().id()), keys);
      }
      default -> refusing(message);
    };
  }

  private SignerMessage withWrongGhost(SignerMessage message) {
    BlockId last = node.chain.checkpoint().header().id();
    return switch (message) {
      case Wish.ToVote(Ballot ballot, List<Key> keys) when ballot.kind() == VoteKind.PRECOMMIT ->
          new Wish.ToVote(new Ballot(ballot.position(), ballot.kind(), last), keys);
      case Answer(Hash id, Reply.Consent _)
          when partnersWishes.get(id) instanceof Wish wish && wish.kind() == Wish.Kind.PRECOMMIT ->
          new Answer(id, Reply.Wait.VOTES);
      default -> message;
    };
  }
}
