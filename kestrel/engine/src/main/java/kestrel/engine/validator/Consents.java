package kestrel.engine.validator;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.Set;
import kestrel.crypto.Hash;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Outbox;
import kestrel.engine.forkchoice.AuthorTurns;
import kestrel.engine.forkchoice.BlockTree;
import kestrel.engine.forkchoice.LiveBlock;
import kestrel.engine.forkchoice.SlotClock;
import kestrel.engine.grandpa.VotePool;
import kestrel.protocol.block.AuthorSchedule;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.BlockFault;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;
import kestrel.protocol.pair.SignerMessage;
import kestrel.protocol.pair.SignerMessage.Wish;
import kestrel.protocol.pair.SignerMessage.WishSeal;
import kestrel.protocol.pair.SignerMessage.WishVote;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.wire.BoundedMap;
import org.jspecify.annotations.Nullable;

/** G3: the partner's wishes, each kept until this node can agree to it. */
final class Consents {
  /** A wish for an older block is too late to matter. */
  private static final int FINALIZED_KEPT = 64;

  private final Header genesis;
  private final SlotClock clock;
  private final BlockTree tree;
  private final AuthorTurns turns;
  private final VotePool votes;
  private final SignerSession session;
  private final Outbox outbox;
  private final Map<Hash, Wish> waiting = new BoundedMap<>(SignerMessage.KEPT_WISHES);
  private final Set<BlockId> finalized = BoundedMap.newSet(FINALIZED_KEPT);

  /** One at a time, so that a mad partner cannot bury real blocks under its drafts. */
  private @Nullable Block trying;

  Consents(
      Header genesis,
      SlotClock clock,
      BlockTree tree,
      AuthorTurns turns,
      VotePool votes,
      SignerSession session,
      Outbox outbox) {
    this.genesis = genesis;
    this.clock = clock;
    this.tree = tree;
    this.turns = turns;
    this.votes = votes;
    this.session = session;
    this.outbox = outbox;
    finalized.add(tree.finalized().header.id());
  }

  void receive(Wish wish) {
    if (wish instanceof WishSeal) {
      waiting.values().removeIf(WishSeal.class::isInstance);
    }
    waiting.put(wish.id(), wish);
  }

  void forgetAll() {
    waiting.clear();
  }

  /** The slot has its block, so a draft for it need not be executed. */
  void noteSealed(Header header) {
    waiting
        .values()
        .removeIf(wish ->
            wish instanceof WishSeal(_, Block draft) && draft.header().slot() == header.slot());
  }

  void noteFinalized(List<Header> chain) {
    chain.forEach(header -> finalized.add(header.id()));
  }

  void giveWhatIsDue(Voter voter) {
    for (Wish wish : waiting.isEmpty() ? List.<Wish>of() : List.copyOf(waiting.values())) {
      if (wish instanceof WishVote(Ballot ballot, _) && agreesTo(ballot, voter)) {
        waiting.remove(wish.id());
        session.send(new SignerMessage.Consent(wish.id()));
      } else if (wish instanceof WishSeal seal && trying == null && isDue(seal)) {
        waiting.remove(wish.id());
        trying = seal.draft();
        outbox.ask(new Effect.TryDraft(seal.draft()));
      }
    }
  }

  /** The draft that was being executed. */
  Block takeTried() {
    Block draft = requireNonNull(trying, "no draft is being tried");
    trying = null;
    return draft;
  }

  private boolean agreesTo(Ballot ballot, Voter voter) {
    if (votes.position().isAfter(ballot.position())) {
      return finalized.contains(ballot.target());
    }
    LiveBlock target = tree.find(ballot.target().hash());
    return ballot.position().equals(votes.position())
        && target != null
        && target.number() == ballot.target().number()
        && voter.agreesTo(ballot.kind(), target, clock.timerMillis());
  }

  private boolean isDue(WishSeal wish) {
    Block draft = wish.draft();
    Header header = draft.header();
    LiveBlock head = tree.head();
    return header.parentHash().equals(head.header.hash())
        && header.slot() == clock.slot()
        && AuthorSchedule.faultOf(genesis, head.nextAuthors, head.header, header) == BlockFault.SEAL
        && turns.isOpenFor(head, new AuthorTurns.Turn(header.rank(), wish.key()))
        && draft.bodyMatches();
  }
}
