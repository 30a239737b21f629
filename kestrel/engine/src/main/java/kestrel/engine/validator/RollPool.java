package kestrel.engine.validator;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import kestrel.crypto.Key;
import kestrel.engine.api.News;
import kestrel.engine.api.Outbox;
import kestrel.engine.forkchoice.Freshness;
import kestrel.engine.forkchoice.SlotClock;
import kestrel.engine.grandpa.VotePool;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Heartbeat;
import kestrel.protocol.wire.Roll;
import org.jspecify.annotations.Nullable;

/** S7.3: the rolls that this node holds, and which of them its heartbeats name. */
public final class RollPool {
  /** So that both nodes of a pair may make one. */
  private static final int PER_PERIOD = 3;

  /** A node that is led, or only relays, takes heartbeats of any slot. */
  private static final int MAX_HELD = 32;

  private record Held(Roll roll, long period, long sinceMillis) {
    Beat beat() {
      return roll.heartbeat().beat();
    }

    Challenge fold() {
      return beat().rollFold();
    }
  }

  private final ChainParams params;
  private final SlotClock clock;
  private final Freshness freshness;
  private final VotePool votes;
  private final HeartbeatPool heartbeats;
  private final Outbox outbox;
  private final List<Held> held = new ArrayList<>();

  /** The roll that one of this node's keys is making, until its heartbeat is signed. */
  private @Nullable Unsigned unsigned;

  private record Unsigned(Beat beat, List<Challenge> values) {}

  public RollPool(
      ChainParams params,
      SlotClock clock,
      Freshness freshness,
      VotePool votes,
      HeartbeatPool heartbeats,
      Outbox outbox) {
    this.params = params;
    this.clock = clock;
    this.freshness = freshness;
    this.votes = votes;
    this.heartbeats = heartbeats;
    this.outbox = outbox;
  }

  /** All but the signature, which is checked only if this says yes. */
  public boolean wouldHold(Roll roll) {
    Beat beat = roll.heartbeat().beat();
    long period = params.periodOf(beat.slot());
    List<Challenge> rivals =
        held.stream().filter(each -> each.period == period).map(Held::fold).toList();
    return heartbeats.isNear(beat)
        && rivals.size() < PER_PERIOD
        && !rivals.contains(beat.rollFold())
        && roll.heartbeat().member().equals(Roll.makerOf(period, votes.set()))
        && beat.rollFold().equals(Challenge.fold(roll.values()));
  }

  public void hold(Roll roll) {
    if (!wouldHold(roll)) {
      return;
    }
    long period = params.periodOf(roll.heartbeat().beat().slot());
    Held added = new Held(roll, period, clock.timerMillis());
    held.add(added);
    if (held.size() > MAX_HELD) {
      held.remove(
          Collections.max(
              held, comparingLong(each -> Math.abs(each.beat().slot() - clock.slot()))));
    }
    if (held.contains(added)) {
      outbox.tell(new News.RollHeld(roll));
    }
  }

  /** If this is the heartbeat of the roll that a key of the node is making, that roll arrives. */
  public void noteArrived(Heartbeat heartbeat) {
    if (unsigned != null && unsigned.beat.equals(heartbeat.beat())) {
      hold(new Roll(heartbeat, unsigned.values));
    }
  }

  public void dropStale() {
    held.removeIf(each -> heartbeats.isStale(each.beat(), each.sinceMillis));
  }

  /** Whether the key is to make a roll, with a heartbeat for that slot. */
  boolean isDue(Key key, long slot, Header head) {
    long period = params.periodOf(clock.slot());
    return heartbeats.hasQuorum()
        && params.periodOf(slot) == period
        && !isPlain(period, head)
        && key.equals(Roll.makerOf(period, votes.set()))
        && held.stream().noneMatch(each -> each.period == period)
        && !Set.copyOf(head.echo()).containsAll(waitingValues(heartbeats.all()));
  }

  /** Gives the beat that names the new roll. */
  Beat make(Beat plain) {
    List<Challenge> values = list();
    unsigned = new Unsigned(plain.naming(Challenge.fold(values)), values);
    return unsigned.beat;
  }

  /** Gives the beat as it is, if there is no roll to name. */
  Beat nameLatest(Beat plain, Header head) {
    long period = params.periodOf(clock.slot());
    if (isPlain(period, head)) {
      return plain;
    }
    return held.stream()
        .filter(each -> each.period <= period && heartbeats.agrees(each.beat()))
        .min(comparingLong((Held each) -> -each.period).thenComparing(Held::fold))
        .map(latest -> plain.naming(latest.fold()))
        .orElse(plain);
  }

  /** S8: a heartbeat that names one of these was signed after that generation began. */
  Set<Challenge> freshFolds(int generation) {
    return held.stream()
        .filter(each -> freshness.generationOf(each.roll.values()) >= generation)
        .map(Held::fold)
        .collect(toSet());
  }

  Stream<Roll> all() {
    return held.stream().map(Held::roll);
  }

  /** N8: the roll that this held heartbeat names, if its maker heard just what this node has. */
  public @Nullable Roll workOut(Heartbeat heartbeat) {
    Key maker = Roll.makerOf(params.periodOf(heartbeat.beat().slot()), votes.set());
    List<Challenge> values = maker.equals(heartbeat.member()) ? list() : List.of();
    return !values.isEmpty() && heartbeat.beat().rollFold().equals(Challenge.fold(values))
        ? new Roll(heartbeat, values)
        : null;
  }

  /** While blocks are made, every other period lets a node of 0.2.0 find each heartbeat's head. */
  private boolean isPlain(long period, Header head) {
    long age = period - params.periodOf(head.slot());
    return period % 2 == 1 && (age == 0 || age == 1);
  }

  private List<Challenge> list() {
    List<Heartbeat> withCalls = new ArrayList<>(heartbeats.all());
    withCalls.addAll(heartbeats.calls());
    return waitingValues(withCalls).stream().sorted().distinct().limit(Roll.MAX_VALUES).toList();
  }

  private static List<Challenge> waitingValues(List<Heartbeat> among) {
    return among.stream()
        .map(Heartbeat::beat)
        .filter(beat -> beat.standing() == Beat.Standing.SILENT)
        .map(Beat::challenge)
        .filter(value -> !value.equals(Challenge.NONE))
        .toList();
  }
}
