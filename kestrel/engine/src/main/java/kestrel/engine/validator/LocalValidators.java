package kestrel.engine.validator;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import kestrel.crypto.Key;
import kestrel.engine.api.Event;
import kestrel.engine.api.StartState;
import kestrel.engine.forkchoice.BlockTree;
import kestrel.engine.forkchoice.Freshness;
import kestrel.engine.forkchoice.LiveBlock;
import kestrel.engine.forkchoice.SlotClock;
import kestrel.engine.grandpa.RoundState;
import kestrel.engine.grandpa.VotePool;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.signing.ClaimSecret;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Heartbeat;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import org.jspecify.annotations.Nullable;

/** This node's keys: whether each is silent or voting, and how it comes back (S2 to S8). */
public final class LocalValidators {
  /** S4: how far past the confirmed clock a key seals on its own clock's word. */
  private static final int AHEAD_UNITS = 3;

  private final ChainParams params;
  private final SlotClock clock;
  private final BlockTree tree;
  private final ChainProgress progress;
  private final VotePool votes;
  private final HeartbeatPool heartbeats;
  private final RollPool rolls;
  private final WriteSequencer writes;
  private final Map<Key, LocalValidator> keys = new HashMap<>();

  /** The same, in ascending order. Every input walks them several times. */
  private List<LocalValidator> ascending = List.of();

  private final long startedMillis;
  private boolean failed;

  public LocalValidators(
      StartState start,
      SlotClock clock,
      BlockTree tree,
      ChainProgress progress,
      VotePool votes,
      HeartbeatPool heartbeats,
      RollPool rolls,
      WriteSequencer writes) {
    this.params = start.genesis().params();
    this.clock = clock;
    this.tree = tree;
    this.progress = progress;
    this.votes = votes;
    this.heartbeats = heartbeats;
    this.rolls = rolls;
    this.writes = writes;
    this.startedMillis = clock.timerMillis();
    replace(validatorsOf(start.logs(), start.claimSecrets(), Claim.runOf(start.challenge())));
    if (start.launch()) {
      ascending.forEach(this::launch);
    }
  }

  private List<LocalValidator> validatorsOf(
      List<SigningLog> logs, Map<Key, ClaimSecret> secrets, long run) {
    List<LocalValidator> made = new ArrayList<>();
    for (SigningLog log : logs) {
      ClaimSource source = new ClaimSource.Own(requireNonNull(secrets.get(log.key())), params);
      made.add(
          new LocalValidator(log, params, new Claimant(source, run, params, clock.timerMillis())));
    }
    return made;
  }

  /** S11.1: the keys that neither come nor go notice nothing. */
  public void change(Event.KeysChanged change, Freshness freshness) {
    long run = Claim.of(change.challenge()).run();
    List<LocalValidator> come = validatorsOf(change.come(), change.claimSecrets(), run);
    Set<Key> affected = new HashSet<>(change.gone());
    come.forEach(own -> affected.add(own.key));
    writes.keysChanged(affected);
    Stream<LocalValidator> staying = ascending.stream().filter(own -> !affected.contains(own.key));
    replace(Stream.concat(staying, come.stream()).toList());
    if (come.isEmpty()) {
      return;
    }
    KeyArrival now =
        new KeyArrival(
            clock.timerMillis(),
            freshness.addRun(run),
            change.challenge(),
            tree.finalized().number());
    for (LocalValidator own : come) {
      own.arrival = now;
      heartbeats.of(own.key).forEach(beat -> noteHeld(own.key, beat));
    }
    votes.save(Long.MAX_VALUE).votes().stream()
        .filter(vote -> affected.contains(vote.voter()))
        .forEach(this::noteHeld);
    repeatLoggedVotes(come);
  }

  public boolean isEmpty() {
    return failed || keys.isEmpty();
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
    ascending.forEach(own -> own.voting = false);
  }

  /** S3.2: on starting and on entering a set, the logs' votes for it are held. */
  public void repeatLoggedVotes() {
    repeatLoggedVotes(ascending);
  }

  private void repeatLoggedVotes(List<LocalValidator> ofThese) {
    if (failed) {
      return;
    }
    for (LocalValidator own : ofThese) {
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
          && !isListening(own)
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

  static boolean endsSet(@Nullable LiveBlock block) {
    return block != null && !block.isFinalized() && block.header.announcement() != null;
  }

  /** S2: no earlier run can have signed for such a slot, if the clocks were right. */
  boolean isNew(LocalValidator own, long slot) {
    return isNew(slot, Math.max(startedMillis, own.arrival.timerMillis()));
  }

  /** S9, as if the process had started when this key came. */
  boolean isCaughtUp(LocalValidator own) {
    return own.arrival.generation() == Freshness.OF_PROCESS
        ? progress.isCaughtUp()
        : tree.finalized().freshness >= own.arrival.generation();
  }

  private boolean isNew(long slot, long sinceMillis) {
    long slotAgeMillis = clock.nowMillis() - params.slotStartMillis(slot);
    return clock.timerMillis() - sinceMillis >= SlotClock.CLOCK_ERROR_MILLIS + slotAgeMillis;
  }

  /** S4: whether the slot is near enough to the confirmed clock. */
  boolean isBorneOut(long slot) {
    return params.slotStartMillis(slot)
        <= clock.confirmedMillis() + AHEAD_UNITS * params.unitMillis();
  }

  /** S4: whether the key needs backers for this slot. */
  public boolean isPastLease(Key key, long slot) {
    return find(key) instanceof LocalValidator own
        && slot > own.claimant.lease.lastSlot(finalizedSlot());
  }

  void seal(Key key, UnsealedHeader header) {
    order(requireNonNull(keys.get(key)), new SigningRequest.Seal(key, header, finalizedSlot()));
  }

  /** S6.2 and S8.1: the current set has replaced this one. */
  public void noteSetChanged(ValidatorSet before) {
    for (LocalValidator own : ascending) {
      if (own.mayHaveLeftSet) {
        silence(own);
      }
      if (!before.contains(own.key) && isMember(own)) {
        own.claimant.quiet.noteJoinedSet(clock.timerMillis());
      }
      if (!before.contains(own.key)) {
        own.listening.beginAgain();
      }
    }
  }

  /** When, on the timer, a key may next beat again, or stop listening or yielding. */
  public long nextWaitMillis() {
    long next = Long.MAX_VALUE;
    for (LocalValidator own : active()) {
      if (!own.isAdmitted()) {
        next = Math.min(next, upcoming(own.listening.endMillis(isMember(own))));
        next = Math.min(next, upcoming(own.listening.answeredMillis()));
        next = Math.min(next, upcoming(own.listening.yieldsUntilMillis()));
      }
    }
    return next;
  }

  long upcoming(long timerMillis) {
    return timerMillis > clock.timerMillis() ? timerMillis : Long.MAX_VALUE;
  }

  void silence(LocalValidator own) {
    own.silence(clock.timerMillis());
  }

  /**
   * S6.1: a vote has come to be held, which may be one that this node does not remember signing.
   */
  public void noteHeld(Vote vote) {
    LocalValidator own = keys.get(vote.voter());
    if (own != null && !failed && own.log.misses(vote.ballot())) {
      order(own, new SigningRequest.Distrust(own.key, vote.ballot()));
      own.mayRegainTrust = false;
      silence(own);
    }
  }

  /** S6.2: this heartbeat of the key has come to be held. */
  public void noteHeld(Key key, Beat beat) {
    if (find(key) instanceof LocalValidator own
        && own.isTwins(beat)
        && heartbeats.agrees(beat)
        && beat.standing() != Beat.Standing.UNTRUSTED) {
      long sinceMillis = own.listeningSinceMillis(startedMillis);
      own.listening.hear(tree.hasFreshHead(beat, own.arrival.generation()), clock.timerMillis());
      if (!own.isAdmitted() && isNew(beat.slot(), sinceMillis)) {
        own.listening.yieldUnlessItOutranks(beat, own.voting, clock.timerMillis());
      }
    }
  }

  /** G8.1: whether it is of one of these keys, and this node did not ask to have it signed. */
  public boolean isFromElsewhere(Heartbeat heartbeat) {
    return find(heartbeat.member()) instanceof LocalValidator own
        && !own.listening.hasSigned(heartbeat.beat());
  }

  /** S7: the key signs nothing but heartbeats, and those say {@code untrusted}. */
  boolean standsDown(LocalValidator own) {
    return !own.isTrusted()
        || own.isAheadOf(votes.position())
        || isYielding(own)
        || seesForeignClaim(own);
  }

  /** Whether the head, E(r-1) or g(r) is fenced. */
  boolean seesForeignClaim(LocalValidator own) {
    return own.isFenced(tree.head())
        || own.isFenced(estimate())
        || (ghost() instanceof LiveBlock ghost && own.isFenced(ghost));
  }

  /** S6.2. */
  boolean isYielding(LocalValidator own) {
    return clock.timerMillis() < own.listening.yieldsUntilMillis();
  }

  /** S8. */
  public boolean resume() {
    List<LocalValidator> ready =
        active().stream()
            .filter(own -> !own.voting && !standsDown(own) && !isListening(own))
            .toList();
    Map<Integer, Boolean> isVouched = new HashMap<>();
    boolean any = false;
    for (LocalValidator own : ready) {
      if (isVouched.computeIfAbsent(own.arrival.generation(), this::isVouchedFor)) {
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
    for (LocalValidator own : ascending) {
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

  /** The member keys that may sign, in ascending order. */
  public List<LocalValidator> members() {
    return active().stream().filter(this::isMember).toList();
  }

  public int size() {
    return ascending.size();
  }

  public List<KeyState> states() {
    return ascending.stream()
        .map(own ->
            new KeyState(
                own.key,
                isMember(own),
                own.isTrusted(),
                own.voting,
                isMember(own) && own.passesAt(votes.position()),
                !own.isAdmitted() && own.listening.hasProofOfTwin(clock.timerMillis()),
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
    boolean isFenced = own.isFenced(estimate()) || (!own.voting && own.isFenced(tree.head()));
    return own.log.trusted() && isFenced ? Tenure.FENCED : Tenure.UNADMITTED;
  }

  /** N12.1. */
  public boolean hasAdmittedMember() {
    return active().stream().anyMatch(own -> own.isAdmitted() && isMember(own));
  }

  /** E(r-1). */
  LiveBlock estimate() {
    return votes.view(votes.position().round() - 1).estimate();
  }

  /** g(r). */
  @Nullable LiveBlock ghost() {
    return votes.view(votes.position().round()).ghost();
  }

  /** G8: these are the keys that a signer says it holds. */
  public void replace(Collection<? extends LocalValidator> held) {
    keys.clear();
    held.forEach(own -> keys.put(own.key, own));
    ascending = List.copyOf(new TreeMap<>(keys).values());
  }

  /** S2. */
  private void launch(LocalValidator own) {
    if (!own.log.trusted()) {
      order(own, new SigningRequest.Trust(own.key, Position.ZERO, 0));
    }
    own.setVoting(progress.isCaughtUp());
    own.claimant.lease.skipWait();
  }

  /** S6.2. */
  public boolean areAtWork() {
    return ascending.stream().allMatch(own -> own.voting && !isListening(own));
  }

  boolean isListening(LocalValidator own) {
    return !own.isAdmitted() && clock.timerMillis() < own.listening.endMillis(isMember(own));
  }

  @Nullable LocalValidator find(Key key) {
    return failed ? null : keys.get(key);
  }

  /** S8. It is asked after every input while a key is silent, and seldom do so many beat. */
  private boolean isVouchedFor(int generation) {
    if (!heartbeats.hasQuorum()) {
      return false;
    }
    Set<Challenge> freshRolls = rolls.freshFolds(generation);
    return heartbeats.hasQuorum(beat ->
        beat.standing() != Beat.Standing.UNTRUSTED
            && (tree.hasFreshHead(beat, generation) || freshRolls.contains(beat.rollFold()))
            && !beat.position().isAfter(votes.position()));
  }

  private long finalizedSlot() {
    return tree.finalized().header.slot();
  }

  boolean isMember(LocalValidator own) {
    return votes.set().contains(own.key);
  }

  /** In ascending order, as F9 signs. */
  Collection<LocalValidator> active() {
    return failed ? List.of() : ascending;
  }

  void order(LocalValidator own, SigningRequest order) {
    own.record(order);
    writes.queue(order);
  }
}
