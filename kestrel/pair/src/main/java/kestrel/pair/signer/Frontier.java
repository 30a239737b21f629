package kestrel.pair.signer;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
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
import kestrel.protocol.wire.BoundedMap;
import kestrel.signer.FollowedSetFile.FollowedSet;
import org.jspecify.annotations.Nullable;

/**
 * How far one node may have votes signed alone (G12). A vote bars every round before it, so this
 * rests only on the word of the node's partner, and on the signatures of members.
 */
final class Frontier {
  /** A set's id, and the change block that is said to announce it. */
  private record Change(long setId, BlockId block) {}

  private static final int BEHIND_UNITS = 16;
  private static final int SETS_ASKED = 3;
  private static final Comparator<Vote> HIGHEST_FIRST =
      Comparator.comparingLong(vote -> -vote.ballot().target().number());

  private final long firstSetId;
  private final ValidatorSet firstSet;
  private final long retryMillis;
  private final long behindSlots;
  private final LongSupplier wallSlot;
  private Position reached;

  /** Of the set {@link #setId}: the latest that was saved, shown or proved, or else genesis's. */
  private ValidatorSet members;

  private long setId;

  /** The highest number that an honest member is known to have voted for. */
  private long provedNumber;

  /** Until it has in this process, {@link #members} may be a lie that an earlier one was told. */
  private boolean hasPartnerShown;

  private Position partnerReached = Position.ZERO;

  /** The partner's set, as it last told. */
  private long toldSetId = -1;

  private @Nullable Change told;

  /** Each block that an honest member has precommitted, and that the node is to be asked for. */
  private final Map<Hash, Ballot> vouchedFor = new BoundedMap<>(SETS_ASKED);

  private long askPartnerMillis;
  private long askNodeMillis;
  private boolean areBlocksDue;

  /** One Show is checked for each Ask, so that the node cannot keep the signer busy. */
  private final Set<Long> awaitedSets = new HashSet<>();

  Frontier(long firstSetId, ValidatorSet firstSet, ChainParams params, LongSupplier wallSlot) {
    this.firstSetId = firstSetId;
    this.firstSet = firstSet;
    this.retryMillis = params.gossipMillis() / 2;
    this.behindSlots = params.slotsIn(BEHIND_UNITS);
    this.wallSlot = wallSlot;
    this.setId = firstSetId;
    this.members = firstSet;
    this.reached = new Position(firstSetId, 1);
  }

  void begin(@Nullable FollowedSet saved, Position lastVoted) {
    if (saved != null) {
      enter(saved.id(), saved.members());
    }
    reach(lastVoted);
  }

  FollowedSet followed() {
    return new FollowedSet(setId, members);
  }

  boolean allows(Position position) {
    return !position.isAfter(reached);
  }

  long provedNumber() {
    return provedNumber;
  }

  /**
   * The commonest precommit of that set, if a quorum has signed it. A later set's quorum cannot be
   * counted, so there it is enough that an honest member has.
   */
  @Nullable Ballot precommittedIn(long shownSet, List<Vote> votes) {
    return shownSet >= setId
            && commonestPrecommit(votes, shownSet) instanceof Ballot named
            && hasEnded(named.position(), votes, named::equals)
        ? named
        : null;
  }

  // The partner's word.

  /** A partner that is far behind must not take the place of a later set that was saved. */
  void partnerTells(Progress partner, @Nullable Progress node) {
    Position position = partner.position();
    reach(position);
    partnerReached = position.isAfter(partnerReached) ? position : partnerReached;
    boolean isRecent = wallSlot.getAsLong() - partner.finalizedSlot() <= behindSlots;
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
      takeChange(block.header());
    } else if (show instanceof ShowVotes(List<Vote> votes)
        && (told == null || told.setId() != toldSetId)
        && commonestPrecommit(votes, toldSetId - 1) instanceof Ballot end) {
      told = new Change(toldSetId, end.target());
      askPartnerMillis = 0;
    }
  }

  /**
   * A block that announces nothing was named by the votes of some round, so they are asked anew.
   */
  private void takeChange(Header shown) {
    if (told != null && told.block().hash().equals(shown.hash())) {
      if (shown.announcement() instanceof ValidatorSet set) {
        takePartners(told.setId(), set);
      } else {
        told = null;
      }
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
    }
    enter(newSetId, set);
  }

  // The node's proofs.

  /**
   * A node that has joined or pruned lacks the ends of some sets, so the latest proofs are asked
   * for beside the next one.
   *
   * @param needsSet whether the members of the node's own set must be learned, and not just its
   *     round
   */
  List<Ask> askOfNode(Progress node, boolean needsSet, long nowMillis) {
    Position position = node.position();
    List<Ask> asks = new ArrayList<>();
    if (areBlocksDue) {
      areBlocksDue = false;
      vouchedFor.keySet().forEach(block -> asks.add(new AskBlock(block)));
    }
    boolean isProved = needsSet ? setId >= position.setId() : allows(position);
    if (!isProved && nowMillis >= askNodeMillis) {
      askNodeMillis = nowMillis + retryMillis;
      awaitedSets.clear();
      LongStream.of(position.setId(), position.setId() - 1, setId)
          .filter(each -> each >= setId && each <= position.setId() && awaitedSets.add(each))
          .forEach(each -> asks.add(new AskVotes(each)));
    }
    return asks;
  }

  void nodeShows(Show show, Progress node) {
    Position position = node.position();
    if (show instanceof ShowBlock(Block block)) {
      takeVouchedFor(block.header(), position);
    } else if (show instanceof ShowVotes(List<Vote> votes) && !votes.isEmpty()) {
      long shownSet = votes.getFirst().ballot().position().setId();
      if (awaitedSets.remove(shownSet) && shownSet >= setId) {
        if (shownSet == position.setId() && !allows(position) && hasBegun(position, votes)) {
          reach(position);
        }
        if (shownSet < position.setId()) {
          findVouchedFor(votes, shownSet);
        }
      }
    }
  }

  /** The last round has ended, or else an honest member votes in this one, as after a skip. */
  private boolean hasBegun(Position round, List<Vote> votes) {
    Position last = new Position(round.setId(), round.round() - 1);
    return hasEnded(last, votes, vote -> vote.kind().stage() == VoteKind.PRECOMMIT)
        || isVouchedFor(votes, vote -> vote.position().equals(round));
  }

  /** A later set's quorum cannot be counted, but an honest member's vote shows that it is real. */
  private boolean hasEnded(Position round, List<Vote> votes, Predicate<Ballot> counts) {
    int needed = round.setId() == setId ? members.threshold() : members.tolerated() + 1;
    return areSigned(needed, votes, counts.and(vote -> vote.position().equals(round)));
  }

  private boolean isVouchedFor(List<Vote> votes, Predicate<Ballot> counts) {
    return areSigned(members.tolerated() + 1, votes, counts);
  }

  /** No honest vote passes a change block, so over f of a justification's precommits name it. */
  private void findVouchedFor(List<Vote> votes, long shownSet) {
    if (commonestPrecommit(votes, shownSet) instanceof Ballot named
        && isVouchedFor(votes, named::equals)
        && hasEnded(named.position(), votes, vote -> vote.kind() == VoteKind.PRECOMMIT)) {
      vouchedFor.put(named.target().hash(), named);
      areBlocksDue = true;
    }
  }

  /** A change block of the node's own set may yet lose to another. */
  private void takeVouchedFor(Header shown, Position position) {
    if (vouchedFor.remove(shown.hash()) instanceof Ballot named
        && shown.announcement() instanceof ValidatorSet set
        && named.position().setId() < position.setId()) {
      enter(named.position().setId() + 1, set);
    }
  }

  /** It checks one vote of a member at most, and no more than it needs. */
  private boolean areSigned(int needed, List<Vote> votes, Predicate<Ballot> counts) {
    Set<Key> seen = new HashSet<>();
    int signed = 0;
    for (Vote vote : votes.stream().sorted(HIGHEST_FIRST).toList()) {
      if (signed < needed
          && counts.test(vote.ballot())
          && members.contains(vote.voter())
          && seen.add(vote.voter())
          && vote.isValidlySigned()) {
        signed++;
        if (signed > members.tolerated()) {
          provedNumber = Math.max(provedNumber, vote.ballot().target().number());
        }
      }
    }
    return signed == needed;
  }

  private static @Nullable Ballot commonestPrecommit(List<Vote> votes, long ofSet) {
    return votes.stream()
        .map(Vote::ballot)
        .filter(vote -> vote.position().setId() == ofSet && vote.kind() == VoteKind.PRECOMMIT)
        .collect(groupingBy(vote -> vote, LinkedHashMap::new, counting()))
        .entrySet()
        .stream()
        .max(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .orElse(null);
  }

  private void enter(long newSetId, ValidatorSet set) {
    if (newSetId > setId) {
      setId = newSetId;
      members = set;
      reach(new Position(newSetId, 1));
      askNodeMillis = 0;
    }
  }

  private void reach(Position position) {
    if (position.isAfter(reached)) {
      reached = position;
      askNodeMillis = 0;
    }
  }
}
