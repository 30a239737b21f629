package kestrel.node.monitor;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import kestrel.crypto.Key;
import kestrel.engine.Engine;
import kestrel.engine.api.Event;
import kestrel.engine.api.PeerSummary;
import kestrel.engine.consensus.ConsensusStatus;
import kestrel.engine.validator.KeyState;
import kestrel.engine.validator.Tenure;
import kestrel.node.loop.Clock;
import kestrel.protocol.block.ChainParams;
import kestrel.store.api.StoreOptions;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Logs a wrong clock, a contested key and each change of the node's condition, once. */
public final class Warnings {
  private static final Logger log = LoggerFactory.getLogger(Warnings.class);
  private static final long JUMP_MILLIS = 1000;
  private static final long LOOK_EVERY_MILLIS = 1000;

  private final Clock clock;
  private final Set<Key> contested = new HashSet<>();
  private final Set<Key> overtaken = new HashSet<>();
  private volatile ClockReport report = new ClockReport(0, 0, 0, 0);
  private final PeerWarnings peerWarnings = new PeerWarnings();
  private final HistoryGap gap;
  private final UnreadableBlock unreadable;
  private volatile boolean mustJoin;
  private long wallOffsetMillis;
  private long jumps;
  private @Nullable List<String> heardBeforeLaunch;
  private Condition condition = Condition.CATCHING_UP;
  private long lookedMillis = Long.MIN_VALUE;

  /** For how long the node has been paused, or short of time. Peers are not to blame for that. */
  private long lostMillis;

  public Warnings(Clock clock, ChainParams params) {
    this.gap = new HistoryGap(params.slotsIn(StoreOptions.MIN_KEPT_BODIES));
    this.unreadable = new UnreadableBlock(params);
    this.clock = clock;
  }

  ClockReport clockReport() {
    return report;
  }

  boolean mustJoin() {
    return mustJoin;
  }

  boolean lacksFinalBlock() {
    return unreadable.holds();
  }

  /** Call on the consensus thread, after the engine has handled the event. */
  void look(Event event, Engine engine, Function<ConsensusStatus, Condition> conditionOf) {
    if (event instanceof Event.WallClockMoved(long offsetMillis)) {
      noteMove(offsetMillis);
    }
    if (event instanceof Event.Tick tick) {
      lostMillis += tick.lateMillis();
    }
    unreadable.follow(event, engine.consensus());
    if (clock.timerMillis() - LOOK_EVERY_MILLIS >= lookedMillis || hasJustLostAKey(event, engine)) {
      lookedMillis = clock.timerMillis();
      ConsensusStatus status = engine.consensus().status();
      note(
          new ClockReport(
              offsetFrom(PeerSummary.mostCredible(engine.peers())),
              status.ledMillis(),
              status.satOutMillis(),
              jumps));
      status.keys().forEach(this::note);
      unreadable.look(engine.consensus(), status, lookedMillis - lostMillis);
      noteGap(status, engine.consensus().awaitedNumber(), PeerSummary.mostCredible(engine.peers()));
      note(conditionOf.apply(status));
      peerWarnings.look(engine);
    }
  }

  /** S15: the operator is told, though the key may be taken back before the next look. */
  private boolean hasJustLostAKey(Event event, Engine engine) {
    return (event instanceof Event.Signed || event instanceof Event.Finalized)
        && engine.consensus().keyStates().stream()
            .anyMatch(key -> key.tenure() == Tenure.OVERTAKEN && !overtaken.contains(key.key()));
  }

  private void noteGap(ConsensusStatus status, long awaitedNumber, List<PeerSummary> peers) {
    List<Long> finalized = peers.stream().map(peer -> peer.status().finalized().number()).toList();
    HistoryGap.Progress progress =
        new HistoryGap.Progress(
            status.finalized().header().number(),
            status.head().number(),
            status.head().slot(),
            awaitedNumber);
    mustJoin =
        gap.isUnbridgeable(progress, finalized, status.slot(), lookedMillis - lostMillis)
            && !unreadable.seemsGarbled();
  }

  private void noteMove(long offsetMillis) {
    long movedMillis = offsetMillis - wallOffsetMillis;
    wallOffsetMillis = offsetMillis;
    if (Math.abs(movedMillis) >= JUMP_MILLIS) {
      jumps++;
      log.warn(
          "The clock jumped by {} ms. Unless you set it, check this machine's time service",
          movedMillis);
    }
  }

  private long offsetFrom(List<PeerSummary> peers) {
    List<Long> offsets =
        peers.stream()
            .map(PeerSummary::wallOffsetMillis)
            .filter(Objects::nonNull)
            .sorted()
            .toList();
    return offsets.isEmpty() ? 0 : wallOffsetMillis - offsets.get(offsets.size() / 2);
  }

  private void note(ClockReport now) {
    if (now.differsFromPeers() && !report.differsFromPeers()) {
      log.warn(
          "The clock is {} ms {} most peers'. Check this machine's time service: with a wrong clock the node misses its slots",
          Math.abs(now.offsetMillis()),
          now.offsetMillis() > 0 ? "ahead of" : "behind");
    }
    if (now.isSatOut() && !report.isSatOut()) {
      log.warn(
          "The clock has moved by {} ms. The node keeps the old time for a while. Set the clock right; if it is right now, do nothing",
          now.satOutMillis());
    } else if (report.isSatOut() && !now.isSatOut()) {
      log.info("The node follows the clock again");
    }
    if (now.trailsChain() && !report.trailsChain()) {
      log.warn(
          "The finalized chain is {} ms ahead of the clock, and the node keeps the chain's time. Check this machine's time service; if it is right, do nothing, and the gap will close",
          now.ledMillis());
    }
    report = now;
  }

  /** Call on the consensus thread. */
  void note(@Nullable LaunchReport launch) {
    if (launch != null && !launch.heard().equals(heardBeforeLaunch)) {
      heardBeforeLaunch = launch.heard();
      log.info("Waiting for the launch: {}", launch.inWords());
    }
  }

  private void note(Condition now) {
    if (now != condition) {
      condition = now;
      boolean isWell = now == Condition.HEALTHY || now == Condition.WAITING_FOR_LAUNCH;
      log.atLevel(isWell ? Level.INFO : Level.WARN).log("Now {}: {}", now, now.advice());
    }
  }

  private void note(KeyState key) {
    if (key.tenure() == Tenure.ADMITTED) {
      contested.remove(key.key());
    } else if (key.contested() && contested.add(key.key())) {
      log.error(
          "KEY IN USE ELSEWHERE: another process signs with {}, so this one does not. Stop the one that you do not want. If this node is left, it takes the key by itself",
          key.key());
    }
    if (key.tenure() != Tenure.OVERTAKEN) {
      overtaken.remove(key.key());
    } else if (overtaken.add(key.key()) && !key.contested()) {
      log.error(
          "KEY IN USE ELSEWHERE: the chain shows that another process has claimed {}, so this one has stopped using it. It takes the key back by itself once that process has stopped voting",
          key.key());
    }
  }
}
