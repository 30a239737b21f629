package lab.scripts;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import kestrel.conformance.Json;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Heartbeat;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.wire.Roll;
import kestrel.signer.SigningHistory;
import lab.Dice;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The moves of time, restarts and heartbeats. */
final class Outages {

  private final Stage stage;
  private final Dice dice;
  private final ChainParams params;

  Outages(Stage stage) {
    this.stage = stage;
    this.dice = stage.dice;
    this.params = stage.params;
  }

  /** Moves to a moment that some rule names, often by way of the millisecond before. */
  void tick() {
    long timer = params.gossipMillis();
    long moment =
        switch (dice.nextInt(8)) {
          case 7 -> dice.recent(stage.times, 3) + params.unitMillis() / 10 - dice.nextInt(2);
          case 0 -> stage.nowMillis() + dice.between(1, timer);
          case 4 ->
              dice.percent(50)
                  ? params.slotStartMillis(stage.slot()) + params.slotMillis() / 2
                  : dice.recent(stage.times, 3) + dice.oneOf(3, 4) * params.slotMillis();
          case 1 -> params.windowMillis(stage.slot(), 1 + dice.nextInt(2));
          case 2 -> params.slotStartMillis(stage.slot() + dice.oneOf(1, 1, 1, 2, 5));
          case 3 -> params.slotStartMillis(stage.slot()) + 2 * timer;
          default -> dice.recent(stage.times, 3) + dice.oneOf(2, 4) * timer;
        };
    reach(moment);
  }

  /** A long wait, which ends at or beside one of the limits of B1.1, S4, S5 and S13 to S15. */
  void idle() {
    reach(
        dice.recent(stage.times, 3)
            + dice.oneOf(2, 5, 6, 7, 16, 16, 32, 33, 100) * params.slotMillis());
  }

  /** Sets the wall clock, forward or back, by a little or a lot. */
  void jump() {
    stage.jump(stage.nowMillis() + wrongMillis());
  }

  private long wrongMillis() {
    return dice.oneOf(-1, 1)
        * dice.oneOf(
            List.of(1L, 500L, 501L, dice.between(0, 6 * params.slotMillis()), 60_000L, 3_600_000L));
  }

  void restart() {
    long millis =
        stage.nowMillis()
            + (dice.percent(20) ? wrongMillis() : dice.between(0, params.slotMillis()));
    ObjectNode step = Json.object().put("restart", millis);
    boolean empty = dice.percent(25);
    if (empty) {
      step.put("chain", "empty");
    }
    if (dice.percent(35)) {
      step.set("logs", oldLogs());
    }
    stage.restart(step);
    if (empty) {
      stage.replay(dice.oneOf(0, 10, 40));
    }
  }

  /** A stall long enough for S7, in which the others beat, and S8's moment comes. */
  void stall() {
    stage.tick(stage.nowMillis() + dice.oneOf(2, 3, 3, 4) * params.slotMillis());
    beat();
    reach(params.slotStartMillis(stage.slot()) + 2 * params.gossipMillis());
  }

  /** A block, which may be fresh, and then heartbeats that name it (S8). */
  void vouch(Runnable extend) {
    extend.run();
    beat();
    reach(params.slotStartMillis(stage.slot()) + 2 * params.gossipMillis());
  }

  void beat() {
    long aheadSlots = dice.percent(20) ? dice.oneOf(1, 3, 50, 50, -5, -6, -45) : 0;
    int oddPercent = dice.oneOf(0, 0, 20, 60);
    Challenge fold = dice.percent(40) ? roll() : null;
    List<Heartbeat> beats = new ArrayList<>();
    for (Key member : dice.percent(85) ? stage.others() : stage.cast) {
      Position position = stage.position();
      long slot = stage.slot() + aheadSlots;
      Hash chain = stage.genesis.hash();
      switch (dice.percent(oddPercent) ? dice.nextInt(5) : -1) {
        case 0 ->
            slot +=
                dice.oneOf(-3, -2, -1, 1, 2, 3)
                    + dice.oneOf(-1, 0, 1) * (1000 / params.slotMillis());
        case 1 -> position = new Position(position.setId(), position.round() + dice.oneOf(-1, 1));
        case 2 ->
            position = new Position(position.setId() + dice.oneOf(-1, 1), 1 + dice.nextInt(9));
        case 3 -> chain = dice.hash();
        case 4 -> {
          continue;
        }
        default -> {}
      }
      Beat beat =
          new Beat(
              position,
              Math.max(slot, 0),
              stage.head().down(dice.percent(oddPercent) ? 1 : 0).header().hash(),
              dice.percent(70) ? Challenge.NONE : stage.claims.carried(),
              dice.percent(oddPercent)
                  ? dice.oneOf(List.of(Beat.Standing.values()))
                  : Beat.Standing.VOTING);
      if (fold != null && !dice.percent(oddPercent)) {
        beat = beat.naming(fold);
      }
      beats.add(new Heartbeat(beat, member, Keyring.sign(member, beat.message(chain))));
    }
    stage.send("heartbeats", beats);
  }

  /** Sends a roll, which is now and then not its maker's or not named, and gives its fold. */
  private Challenge roll() {
    long slot = Math.max(0, stage.slot() + dice.oneOf(0, 0, 0, -1, 1, -2, -3, 50));
    Key maker =
        dice.percent(90)
            ? Roll.makerOf(params.periodOf(slot), stage.set())
            : dice.oneOf(stage.cast);
    List<Challenge> values =
        Stream.concat(
                stage.echo(stage.head().header().number() + 1).stream(),
                Stream.of(Stage.drawChallenge(dice)))
            .sorted()
            .distinct()
            .toList();
    Hash head = stage.head().header().hash();
    Beat plain = new Beat(stage.position(), slot, head, Challenge.NONE, Beat.Standing.VOTING);
    Beat beat = dice.percent(95) ? plain.naming(Challenge.fold(values)) : plain;
    Signature signature = Keyring.sign(maker, beat.message(stage.genesis.hash()));
    ScaleWriter fields = new ScaleWriter();
    new Roll(new Heartbeat(beat, maker, signature), values).writeFields(fields);
    stage.send(Json.object().put("roll", Hex.encode(fields.toBytes())));
    return Challenge.fold(values);
  }

  private void reach(long millis) {
    if (dice.percent(40)) {
      stage.reach(millis - 1);
    }
    stage.reach(millis);
  }

  /** Logs that are missing, or have lost their last few votes. */
  private ArrayNode oldLogs() {
    ArrayNode logs = Json.array();
    int kept = Math.max(0, stage.ownVotes.size() - dice.oneOf(0, 1, 2, 5));
    long lastSlot = stage.ownBlocks.isEmpty() ? 0 : dice.recent(stage.ownBlocks, 2).slot();
    for (Key key : stage.ownKeys) {
      long slot = dice.percent(15) ? Math.max(0, stage.slot() + dice.nextInt(5)) : lastSlot;
      boolean isFloor = dice.percent(50);
      SigningLog log =
          SigningLog.empty(key, dice.percent(75)).withSlots(isFloor ? slot : 0, List.of(slot));
      for (Vote vote : stage.ownVotes.subList(0, kept)) {
        if (vote.voter().equals(key)) {
          log = log.after(new SigningRequest.Cast(key, vote.ballot()));
        }
      }
      if (dice.percent(15)) {
        Position now = stage.position();
        log = log.withFloor(new Position(now.setId(), now.round() + dice.oneOf(-1, 0, 1)));
      }
      if (dice.percent(60)) {
        log = log.withTerm(stage.claims.oldTerm());
      }
      if (dice.percent(75)) {
        logs.add(new SigningHistory.Entry(log, dice.percent(10)).toJson());
      }
    }
    return logs;
  }
}
