package kestrel.pair.partner;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.engine.api.BlockStatus;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.engine.forkchoice.BlockTree;
import kestrel.engine.forkchoice.LiveBlock;
import kestrel.engine.grandpa.VotePool;
import kestrel.engine.validator.KeyHolder;
import kestrel.engine.validator.SealRules;
import kestrel.engine.validator.Voter;
import kestrel.protocol.block.AuthorSchedule;
import kestrel.protocol.block.BlockFault;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;
import kestrel.protocol.pair.Reply;
import kestrel.protocol.pair.SignerMessage.Answer;
import kestrel.protocol.pair.SignerMessage.AskBlock;
import kestrel.protocol.pair.Wish;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Position;
import kestrel.protocol.wire.BoundedMap;
import org.jspecify.annotations.Nullable;

/** The partner's wishes, each answered at once, and again whenever the answer changes (G3). */
final class PartnerWishes {
  /** How far the partner's clock may be ahead of this node's. */
  private static final long SKEW_MILLIS = 500;

  private static final int FAULTS_KEPT = 64;

  private static final class Asked {
    final Wish wish;
    final Hash id;
    final long cameMillis;
    @Nullable Reply told;

    /** Whether a draft's header and body have been checked, which is too slow to repeat. */
    boolean isWellFormed;

    Asked(Wish wish, long cameMillis) {
      this.cameMillis = cameMillis;
      this.wish = wish;
      this.id = wish.id();
    }
  }

  private final KeyHolder.Parts parts;
  private final BlockTree tree;
  private final VotePool votes;
  private final SignerSession session;
  private final Asks asks;
  private final Drafting drafting;
  private final RemoteClaims claims;
  private final SealRules seals;
  private final Map<Wish.Kind, Asked> wishes = new EnumMap<>(Wish.Kind.class);

  /** The rule that each of some blocks breaks. A header that does not pass is kept nowhere else. */
  private final Map<Hash, String> faults = new BoundedMap<>(FAULTS_KEPT);

  /** Shown blocks that are numbered at most F, whatever number a wish gives them. */
  private final Set<Hash> old = BoundedMap.newSet(FAULTS_KEPT);

  private final Map<Hash, Reply> triedDrafts = new BoundedMap<>(8);

  /** One at a time, so that a partner cannot bury real blocks under its drafts. */
  private boolean isTryingDraft;

  PartnerWishes(
      KeyHolder.Parts parts,
      SignerSession session,
      Asks asks,
      Drafting drafting,
      RemoteClaims claims) {
    this.claims = claims;
    this.parts = parts;
    this.seals =
        new SealRules(
            parts.clock(),
            parts.tree(),
            parts.progress(),
            parts.votes(),
            parts.heartbeats(),
            parts.keys());
    this.tree = parts.tree();
    this.votes = parts.votes();
    this.session = session;
    this.asks = asks;
    this.drafting = drafting;
  }

  void receive(Wish wish) {
    wishes.put(wish.kind(), new Asked(wish, parts.clock().timerMillis()));
  }

  void forgetAll() {
    wishes.clear();
  }

  void noteFault(Hash block, String rule) {
    faults.put(block, rule);
  }

  void noteOld(Hash block) {
    old.add(block);
  }

  private boolean isFaulty(Hash block) {
    return faults.containsKey(block);
  }

  void tried(Event.DraftTried result) {
    isTryingDraft = false;
    triedDrafts.put(result.draft(), result.reply());
  }

  void giveWhatIsDue(Voter voter) {
    session.noteFinalized();
    for (Asked asked : wishes.isEmpty() ? List.<Asked>of() : List.copyOf(wishes.values())) {
      Reply reply = judge(asked, voter);
      if (reply == Reply.Wait.VOTES) {
        lackVotes();
      }
      if (isOwnDelay(reply)) {
        reply = Reply.Wait.WORK;
      }
      if (!reply.equals(asked.told)) {
        asked.told = reply;
        session.send(new Answer(asked.id, reply));
      }
      if (!(reply instanceof Reply.Wait)) {
        wishes.remove(asked.wish.kind());
      }
      if (reply instanceof Reply.Refusal && asked.wish instanceof Wish.ToSeal refused) {
        drafting.noteRefusing(refused);
      }
    }
  }

  private void lackVotes() {
    asks.lackVotes(hash -> isFaulty(hash) || old.contains(hash));
  }

  private Reply judge(Asked asked, Voter voter) {
    BlockId id = asked.wish.base();
    if (objectionToChain(id) instanceof Reply objection) {
      return objection;
    }
    LiveBlock base = requireNonNull(tree.find(id.hash()));
    if (base.header.slot() > parts.clock().slot() + parts.genesis().params().slotsIn(1)
        && !base.isFinalized()
        && !(asked.wish instanceof Wish.ToVote && isPrevoted(base))) {
      return Reply.Wait.TIME;
    }
    if (!base.isValid()) {
      return Reply.Wait.WORK;
    }
    if (base.number() != id.number()) {
      return new Reply.Refusal(asked.id, "F3: its block has number " + base.number());
    }
    if (!base.isEligible()) {
      return Reply.Wait.BETTER;
    }
    Reply reply =
        switch (asked.wish) {
          case Wish.ToVote wish -> judgeBallot(asked, wish, base, voter);
          case Wish.ToSeal wish -> judgeDraft(asked, wish, base);
        };
    return reply instanceof Reply.Consent
            && objectionOfClaims(asked.wish, base) instanceof Reply.Wait wait
        ? wait
        : reply;
  }

  /** G13: a partner that has missed the fence must not sign beside the process behind it. */
  private Reply.@Nullable Wait objectionOfClaims(Wish wish, LiveBlock base) {
    return switch (wish) {
      case Wish.ToVote vote -> claims.objectionTo(vote.keys(), claims.estimate());
      case Wish.ToSeal seal when !seals.mayPartnerSeal(seal.key(), seal.slot()) -> {
        lackVotes(); // Its F or its round may be behind, and it may have no peer to catch up from.
        yield Reply.Wait.BETTER;
      }
      case Wish.ToSeal seal -> claims.objectionTo(List.of(seal.key()), base);
    };
  }

  /** G3.1. Null if the base is F, or is live with every body below it held, and none rejected. */
  private @Nullable Reply objectionToChain(BlockId base) {
    Hash lacking = null;
    BlockId next = base;
    while (true) {
      Hash hash = next.hash();
      BlockStatus status = parts.placement().statusOf(hash);
      Header header = parts.placement().findHeader(hash);
      if (status == BlockStatus.VALID) {
        break;
      }
      if (status == BlockStatus.REJECTED || isFaulty(hash)) {
        return new Reply.Refusal(hash, faults.getOrDefault(hash, "X3"));
      }
      long number = header == null ? next.number() : header.number();
      if (status == BlockStatus.DEAD || old.contains(hash) || number <= tree.finalized().number()) {
        return Reply.Wait.BETTER;
      }
      lacking = status == BlockStatus.WHOLE ? lacking : hash;
      if (header == null) {
        break;
      }
      next = new BlockId(header.parentHash(), number - 1);
    }
    if (lacking == null) {
      return null;
    }
    asks.lack(new AskBlock(lacking));
    return Reply.Wait.BLOCK;
  }

  /** By a quorum, in this round or the last. The round must then go on with it, however early. */
  private boolean isPrevoted(LiveBlock block) {
    long round = votes.position().round();
    return Stream.of(votes.view(round - 1), votes.view(round))
        .anyMatch(view -> view.ghost() instanceof LiveBlock ghost && ghost.isAtOrAbove(block));
  }

  /** G3.2. */
  private Reply judgeBallot(Asked asked, Wish.ToVote wish, LiveBlock target, Voter voter) {
    Ballot ballot = wish.ballot();
    Position here = votes.position();
    if (here.isAfter(ballot.position())) {
      return target.isFinalized() ? Reply.CONSENT : Reply.Wait.BETTER;
    }
    if (ballot.position().isAfter(here)
        || !target.isAtOrAbove(votes.view(here.round() - 1).estimate())) {
      return Reply.Wait.VOTES;
    }
    return switch (ballot.kind()) {
      case PROPOSAL -> Reply.CONSENT;
      case PASSED_PREVOTE, PASSED_PRECOMMIT -> {
        long waitedMillis = parts.clock().timerMillis() - asked.cameMillis;
        if (waitedMillis < 3 * parts.genesis().params().gossipMillis()
            && parts.keys().anyVotesInEarnest(wish.keys())) {
          // Or a partner whose bug is to pass always would win each race, and finalize nothing.
          yield Reply.Wait.BETTER;
        }
        boolean isEstimate = votes.view(here.round() - 1).mayHaveEstimated(target);
        yield isEstimate ? Reply.CONSENT : Reply.Wait.VOTES;
      }
      case PREVOTE -> {
        if (!target.isVotable()) {
          yield Reply.Wait.VOTES;
        }
        boolean knowsBetter =
            voter.candidate() instanceof LiveBlock own && own.isBetterThan(target);
        yield knowsBetter ? Reply.Wait.BETTER : Reply.CONSENT;
      }
      case PRECOMMIT ->
          target == votes.view(here.round()).ghost() ? Reply.CONSENT : Reply.Wait.VOTES;
    };
  }

  /** G3.3. */
  private Reply judgeDraft(Asked asked, Wish.ToSeal wish, LiveBlock parent) {
    Header header = wish.draft().header();
    if (dueMillis(wish) > parts.clock().nowMillis()) {
      return Reply.Wait.TIME;
    }
    if (!asked.isWellFormed && faultOf(wish, parent) instanceof BlockFault fault) {
      return new Reply.Refusal(asked.id, fault.explanation());
    }
    asked.isWellFormed = true;
    if (drafting.isBeatenByHead(header)) {
      return Reply.Wait.BETTER;
    }
    if (drafting.objectionTo(wish) instanceof Reply.Wait objection) {
      return objection;
    }
    if (triedDrafts.get(asked.id) instanceof Reply verdict) {
      return verdict;
    }
    if (!isTryingDraft) {
      isTryingDraft = true;
      parts.outbox().ask(new Effect.TryDraft(wish.draft(), wish.key()));
    }
    return Reply.Wait.WORK;
  }

  /** The seal is zeros, so the header is at its best if that is all that is wrong with it. */
  private @Nullable BlockFault faultOf(Wish.ToSeal wish, LiveBlock parent) {
    Header genesis = parts.genesis();
    Header header = wish.draft().header();
    BlockFault fault = AuthorSchedule.faultOf(genesis, parent.nextAuthors, parent.header, header);
    if (fault != null && fault != BlockFault.SEAL) {
      return fault;
    }
    if (!AuthorSchedule.authorOf(genesis, parent.nextAuthors, parent.header, header)
        .equals(wish.key())) {
      return BlockFault.SEAL;
    }
    return wish.draft().bodyMatches() ? null : BlockFault.BODY;
  }

  /** Whether what it lacks is no excuse, so that the signer may go on without it (G10). */
  private boolean isOwnDelay(Reply reply) {
    return switch (reply) {
      case Reply.Wait.BLOCK -> session.isFarBehind() || isBusy();
      case Reply.Wait.VOTES -> votes.isOutrun() || isBusy();
      default -> false;
    };
  }

  private boolean isBusy() {
    return asks.isCheckingVotes()
        || !parts.writes().isIdle()
        || parts.writes().isFinalizing()
        || claims.isReading()
        || tree.blocks().stream()
            .anyMatch(block -> block.status == BlockStatus.WHOLE && block.parent().isValid());
  }

  private long dueMillis(Wish.ToSeal wish) {
    return parts.genesis().params().slotStartMillis(wish.slot()) - SKEW_MILLIS;
  }
}
