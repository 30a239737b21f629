package kestrel.engine.validator;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import kestrel.crypto.Key;
import kestrel.engine.api.StartState;
import kestrel.engine.forkchoice.BlockTree;
import kestrel.engine.forkchoice.HeaderAdmission;
import kestrel.engine.forkchoice.LiveBlock;
import kestrel.engine.forkchoice.SlotClock;
import kestrel.engine.grandpa.RoundState;
import kestrel.engine.grandpa.VotePool;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.signing.ClaimSecret;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import org.jspecify.annotations.Nullable;

/** This node's keys: whether each is silent or voting, and how it comes back (S2 to S8). */
public final class LocalValidators {
  /** S4: how far past the confirmed clock a key seals on its own clock's word. */
  private static final int AHEAD_SLOTS = 3;

  /**
   * S4: how long a led key seals with no quorum, whose clocks may go back to F's if it restarts. A
   * launched key, whose clock nobody has borne out, seals as many slots.
   */
  private static final int LED_ALONE_SLOTS = 16;

  /** S4: how far past F a key seals with at most f members. A standby waits for longer (S5). */
  private static final int LEASE_SLOTS = 16;


  private final ChainParams params;
  private final SlotClock clock;
  private final BlockTree tree;
  private final ChainProgress progress;
  private final VotePool votes;
  private final HeartbeatPool heartbeats;
  private final WriteSequencer writes;
  private final Map<Key, LocalValidator> keys = new TreeMap<>();

  /** The blocks above F that this process has sealed. */
  private final Set<Header> ownSeals = new HashSet<>();

  private final long startedMillis;
  private boolean failed;

  public LocalValidators(
      StartState start,
      SlotClock clock,
      BlockTree tree,
      ChainProgress progress,
      VotePool votes,
      HeartbeatPool heartbeats,
      WriteSequencer writes) {
    this.params = start.genesis().params();
    this.clock = clock;
    this.tree = tree;
    this.progress = progress;
    this.votes = votes;
    this.heartbeats = heartbeats;
    this.writes = writes;
    this.startedMillis = clock.timerMillis();
    long run = Claim.runOf(start.challenge());
    for (SigningLog log : start.logs()) {
      ClaimSecret secret = requireNonNull(start.claimSecrets().get(log.key()));
      Claimant claimant =
          new Claimant(new ClaimSource.Own(secret, params), run, params, startedMillis);
      keys.put(log.key(), new LocalValidator(log, params, claimant));
    }
    if (start.launch()) {
      keys.values().forEach(this::launch);
    }
  }

  public boolean isEmpty() {
    return failed || keys.values().stream().allMatch(own -> own.contested);
  }

  public boolean holds(Key key) {
    return keys.containsKey(key);
  }

  public boolean hasFailed() {
    return failed;
  }

  /** S3: after a failed write, no key signs again. */
  public void fail() {
    failed = true;
    keys.values().forEach(own -> own.voting = false);
  }

  /**
   * S3: on starting and on entering a set, the logs' votes for it are held. So are a contested
   * key's, since repeating a signature makes no new one.
   */
  public void repeatLoggedVotes() {
    if (failed) {
      return;
    }
    for (LocalValidator own : keys.values()) {
      for (Ballot ballot : own.log.votes()) {
        if (ballot.position().setId() == votes.position().setId()) {
          order(own, new SigningRequest.Repeat(own.key, ballot));
        }
      }
    }
  }

  /** Has each key cast the vote that a rule chooses for it, if it may. Gives those that were. */
  List<Ballot> cast(Function<LocalValidator, @Nullable Ballot> rule) {
    List<Ballot> cast = new ArrayList<>();
    for (LocalValidator own : active()) {
      if (own.voting
          && hasListened(own)
          && clock.slot() >= 0
          && rule.apply(own) instanceof Ballot ballot
          && own.mayCast(ballot)
          && isMember(own)
          && isRoundOpen()) {
        order(own, new SigningRequest.Cast(own.key, ballot));
        cast.add(ballot);
      }
    }
    return cast;
  }

  /** S12: the last round has ended, or a quorum has skipped to this one. */
  private boolean isRoundOpen() {
    Position here = votes.position();
    return here.round() == 1
        || votes.view(here.round() - 1).completable()
        || heartbeats.hasQuorum(beat -> beat.position().equals(here));
  }

  /** S4, for the current slot. */
  boolean mayAuthor(Key key, long slot) {
    LocalValidator own = keys.get(key);
    if (own == null || failed || own.contested || !own.log.trusted() || !own.log.maySeal(slot)) {
      return false;
    }
    if (!isNew(slot, startedMillis)) {
      return false;
    }
    if (own.isAheadOf(votes.position()) || waitsToCatchUp()) {
      return false;
    }
    if (!hasListened(own) && clock.timerMillis() < own.twins.quietMillis()) {
      return false;
    }
    if (!hasListened(own) && progress.isCaughtUp() && !progress.hasFinalityStalled()) {
      return false;
    }
    if (!hasListened(own) && clock.timerMillis() < answeredMillis()) {
      return false;
    }
    if (!isMember(own) && clock.timerMillis() < own.calls.heardMillis()) {
      return false;
    }
    if (heartbeats.agreeOnTheTime()) {
      return true;
    }
    return own.voting
        && hasListened(own)
        && !(clock.isLed() && progress.slotsSinceFinality() >= LED_ALONE_SLOTS)
        && !(tree.finalized().number() == 0 && slot > LED_ALONE_SLOTS)
        && isBorneOut(slot);
  }

  /**
   * S4: it has followed the rounds by headers alone, or has yet to follow them. The authors of a
   * set that is yet to take over do not wait for ever, since the members may have skipped without
   * them.
   */
  private boolean waitsToCatchUp() {
    if (progress.isCaughtUp()) {
      return false;
    }
    Position here = votes.position();
    if (mayHaveMissedSkip()) {
      return heartbeats.anHonestMemberGivesOnly(said -> said.setId() > here.setId());
    }
    return !votes.view(here.round() - 1).estimate().isValid()
        || heartbeats.anHonestMemberGivesOnly(said -> said.isAfter(here));
  }

  /** S4, S16: it has long been trying to catch up, and its head's children are a later set's. */
  boolean mayHaveMissedSkip() {
    return !progress.isCaughtUp()
        && !tree.head().areChildrenInCurrentSet()
        && progress.slotsSinceFinality() >= LEASE_SLOTS;
  }


  /**
   * S4: more than f keep the rest of this set from going on with a standby. But if they have
   * precommitted a change block, the next set may be going on without them.
   */
  int backersNeeded() {
    long round = votes.position().round();
    boolean mayHaveHandedOver =
        endsSet(votes.view(round - 1).estimate()) || endsSet(votes.view(round).ghost());
    return mayHaveHandedOver ? votes.set().threshold() : votes.set().tolerated() + 1;
  }

  private static boolean endsSet(@Nullable LiveBlock block) {
    return block != null && !block.isFinalized() && block.header.announcement() != null;
  }





  /** S4: by when a twin would have answered, since a quorum has been within earshot. */
  private long answeredMillis() {
    return heartbeats.agreedMillis() + 2 * params.gossipMillis();
  }

  /** S2: no earlier run can have signed for such a slot, if the clocks were right. */
  private boolean isNew(long slot, long sinceMillis) {
    long slotAgeMillis = clock.nowMillis() - params.slotStartMillis(slot);
    return clock.timerMillis() - sinceMillis >= SlotClock.CLOCK_ERROR_MILLIS + slotAgeMillis;
  }

  /** S4: whether the slot is near enough to the confirmed clock. */
  boolean isBorneOut(long slot) {
    return params.slotStartMillis(slot - AHEAD_SLOTS) <= clock.confirmedMillis();
  }

  void seal(Key key, UnsealedHeader header) {
    order(requireNonNull(keys.get(key)), new SigningRequest.Seal(key, header, finalizedSlot()));
  }

  /** This process has sealed the header, with one of its keys. */
  public void noteOwn(Header header) {
    ownSeals.add(header);
  }

  /** S6.2 and S8.1: the current set has replaced this one. */
  public void noteSetChanged(ValidatorSet before) {
    noteRoundEntered();
    for (LocalValidator own : keys.values()) {
      own.calls.stop();
      if (own.mayHaveLeftSet) {
        silence(own);
      }
      if (!before.contains(own.key) && isMember(own)) {
        own.claimant.quiet.noteJoinedSet(clock.timerMillis());
      }
      if (!before.contains(own.key) || !isMember(own)) {
        own.twins.startOver(votes.position().setId(), clock.timerMillis());
      }
    }
  }

  /** S6.2: the node has been away, and a standby may have been started meanwhile. */
  public void listenAgain() {
    keys.values().forEach(own -> own.twins.listenAfterAbsence());
  }

  /**
   * S6.2: the node is about to leave its round, or its set. A round that ends late may be old news,
   * and a standby at work in the next, unless a quorum has lately been heard in this one.
   */
  public void noteRoundEnded(Header ghost) {
    if (progress.endsRoundLate(ghost) && !heartbeats.quorumIsNotPast(votes.position())) {
      listenAgain();
    }
  }


  void noteRoundEntered() {
    progress.noteRoundEntered();
  }

  /** S6.2: whether the lease had run out, and F's move to this block brings it back. */
  public boolean renewsLease(Header block) {
    long oldestSlot = clock.slot() - LEASE_SLOTS;
    return clock.finalizedSlot() <= oldestSlot && block.slot() > oldestSlot;
  }

  /** S6.2: a key that voted for the block that ends a stall has not been away. */
  public void listenAgainUnlessVotedFor(BlockId block) {
    for (LocalValidator own : keys.values()) {
      if (own.log.votes().stream().noneMatch(vote -> vote.target().equals(block))) {
        own.twins.listenAfterAbsence();
      }
    }
  }

  /** When, on the timer, a key may next stop waiting for a twin. */
  public long nextWaitMillis() {
    long next = upcoming(answeredMillis());
    for (LocalValidator own : keys.values()) {
      long due =
          own.twins.hasShownItself() ? own.twins.listenedMillis() : own.twins.mayBeatMillis();
      next = Math.min(next, Math.min(upcoming(due), upcoming(own.twins.quietMillis())));
      next = Math.min(next, upcoming(own.calls.mayCallMillis()));
      next = Math.min(next, upcoming(own.calls.heardMillis()));
    }
    return next;
  }

  long upcoming(long timerMillis) {
    return timerMillis > clock.timerMillis() ? timerMillis : Long.MAX_VALUE;
  }

  /** S5: F has moved to a block that was marked at this position. */
  public void noteMark(Position mark) {
    ownSeals.removeIf(header -> header.number() <= tree.finalized().number());
    for (LocalValidator own : active()) {
      own.mayHaveLeftSet &= !tree.finalized().isFresh;
    }
  }




  void silence(LocalValidator own) {
    own.setVoting(false);
    own.claimant.noteSilent(clock.timerMillis());
  }



  /** S6: a vote has come to be held, which may be one that this node does not remember signing. */
  public void noteHeld(Vote vote) {
    LocalValidator own = keys.get(vote.voter());
    if (own != null && !failed && own.log.misses(vote.ballot())) {
      order(own, new SigningRequest.Distrust(own.key, vote.ballot()));
      silence(own);
      own.twins.noteUnknown(vote.ballot());
    }
  }

  /** S6: whatever a key signed about a fresh block, no earlier run of this node can have signed. */
  public void contest(List<HeaderAdmission.Seal> newSeals) {
    for (LocalValidator own : active()) {
      heartbeats.of(own.key).stream()
          .filter(heartbeats::agrees)
          .forEach(held -> own.noteAgreeing(held, clock.timerMillis()));
      List<Beat> foreign = heartbeats.of(own.key).stream().filter(own::isForeign).toList();
      if (!foreign.isEmpty()) {
        own.twins.noteForeign(clock.timerMillis());
      }
      boolean voted = own.twins.hasForeignFreshVote(votes, tree);
      List<HeaderAdmission.Seal> seals =
          newSeals.stream().filter(seal -> seal.author().equals(own.key)).toList();
      boolean sealed =
          seals.stream().anyMatch(seal -> seal.isFresh() && !ownSeals.contains(seal.header()));
      boolean beat =
          foreign.stream()
              .anyMatch(held -> tree.isFresh(held.head()) || own.twins.needsNoFreshHead(held));
      if (voted || sealed || beat) {
        order(own, new SigningRequest.Distrust(own.key, null));
        silence(own);
        own.contested = true;
        if (own.claimant != null) {
          own.claimant.drop();
        }
      }
    }
  }

  /** G8.1: what the keys have said in held heartbeats that this process did not ask for. */
  public List<Beat> beatsFromElsewhere() {
    return active().stream()
        .flatMap(own -> heartbeats.of(own.key).stream().filter(beat -> !own.twins.hasSigned(beat)))
        .toList();
  }

  /** S8. */
  public boolean resume() {
    if (clock.slot() < 0 || clock.nowMillis() < resumeMillis()) {
      return false;
    }
    boolean any = false;
    for (LocalValidator own : active()) {
      if (!own.voting
          && own.log.trusted()
          && heartbeats.hasQuorum(this::vouches)
          && !own.isFenced(estimate())) {
        own.resume(votes.position());
        any = true;
      }
    }
    return any;
  }

  /**
   * S8.1: had the set ended before this start, its change block would be the estimate of every
   * round since the one in which a key resumed. Says whether it has cleared a key.
   */
  public boolean clearResumed() {
    boolean any = false;
    for (LocalValidator own : keys.values()) {
      if (own.mayHaveLeftSet
          && votes.position().isAfter(requireNonNull(own.resumedAt))
          && hasLastRoundKeptTheSet()) {
        own.mayHaveLeftSet = false;
        any = true;
      }
    }
    return any;
  }

  private boolean hasLastRoundKeptTheSet() {
    RoundState last = votes.view(votes.position().round() - 1);
    return last.completable() && !endsSet(last.estimate());
  }

  /** G3.2: whether any of these keys would cast a vote in this round, and not a pass. */
  public boolean anyVotesInEarnest(List<Key> named) {
    return active().stream()
        .anyMatch(own -> own.voting && !own.passesAt(votes.position()) && named.contains(own.key));
  }

  /** When S8 may first apply in the current slot: its heartbeats have had 2T to arrive. */
  public long resumeMillis() {
    return params.slotStartMillis(clock.slot()) + 2 * params.gossipMillis();
  }

  /** S6.4: brings up to date which keys call, and gives all that may sign heartbeats. */
  List<LocalValidator> beating() {
    boolean maySoonSeal = !progress.isCaughtUp() || progress.isStallNear();
    for (LocalValidator own : active()) {
      if (maySoonSeal && heartbeats.isIncoming(own.key)) {
        own.calls.keepCalling(clock.timerMillis());
      } else {
        own.calls.stop();
      }
    }
    return active().stream().filter(own -> isMember(own) || own.calls.isCalling()).toList();
  }

  /** The member keys that may sign, in ascending order. */
  public List<LocalValidator> members() {
    return active().stream().filter(this::isMember).toList();
  }

  public List<KeyState> states() {
    return keys.values().stream()
        .map(own ->
            new KeyState(
                own.key,
                isMember(own),
                own.log.trusted(),
                own.voting,
                own.contested,
                tenureOf(own),
                own.claimant.claim()))
        .toList();
  }

  private Tenure tenureOf(LocalValidator own) {
    if (own.isAdmitted()) {
      return Tenure.ADMITTED;
    }
    if (own.isOvertaken) {
      return Tenure.OVERTAKEN;
    }
    return own.log.trusted() && own.isFenced(estimate()) ? Tenure.FENCED : Tenure.UNADMITTED;
  }

  /** N12.1. */
  public boolean hasAdmittedMember() {
    return active().stream().anyMatch(own -> own.isAdmitted() && isMember(own));
  }

  /** E(r-1). */
  LiveBlock estimate() {
    return votes.view(votes.position().round() - 1).estimate();
  }

  /** G8: these are the keys that a signer says it holds. */
  public void replace(Collection<? extends LocalValidator> held) {
    keys.clear();
    held.forEach(own -> keys.put(own.key, own));
  }

  /** S2. */
  private void launch(LocalValidator own) {
    if (!own.log.trusted()) {
      order(own, new SigningRequest.Trust(own.key, Position.ZERO, 0));
    }
    own.setVoting(progress.isCaughtUp());
    own.claimant.lease.skipWait();
    if (own.voting && isMember(own)) {
      own.twins.skipListening();
    }
  }

  private boolean hasListened(LocalValidator own) {
    return clock.timerMillis() >= own.twins.listenedMillis();
  }

  private boolean vouches(Beat beat) {
    return beat.standing() != Beat.Standing.UNTRUSTED
        && tree.isFresh(beat.head())
        && !beat.position().isAfter(votes.position());
  }


  private long finalizedSlot() {
    return tree.finalized().header.slot();
  }

  boolean isMember(LocalValidator own) {
    return votes.set().contains(own.key);
  }

  LocalValidator get(Key key) {
    return requireNonNull(keys.get(key));
  }

  /** With the contested ones. */
  Collection<LocalValidator> all() {
    return failed ? List.of() : keys.values();
  }

  /** In ascending order, as F9 signs. */
  Collection<LocalValidator> active() {
    return failed ? List.of() : keys.values().stream().filter(own -> !own.contested).toList();
  }

  void order(LocalValidator own, SigningRequest order) {
    own.apply(order);
    writes.queue(order);
  }
}
