package kestrel.node.monitor;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import kestrel.chain.Blockchain;
import kestrel.crypto.Key;
import kestrel.engine.Engine;
import kestrel.engine.api.Event;
import kestrel.engine.api.PeerSummary;
import kestrel.engine.consensus.Consensus;
import kestrel.engine.consensus.ConsensusStatus;
import kestrel.engine.forkchoice.Expiry;
import kestrel.engine.validator.KeyState;
import kestrel.node.config.Config;
import kestrel.node.loop.Clock;
import kestrel.node.loop.EventLoop;
import kestrel.node.service.Activity;
import kestrel.node.service.DivergenceService;
import kestrel.node.service.PairReport;
import kestrel.node.service.PairService;
import kestrel.protocol.Version;
import kestrel.protocol.block.AuthorSchedule;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.txpool.TransactionPool;
import org.jspecify.annotations.Nullable;

/** Gathers what the monitor shows: counts as events pass, and the rest when it is asked for. */
public record StatusCollector(
    Config config,
    Blockchain chain,
    EventLoop loop,
    TransactionPool pool,
    DivergenceService divergences,
    @Nullable PairService signer,
    Clock clock,
    Activity activity,
    Warnings warnings,
    Participation participation) {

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
  public void count(Event event, Consensus consensus) {
    participation.follow(event, consensus);
    switch (event) {
      case Event.Executed(var block, boolean valid, _) ->
          activity.executed(valid, chain.times().importMillis(block));
      case Event.Signed signed -> activity.signed(signed.signatures());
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
    warnings.look(event, engine, status -> condition(status, engine.peers()));
  }

  FinalityReport finality() {
    return finality(loop.ask(Reading::new));
  }

  private FinalityReport finality(Reading now) {
    return FinalityReport.of(now.status(), now.headers(), slot(now), config.followsVotes());
  }

  private static long slot(Reading now) {
    return Math.max(0, now.status().slot());
  }

  public Overview take() {
    Reading now = loop.ask(Reading::new);
    long slot = slot(now);
    List<PeerSummary> peers = now.peers();
    Condition condition = condition(now.status(), peers);
    return new Overview(
        config.name(),
        Version.NUMBER,
        condition,
        condition.advice(),
        participation.report(),
        slot,
        params().slotMillis(),
        warnings.clockReport(),
        finality(now),
        duties(now.status(), slot),
        peers.stream().collect(groupingBy(StatusCollector::clientOf, TreeMap::new, counting())),
        peers.stream().filter(PeerSummary::member).count(),
        peers.stream().mapToLong(peer -> peer.status().head().number()).max().orElse(0),
        pool.size(),
        now.throttle(),
        chain.store().stats(),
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
    if (status.diverged()) {
      return Condition.DIVERGED;
    }
    if (activity.hasMetLocalFault()) {
      return Condition.LOCAL_FAULT;
    }
    if (!status.signing()) {
      return Condition.NOT_SIGNING;
    }
    if (hasLostSigner()) {
      return Condition.NO_SIGNER;
    }
    if (status.keys().stream().anyMatch(KeyState::contested)) {
      return Condition.CONTESTED;
    }
    if (pair() instanceof PairReport pair && pair.dispute() != null) {
      return Condition.DISPUTE;
    }
    if (conditionOf(status.expiry()) instanceof Condition expired) {
      return expired;
    }
    if (warnings.mustJoin()) {
      return Condition.MUST_JOIN;
    }
    if (!chain.isCaughtUp(status)) {
      return Condition.CATCHING_UP;
    }
    if (divergences.conflict() != null) {
      return Condition.CONFLICT;
    }
    if (isAlarmed()) {
      return Condition.ALARM;
    }
    if (warnings.clockReport().differsFromPeers() || warnings.clockReport().isSatOut()) {
      return Condition.WRONG_CLOCK;
    }
    Header finalized = status.finalized().header();
    if (status.slot() - finalized.slot() >= Condition.STALL_SLOTS) {
      return causeOfStall(finalized, PeerSummary.mostCredible(peers));
    }
    Participation.Report votes = participation.report();
    if (votes.blocksWithoutOwnVote() >= Condition.STALL_SLOTS) {
      return Condition.NOT_VOTING;
    }
    if (pair() instanceof PairReport pair && pair.oneClient()) {
      return Condition.ONE_CLIENT;
    }
    boolean someAreMissing = votes.voted() > 0 && votes.voted() < status.finalized().set().size();
    return someAreMissing && votes.spare() == 0 ? Condition.NO_MARGIN : Condition.HEALTHY;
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

  private List<Overview.Duty> duties(ConsensusStatus status, long slot) {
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
                key.trusted(),
                key.voting() && status.signing() && !hasLostSigner(),
                key.contested(),
                nextSlots.get(key.key())))
        .toList();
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
