package kestrel.node.monitor;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import java.math.BigDecimal;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import kestrel.chain.Blockchain;
import kestrel.crypto.Key;
import kestrel.engine.Engine;
import kestrel.engine.api.Event;
import kestrel.engine.api.PeerSummary;
import kestrel.engine.consensus.ConsensusStatus;
import kestrel.engine.consensus.ConsensusView;
import kestrel.engine.forkchoice.Expiry;
import kestrel.engine.validator.KeyState;
import kestrel.engine.validator.Tenure;
import kestrel.node.activity.Activity;
import kestrel.node.config.Config;
import kestrel.node.config.KeyNames;
import kestrel.node.disk.DiskWait;
import kestrel.node.divergence.DivergenceService;
import kestrel.node.loop.Clock;
import kestrel.node.loop.EventLoop;
import kestrel.node.pair.PairReport;
import kestrel.node.pair.PairService;
import kestrel.protocol.Version;
import kestrel.protocol.block.AuthorSchedule;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.rpc.Copies;
import kestrel.store.api.FailedRead;
import kestrel.trie.State;
import kestrel.txpool.TransactionPool;
import org.jspecify.annotations.Nullable;

/** Gathers what the monitor shows: counts as events pass, and the rest when it is asked for. */
public record StatusCollector(
    Config config,
    Blockchain chain,
    EventLoop loop,
    TransactionPool pool,
    Copies copies,
    DivergenceService divergences,
    @Nullable PairService signer,
    Clock clock,
    Activity activity,
    Warnings warnings,
    Participation participation,
    MissedBlocks missedBlocks,
    DiskWait diskWait,
    DiskRoom diskRoom,
    StakeReport.Reader stakes,
    LostSeats lostSeats,
    Supplier<List<Key>> silentKeys,
    KeyNames names) {

  private static final int SLOTS_LOOKED_AHEAD = 1_000;

  private record Reading(
      ConsensusStatus status, List<Header> headers, List<PeerSummary> peers, int throttle) {
    Reading(Engine engine) {
      this(
          engine.consensus().status(),
          engine.consensus().liveAndDeadHeaders(),
          engine.peers(),
          engine.throttle());
    }
  }

  /** Call on the consensus thread, after the engine has handled the event. */
  public void count(Event event, ConsensusView consensus) {
    participation.follow(event, consensus, clock.timerMillis());
    switch (event) {
      case Event.Executed(var block, boolean valid, _) ->
          activity.executed(valid, chain.times().importMillis(block));
      case Event.Signed signed -> activity.signed(signed.signatures());
      case Event.FromSigner from -> activity.heardFromSigner(from.messages());
      case Event.Checked checked -> activity.checked(checked.good());
      case Event.Finalized _ when consensus.isCaughtUp() -> {
        Header block = consensus.checkpoint().header();
        long sinceSlotMillis =
            consensus.clock().nowMillis() - params().slotStartMillis(block.slot());
        activity.finalized(
            new Activity.Timing(
                block.number(), chain.times().importMillis(block.hash()), sinceSlotMillis));
      }
      default -> {}
    }
  }

  /** Call on the consensus thread, after the engine has handled the event. */
  public void warn(Event event, Engine engine) {
    diskRoom.look(clock.timerMillis());
    warnings.look(event, engine, status -> look(status, engine.peers()));
  }

  private Condition look(ConsensusStatus status, List<PeerSummary> peers) {
    lostSeats.look(
        status.keys(),
        key ->
            stakeOf(key, chain.store().finalized()) instanceof StakeReport stake
                && stake.lostSeat());
    warnings.note(launch(status, peers));
    return condition(status, peers);
  }

  /** Null once the network has a final block, or is overdue for one. */
  @Nullable LaunchReport launch(ConsensusStatus status, List<PeerSummary> peers) {
    boolean isWaiting =
        status.finalized().header().number() == 0
            && status.slot() < (chain.isCaughtUp(status) ? stallSlots() : 0);
    return isWaiting ? LaunchReport.of(status, peers, params()) : null;
  }

  /** Whether finality would go on without this node's keys. A partner would go on using them. */
  boolean isSafeToStop(ConsensusStatus status) {
    return status.keys().stream().noneMatch(KeyState::member)
        || votes().canSpareOwn()
        || (pair() instanceof PairReport pair && pair.partnerPresent());
  }

  FinalityReport finality() {
    return finality(loop.ask(Reading::new));
  }

  private FinalityReport finality(Reading now) {
    return FinalityReport.of(now.status(), now.headers(), slot(now), config.followsVotes());
  }

  long stallSlots() {
    return params().slotsIn(Condition.STALL_UNITS);
  }

  private static long slot(Reading now) {
    return Math.max(0, now.status().slot());
  }

  public Overview take() {
    Reading now = loop.ask(Reading::new);
    long slot = slot(now);
    List<PeerSummary> peers = now.peers();
    List<Condition> conditions = conditions(now.status(), peers);
    Condition condition = conditions.getFirst();
    MissedBlocks.Counts blocks =
        missedBlocks.upTo(
            now.status().finalized(),
            now.status().keys().stream().map(KeyState::key).collect(toSet()));
    return new Overview(
        config.name(),
        Version.NUMBER,
        chain.store().genesis().hash().toString(),
        chainAt(now.status().finalized().header()),
        condition,
        condition.advice(),
        conditions,
        votes(),
        isSafeToStop(now.status()),
        launch(now.status(), peers),
        slot,
        params().slotMillis(),
        warnings.clockReport(),
        finality(now),
        duties(now.status(), slot, blocks),
        names.read(),
        blocks.allMissed(),
        peers.stream().collect(groupingBy(StatusCollector::clientOf, TreeMap::new, counting())),
        peers.stream().filter(PeerSummary::member).count(),
        loop.ask(PeerReport::discreet),
        peers.stream().mapToLong(peer -> peer.status().head().number()).max().orElse(0),
        activity.rpcLoad().figures(),
        pool.size(),
        now.throttle(),
        chain.store().stats(),
        diskRoom.freeBytes(),
        activity.recent(),
        divergences.conflict(),
        divergences.summary(),
        pair());
  }

  /** Null on a node with no signer. */
  @Nullable PairReport pair() {
    return signer == null ? null : signer.report();
  }

  /** D2, and a pair's dispute (G1). */
  boolean isAlarmed() {
    return divergences.isAlarmed() || (pair() instanceof PairReport pair && pair.dispute() != null);
  }

  boolean hasLostSigner() {
    return pair() instanceof PairReport pair && pair.trouble() != null;
  }

  Condition condition(ConsensusStatus status, List<PeerSummary> peers) {
    return conditions(status, peers).getFirst();
  }

  /**
   * All that hold, worst first, so that one which leaves the node ready hides none that does not.
   */
  private List<Condition> conditions(ConsensusStatus status, List<PeerSummary> peers) {
    Set<Condition> holding = EnumSet.noneOf(Condition.class);
    noteFaults(status, holding);
    noteKeys(status, holding);
    if (launch(status, peers) instanceof LaunchReport launch) {
      holding.add(Condition.WAITING_FOR_LAUNCH);
      note(holding, Condition.CUT_OFF, peers.isEmpty() && !launch.hasQuorum());
    }
    if (!status.diverged() && chain.isCaughtUp(status)) {
      noteProgress(status, peers, holding);
    }
    return holding.isEmpty() ? List.of(Condition.HEALTHY) : List.copyOf(holding);
  }

  private void noteKeys(ConsensusStatus status, Set<Condition> holding) {
    note(
        holding,
        Condition.NO_KEYS,
        config.validator().hasPlaceForKeys() && status.keys().isEmpty());
    note(holding, Condition.LOST_SEAT, status.keys().stream().anyMatch(lostSeats::has));
    // A signer reports its own logs, of which its node hears only a moment after it connects.
    note(
        holding,
        Condition.NOT_LAUNCHED,
        signer == null
            && status.slot() < 0
            && status.keys().stream().anyMatch(key -> key.member() && !key.trusted()));
  }

  private void noteFaults(ConsensusStatus status, Set<Condition> holding) {
    note(holding, Condition.DIVERGED, status.diverged());
    note(holding, Condition.LOCAL_FAULT, activity.hasLocalFault(clock.timerMillis()));
    note(holding, Condition.NOT_SIGNING, !status.signing() && !status.diverged());
    note(holding, Condition.NO_SIGNER, hasLostSigner());
    note(
        holding,
        Condition.NOT_VOTING,
        signer != null && !hasLostSigner() && status.keys().isEmpty());
    note(holding, Condition.CONTESTED, status.keys().stream().anyMatch(KeyState::contested));
    boolean isFenced = anyKeyIs(Tenure.FENCED, status);
    boolean hasStalled = status.slot() - status.finalized().header().slot() >= stallSlots();
    note(
        holding,
        Condition.TAKEN_OVER,
        anyKeyIs(Tenure.OVERTAKEN, status) || (isFenced && !hasStalled));
    note(holding, Condition.HANDOVER_STALLED, isFenced && hasStalled);
    note(holding, Condition.DISPUTE, pair() instanceof PairReport pair && pair.dispute() != null);
    if (conditionOf(status.expiry()) instanceof Condition expired) {
      holding.add(expired);
    }
    note(holding, Condition.RECALLING, copies.isRecalling());
    note(holding, Condition.DISK_LOW, diskRoom.isLow());
    note(holding, Condition.MUST_JOIN, warnings.mustJoin());
    note(holding, Condition.UNREADABLE_BLOCK, warnings.lacksFinalBlock());
    note(holding, Condition.CATCHING_UP, !chain.isCaughtUp(status));
  }

  private void noteProgress(
      ConsensusStatus status, List<PeerSummary> peers, Set<Condition> holding) {
    note(holding, Condition.CONFLICT, divergences.conflict() != null);
    note(holding, Condition.FORKED, divergences.isConflictAtStake());
    note(holding, Condition.ALARM, divergences.isAlarmed());
    ClockReport ownClock = warnings.clockReport();
    boolean isClockWrong = ownClock.differsFromPeers() || ownClock.isSatOut();
    note(holding, Condition.WRONG_CLOCK, isClockWrong);

    Header finalized = status.finalized().header();
    long slotsOld =
        isClockWrong
            ? participation.millisSinceFinality(clock.timerMillis()) / params().slotMillis()
            : status.slot() - finalized.slot();
    if (slotsOld >= stallSlots()) {
      Condition cause = causeOfStall(finalized, PeerSummary.mostCredible(peers));
      // If its own vote is needed, a node whose disk hangs looks like one more victim of the stall.
      // Or it looks behind, if its last votes made a block final that it cannot store.
      boolean isOwnFault =
          (cause == Condition.STALLED || cause == Condition.BEHIND) && waitsForDisk(status);
      holding.add(isOwnFault ? Condition.NOT_SIGNING : cause);
    }
    ValidatorSet set = status.finalized().set();
    Participation.Report votes = votes();
    boolean lacksOwnVotes = votes.blocksWithoutOwnVote() >= stallSlots();
    note(
        holding,
        Condition.NOT_VOTING,
        lacksOwnVotes || silentKeys.get().stream().anyMatch(set::contains));
    note(holding, Condition.ONE_CLIENT, pair() instanceof PairReport pair && pair.oneClient());
    boolean someAreMissing = votes.voted() > 0 && votes.voted() < set.size();
    note(
        holding,
        Condition.NO_MARGIN,
        someAreMissing && (votes.spare() == 0 || !isSafeToStop(status)));
  }

  private boolean waitsForDisk(ConsensusStatus status) {
    return status.keys().stream().anyMatch(KeyState::member)
        && diskWait.millis() >= Condition.STALL_UNITS * params().unitMillis();
  }

  private static void note(Set<Condition> holding, Condition condition, boolean holds) {
    if (holds) {
      holding.add(condition);
    }
  }

  Participation.Report votes() {
    return participation.reportSince(
        clock.timerMillis() - Condition.STALL_UNITS * params().unitMillis());
  }

  private static @Nullable Condition conditionOf(Expiry.Standing expiry) {
    return switch (expiry) {
      case NEEDS_CHECKPOINT -> Condition.EXPIRED;
      case WRONG_CHECKPOINT -> Condition.WRONG_CHECKPOINT;
      case SEEKING_CHECKPOINT -> Condition.SEEKING_CHECKPOINT;
      case TRUSTED, ON_THE_WAY -> null;
    };
  }

  private static Condition causeOfStall(Header finalized, List<PeerSummary> peers) {
    if (peers.isEmpty()) {
      return Condition.CUT_OFF;
    }
    long ahead =
        peers.stream()
            .filter(peer -> peer.status().finalized().number() > finalized.number())
            .count();
    return 2 * ahead > peers.size() ? Condition.BEHIND : Condition.STALLED;
  }

  private static boolean anyKeyIs(Tenure tenure, ConsensusStatus status) {
    return status.keys().stream().anyMatch(key -> key.tenure() == tenure);
  }

  private List<Overview.Duty> duties(
      ConsensusStatus status, long slot, MissedBlocks.Counts blocks) {
    Map<Key, Long> nextSlots = new HashMap<>();
    for (long ahead = 1; ahead <= SLOTS_LOOKED_AHEAD && !status.keys().isEmpty(); ahead++) {
      List<Key> authors =
          AuthorSchedule.authors(
              chain.store().genesis(), status.finalized().set(), status.head(), slot + ahead);
      nextSlots.putIfAbsent(authors.getFirst(), slot + ahead);
    }

    return status.keys().stream()
        .map(key ->
            new Overview.Duty(
                key.key().toString(),
                key.member(),
                lostSeats.has(key),
                key.trusted(),
                key.votesInEarnest() && status.signing() && !hasLostSigner(),
                key.contested(),
                key.contested() ? null : nextSlots.get(key.key()),
                blocks.authored().getOrDefault(key.key(), 0L),
                blocks.missed().getOrDefault(key.key(), 0L),
                participation.missedVotesOf(key.key()),
                blocks.rewards().getOrDefault(key.key(), BigDecimal.ZERO),
                stakeOf(key.key(), status.finalized().header())))
        .toList();
  }

  private @Nullable StakeReport stakeOf(Key key, Header finalized) {
    return readAt(finalized, state -> stakes.read(key, state::get));
  }

  @Nullable ChainReport chainAt(Header finalized) {
    return readAt(finalized, ChainReport::of);
  }

  /** Null if the state cannot be read, since the rest of a report is then wanted all the more. */
  private <T> @Nullable T readAt(Header finalized, Function<State, @Nullable T> reader) {
    try {
      return FailedRead.<@Nullable T>catching(
          () -> reader.apply(chain.store().state(finalized.hash())));
    } catch (FailedRead failed) {
      chain.store().report(failed);
      return null;
    }
  }

  /** Peers choose their own names, which must not become metric labels without bound. */
  private static String clientOf(PeerSummary peer) {
    String client = peer.client().split("/", -1)[0];
    return client.equals("kestrel") || client.equals("ordo") ? client : "other";
  }

  private ChainParams params() {
    return chain.store().genesis().params();
  }
}
