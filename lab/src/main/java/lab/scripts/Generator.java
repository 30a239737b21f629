package lab.scripts;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import kestrel.conformance.Json;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.ChainParams.Timings;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.signing.SigningLog;
import kestrel.signer.SignerException;
import kestrel.signer.SigningHistory;
import lab.Dice;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Makes scripts. Each has its own mix of moves, with some left out altogether, because a script
 * that does a little of everything seldom goes far in anything.
 */
final class Generator {
  private static final long GENESIS_MILLIS = 1_800_000_000_000L;

  private Generator() {}

  /** The same seed and index always give the same script. */
  static ObjectNode script(long seed, long index) {
    Dice dice = new Dice(seed, index);
    int size =
        dice.nextInt(500) == 0
            ? dice.oneOf(100, 599, 600)
            : dice.oneOf(1, 2, 3, 4, 4, 4, 4, 5, 5, 6, 6, 7, 7, 7, 10, 13);
    int firstKey = dice.nextInt(200);
    List<Key> cast = IntStream.range(firstKey, firstKey + size + 3).mapToObj(Keyring::key).toList();
    ValidatorSet set = new ValidatorSet(cast.subList(0, size));
    List<Key> eligible = dice.shuffled(dice.percent(85) ? set.members() : cast);
    int keys =
        dice.percent(3) ? 0 : Math.min(dice.oneOf(1, 1, 1, 1, 2, 2, 3, 5), Math.max(1, size - 1));
    List<Key> ownKeys = eligible.subList(0, keys);
    Header genesis = Header.genesis(params(dice), set, dice.hash());
    ObjectNode request = opening(dice, genesis, ownKeys);
    try {
      play(
          new Stage(dice, request, genesis, cast, ownKeys),
          size > 50 ? 25 : dice.oneOf(20, 50, 80, 140));
    } catch (SignerException | Stage.NodeFailed _) {
      // The script so far is kept, so that the failure is met again in the target and reported.
    }
    return request;
  }

  private static ChainParams params(Dice dice) {
    int slotMillis = dice.oneOf(6000, 6000, 6000, 2000, 1003, 600, 61);
    Timings timings =
        slotMillis < 6000 && dice.percent(50)
            ? new Timings(
                dice.oneOf(50, 500, 1100), dice.oneOf(20, 400, 700), dice.oneOf(1, 1000, 3000))
            : null;
    return new ChainParams(
        GENESIS_MILLIS, slotMillis, dice.oneOf(6, 6, 6, 5, 3, 2, 1), 1, 1, 1, 1, 1, 1, timings);
  }

  private static ObjectNode opening(Dice dice, Header genesis, List<Key> ownKeys) {
    ObjectNode request = Json.request("script").put("genesis", Hex.encode(genesis.encode()));
    request.set("seeds", Json.hexArray(ownKeys.stream().map(Keyring::seedOf).toList()));
    if (dice.percent(60)) {
      ArrayNode logs = request.putArray("logs");
      for (Key key : ownKeys) {
        logs.add(new SigningHistory.Entry(SigningLog.empty(key, dice.percent(80)), false).toJson());
      }
    }
    if (dice.percent(15)) {
      request.put("auto_resume", dice.percent(30));
    }
    request.put("launch", dice.percent(80));
    request.put("admitted", dice.percent(40));
    request.put("challenge", Hex.encode(Stage.drawChallenge(dice).encode()));
    request.put("now", GENESIS_MILLIS + dice.oneOf(-9000, -3000, -2000, -1, -1, -1, 0, 7000));
    return request;
  }

  private static void play(Stage stage, int steps) {
    List<Runnable> moves = moves(stage);
    int movesAfterDiverging = 0;
    for (int i = 0; i < 4 * steps && stage.stepCount() < steps && movesAfterDiverging < 3; i++) {
      stage.dice.oneOf(moves).run();
      movesAfterDiverging += stage.hasDiverged() ? 1 : 0;
    }
  }

  /** A key with an untrusted log comes back only after several rounds with no trouble (S13.2). */
  private static void goSmoothly(Stage stage, Blocks blocks, Votes votes) {
    for (int rounds = stage.dice.oneOf(2, 4, 7); rounds > 0; rounds--) {
      blocks.extend();
      votes.agree();
    }
  }

  private static List<Runnable> moves(Stage stage) {
    Blocks blocks = new Blocks(stage);
    Votes votes = new Votes(stage);
    Outages outages = new Outages(stage);
    List<Runnable> moves = new ArrayList<>();
    BiConsumer<Integer, Runnable> always = (n, move) -> moves.addAll(Collections.nCopies(n, move));
    BiConsumer<Integer, Runnable> maybe =
        (n, move) -> always.accept(n * stage.dice.oneOf(0, 1, 1, 3), move);
    always.accept(12, blocks::extend);
    always.accept(8, outages::tick);
    always.accept(4, votes::agree);
    always.accept(4, stage::deliverDelayed);
    always.accept(2, blocks::execute);
    maybe.accept(3, blocks::fork);
    maybe.accept(3, blocks::tie);
    maybe.accept(4, blocks::speak);
    maybe.accept(2, blocks::branch);
    maybe.accept(1, blocks::forge);
    maybe.accept(2, blocks::advance);
    maybe.accept(4, votes::agree);
    maybe.accept(4, votes::splitRound);
    maybe.accept(3, votes::undecidedRound);
    maybe.accept(4, votes::scatter);
    maybe.accept(1, votes::propose);
    maybe.accept(1, votes::spoil);
    maybe.accept(1, votes::echo);
    maybe.accept(2, votes::justify);
    maybe.accept(2, () -> blocks.executeSlowly(votes::insist));
    maybe.accept(2, outages::restart);
    maybe.accept(2, outages::stall);
    maybe.accept(1, outages::beat);
    maybe.accept(2, outages::jump);
    maybe.accept(1, outages::idle);
    maybe.accept(1, () -> votes.insist(blocks.early()));
    maybe.accept(2, () -> outages.vouch(blocks::extend));
    maybe.accept(1, stage::repeatRecent);
    maybe.accept(2, () -> goSmoothly(stage, blocks, votes));
    always.accept(stage.dice.oneOf(0, 0, 0, 0, 0, 2), () -> votes.insist(blocks.disputed()));
    always.accept(stage.dice.oneOf(0, 0, 0, 0, 0, 3), () -> votes.insist(blocks.tower()));
    return moves;
  }
}
