package kestrel.signer.pair;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import kestrel.crypto.Key;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.pair.SignerMessage.Ask;
import kestrel.protocol.pair.SignerMessage.AskBlock;
import kestrel.protocol.pair.SignerMessage.AskVotes;
import kestrel.protocol.pair.SignerMessage.Progress;
import kestrel.protocol.pair.SignerMessage.Show;
import kestrel.protocol.pair.SignerMessage.ShowBlock;
import kestrel.protocol.pair.SignerMessage.ShowVotes;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;
import kestrel.signer.FollowedSetFile.FollowedSet;
import org.jspecify.annotations.Nullable;

/**
 * How far one node may have votes signed alone (G12). A vote bars every round before it, so this
 * rests only on the word of the node's partner, and on the signatures of members.
 */
final class Frontier {
  /** A set's id, and the change block that is said to announce it. */
  private record Change(long setId, BlockId block) {}

  private static final int BEHIND_SLOTS = 16;

  private final long firstSetId;
  private final ValidatorSet firstSet;
  private final long retryMillis;
  private final LongSupplier wallSlot;
  private Position reached = Position.ZERO;

  /** Of the set {@link #setId}. Null until one is saved or shown. */
  private @Nullable ValidatorSet members;

  private long setId = -1;

  /** Until it has in this process, {@link #members} may be a lie that an earlier one was told. */
  private boolean hasPartnerShown;

  private Position partnerReached = Position.ZERO;

  /** The partner's set, as it last told. */
  private long toldSetId = -1;

  private @Nullable Change told;
  private @Nullable Change proved;
  private long askPartnerMillis;
  private long askNodeMillis;

  /** One Show is checked for each Ask, so that the node cannot keep the signer busy. */
  private boolean awaitsVotes;

  Frontier(long firstSetId, ValidatorSet firstSet, long gossipMillis, LongSupplier wallSlot) {
    this.firstSetId = firstSetId;
    this.firstSet = firstSet;
    this.retryMillis = gossipMillis / 2;
    this.wallSlot = wallSlot;
  }

  /**
   * Takes up the saved set. One that the keys left long ago is of no use, since a node that has
   * joined or pruned could not prove the sets after it.
   */
  void begin(@Nullable FollowedSet saved, Position lastVoted) {
    if (saved != null && saved.id() + 1 >= lastVoted.setId()) {
      enter(saved.id(), saved.members());
    } else if (wallSlot.getAsLong() < 0 && lastVoted.setId() <= firstSetId) {
      beginAtGenesis();
    }
    reach(lastVoted);
  }

  void beginAtGenesis() {
    enter(firstSetId, firstSet);
  }

  @Nullable FollowedSet followed() {
    return members == null ? null : new FollowedSet(setId, members);
  }

  /** With no set to check signatures against, nothing could be proved, so nothing is asked. */
  boolean allows(Position position) {
    return members == null || !position.isAfter(reached);
  }

  /** A lost log's floors bar all below them, as a vote does (G8). */
  boolean allowsFloors(Position position, long finalizedSlot) {
    return allows(position) && !isAheadOfClock(finalizedSlot);
  }

  boolean isAheadOfClock(long finalizedSlot) {
    return finalizedSlot > wallSlot.getAsLong() + BEHIND_SLOTS;
  }

  // The partner's word.

  /**
   * A partner that is far behind binds nobody yet. A node that has joined or pruned could not prove
   * the sets between them, and would be silent until the partner had caught up.
   */
  void partnerTells(Progress partner, @Nullable Progress node) {
    Position position = partner.position();
    reach(position);
    partnerReached = position.isAfter(partnerReached) ? position : partnerReached;
    boolean isRecent = wallSlot.getAsLong() - partner.finalizedSlot() <= BEHIND_SLOTS;
    boolean isInSameSet = node != null && node.position().setId() == position.setId();
    if (!hasPartnerShown && !isRecent && !isInSameSet) {
      return;
    }
    toldSetId = position.setId();
    if (toldSetId == firstSetId) {
      takePartners(firstSetId, firstSet);
    }
  }

  @Nullable Ask askOfPartner(long nowMillis) {
    if (toldSetId <= firstSetId || !hasPartnerNews() || nowMillis < askPartnerMillis) {
      return null;
    }
    askPartnerMillis = nowMillis + retryMillis;
    return told != null && told.setId() == toldSetId
        ? new AskBlock(told.block().hash())
        : new AskVotes(toldSetId - 1);
  }

  void partnerShows(Show show) {
    if (!hasPartnerNews()) {
      return;
    }
    if (show instanceof ShowBlock(Block block)) {
      enterBy(told, block, this::takePartners);
    } else if (show instanceof ShowVotes(List<Vote> votes)
        && (told == null || told.setId() != toldSetId)
        && lowestPrecommit(votes, toldSetId - 1) instanceof Ballot end) {
      told = new Change(toldSetId, end.target());
      askPartnerMillis = 0;
    }
  }

  private boolean hasPartnerNews() {
    return toldSetId > (hasPartnerShown ? setId : -1);
  }

  /** Its first takes the place of a saved set, so that no lie outlasts a patch and a restart. */
  private void takePartners(long newSetId, ValidatorSet set) {
    if (!hasPartnerShown) {
      hasPartnerShown = true;
      reached = newSetId < setId ? partnerReached : reached;
      setId = -1;
      proved = null;
    }
    enter(newSetId, set);
  }

  // The node's proofs.

  @Nullable Ask askOfNode(Position position, long nowMillis) {
    if (allows(position) || nowMillis < askNodeMillis) {
      return null;
    }
    askNodeMillis = nowMillis + retryMillis;
    if (proved != null && proved.setId() > setId) {
      return new AskBlock(proved.block().hash());
    }
    awaitsVotes = true;
    return new AskVotes(setId);
  }

  void nodeShows(Show show, Position position) {
    if (show instanceof ShowBlock(Block block)) {
      enterBy(proved, block, this::enter);
    } else if (show instanceof ShowVotes(List<Vote> votes) && awaitsVotes && members != null) {
      awaitsVotes = false;
      if (position.setId() > setId) {
        proveEndOfSet(votes, members);
      } else if (position.setId() == setId && hasBegun(position, votes, members)) {
        reach(position);
      }
    }
  }

  /** The last round has ended, or else an honest member votes in this one, as after a skip. */
  private static boolean hasBegun(Position round, List<Vote> votes, ValidatorSet set) {
    Position last = new Position(round.setId(), round.round() - 1);
    Predicate<Ballot> endsLast =
        vote -> vote.position().equals(last) && vote.kind().stage() == VoteKind.PRECOMMIT;
    return areSigned(set.threshold(), votes, set, endsLast)
        || areSigned(set.tolerated() + 1, votes, set, vote -> vote.position().equals(round));
  }

  /** No honest vote passes a change block, so over f of a justification's precommits name it. */
  private void proveEndOfSet(List<Vote> votes, ValidatorSet set) {
    if (lowestPrecommit(votes, setId) instanceof Ballot end
        && areSigned(set.tolerated() + 1, votes, set, end::equals)
        && areSigned(
            set.threshold(),
            votes,
            set,
            vote -> vote.position().equals(end.position()) && vote.kind() == end.kind())) {
      proved = new Change(setId + 1, end.target());
      askNodeMillis = 0;
    }
  }

  /** It checks one vote of a member at most, and no more than it needs. */
  private static boolean areSigned(
      int needed, List<Vote> votes, ValidatorSet set, Predicate<Ballot> counts) {
    Set<Key> seen = new HashSet<>();
    int signed = 0;
    for (Vote vote : votes) {
      if (signed < needed
          && counts.test(vote.ballot())
          && set.contains(vote.voter())
          && seen.add(vote.voter())
          && vote.isValidlySigned()) {
        signed++;
      }
    }
    return signed == needed;
  }

  private static @Nullable Ballot lowestPrecommit(List<Vote> votes, long ofSet) {
    return votes.stream()
        .map(Vote::ballot)
        .filter(vote -> vote.position().setId() == ofSet && vote.kind() == VoteKind.PRECOMMIT)
        .min(Comparator.comparingLong(vote -> vote.target().number()))
        .orElse(null);
  }

  /**
   * A block that announces nothing was named by the votes of some round, so they are asked anew.
   */
  private void enterBy(@Nullable Change change, Block block, BiConsumer<Long, ValidatorSet> enter) {
    if (change == null || !change.block().hash().equals(block.hash())) {
      return;
    }
    if (block.header().announcement() instanceof ValidatorSet set) {
      enter.accept(change.setId(), set);
    } else {
      told = null;
      proved = null;
    }
  }

  private void enter(long newSetId, ValidatorSet set) {
    if (newSetId > setId) {
      setId = newSetId;
      members = set;
      reach(new Position(newSetId, 1));
    }
  }

  private void reach(Position position) {
    if (position.isAfter(reached)) {
      reached = position;
      askNodeMillis = 0;
    }
  }
}
