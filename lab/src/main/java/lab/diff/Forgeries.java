package lab.diff;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import kestrel.conformance.compare.Answers;
import kestrel.crypto.Hash;
import kestrel.crypto.Signature;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Draw;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ScheduleSeed;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.block.ValidatorSet;
import lab.Dice;
import lab.ledger.OddSigners;
import lab.wasm.Mutations;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Blocks that no honest builder would make. Both targets must reject each under the same rule. */
record Forgeries(Stage stage) {
  private static final int ORIGINALS = 3;
  private static final int DAMAGED_COPIES = 8;

  /** A block rejected under any other rule was never executed, and has no witness. */
  private static final Set<String> EXECUTED =
      Set.of("admit", "block_fuel", "end", "set_change", "state_root");

  Branch play(Branch branch) {
    for (int i = 0; i < ORIGINALS; i++) {
      Built original = stage.extend(stage.traffic.offer(branch, 6, 3));
      forgeHeaders(original.turn(), original.block());
      forgeBodies(original.turn(), original.block());
      forgeResults(original.turn(), original.block());
      for (int copy = 0; copy < DAMAGED_COPIES; copy++) {
        byte[] damaged = Mutations.damaged(original.block().encode(), stage.dice);
        count(
            "damaged bytes", stage.targets.agree(Requests.importing(damaged), new Subject.Whole()));
      }
      // None of that may have spoilt the original, some of whose copies share its header.
      offer("the original again", original.turn(), original.block());
    }
    return branch;
  }

  /**
   * Seals any transactions. If only the root is wrong, it mends that and offers the block again.
   */
  void offerUnchecked(String label, Turn turn, List<Transaction> transactions) {
    JsonNode result = offer(label, turn, turn.forge(transactions, Hash.ZERO, null));
    if (result.path("rule").asString("").equals("state_root")) {
      Hash root = Hash.fromHex(result.path("root").asString());
      offer(label + ", with the root mended", turn, turn.forge(transactions, root, null));
    }
  }

  private void forgeHeaders(Turn turn, Block block) {
    Header real = block.header();
    Hash parent = real.parentHash();
    long number = real.number();
    reseal("unknown parent", turn, block, real.stateRoot(), number, real.slot(), real.rank());
    reseal("number skipped", turn, block, parent, number + 1, real.slot(), real.rank());
    reseal("parent's slot", turn, block, parent, number, turn.parent().slot(), real.rank());
    reseal("another's rank", turn, block, parent, number, real.slot(), (real.rank() + 1) % 3);
    reseal("rank that does not exist", turn, block, parent, number, real.slot(), 3);
    reseal("slot of 2^48", turn, block, parent, number, 1L << 48, real.rank());
    ScheduleSeed seed = requireNonNull(real.seed());
    Hash other = stage.dice.hash();
    reseal("no seed", turn, block, real.draw(), null);
    reseal("another chain's seed", turn, block, real.draw(), new ScheduleSeed(other, seed.value()));
    reseal("chosen seed", turn, block, real.draw(), new ScheduleSeed(seed.genesisHash(), other));
    reseal("another draw", turn, block, new Draw(other, other), seed);
    reseal("no draw", turn, block, null, seed);
    reseal("upgrade mark flipped", turn, block, real.unsealed().upgrading(!real.upgrades()));
    Signature seal = OddSigners.unreduced(turn.author().sign(real.unsealed().sealMessage()));
    offer("unreduced seal", turn, new Block(real.unsealed().seal(seal), block.body()));
  }

  private void reseal(
      String label, Turn turn, Block block, Hash parent, long number, long slot, int rank) {
    Header real = block.header();
    UnsealedHeader changed =
        new UnsealedHeader(
                parent, number, real.stateRoot(), real.bodyRoot(), slot, rank, real.announcement())
            .with(real.draw(), real.seed());
    offer(label, turn, new Block(turn.seal(changed), block.body()));
  }

  private void reseal(
      String label, Turn turn, Block block, @Nullable Draw draw, @Nullable ScheduleSeed seed) {
    reseal(label, turn, block, block.header().unsealed().with(draw, seed));
  }

  private void reseal(String label, Turn turn, Block block, UnsealedHeader changed) {
    offer(label, turn, new Block(turn.seal(changed), block.body()));
  }

  private void forgeBodies(Turn turn, Block block) {
    Dice dice = stage.dice;
    int size = block.body().size();
    int tooMany = stage.chain.genesis().params().maxTransactions() + 1;
    offer("another body", turn, new Block(block.header(), Body.EMPTY));
    change("transaction dropped", turn, block, body -> body.remove(dice.nextInt(size)));
    change("transaction repeated", turn, block, body -> body.add(dice.oneOf(body)));
    change("transactions shuffled", turn, block, body -> Collections.shuffle(body, dice));
    change(
        "junk added", turn, block, body -> body.add(dice.nextInt(size), junk(dice.nextInt(100))));
    int filler = dice.nextInt(tooMany - 1, tooMany + 1) - size;
    change(
        "count at the limit or over",
        turn,
        block,
        body -> body.addAll(Collections.nCopies(filler, junk(0))));
    int longest = Transaction.MAX_BYTES - 4 + dice.nextInt(2);
    change("length at the limit or over", turn, block, body -> body.add(junk(longest)));
  }

  private void change(String label, Turn turn, Block block, Consumer<List<Transaction>> edit) {
    List<Transaction> transactions = new ArrayList<>(block.body().transactions());
    edit.accept(transactions);
    offerUnchecked(label, turn, transactions);
  }

  private void forgeResults(Turn turn, Block block) {
    Header real = block.header();
    List<Transaction> body = block.body().transactions();
    ValidatorSet usurpers = new ValidatorSet(List.of(stage.cast.council.getFirst().key()));
    offer("parent's root", turn, turn.forge(body, turn.parent().stateRoot(), real.announcement()));
    offer("false announcement", turn, turn.forge(body, real.stateRoot(), usurpers));
  }

  private JsonNode offer(String label, Turn turn, Block block) {
    JsonNode result = stage.chain.offer(turn, block);
    count(label, result);
    if (EXECUTED.contains(result.path("rule").asString("")) && stage.dice.oneIn(4)) {
      stage.probes.witness(turn, block);
    }
    return result;
  }

  private void count(String label, JsonNode result) {
    String verdict = Answers.isValid(result) ? "valid" : result.path("rule").asString("an error");
    stage.coverage.count("forged: " + label + ", " + verdict);
  }

  private static Transaction junk(int length) {
    return Transaction.ofContent(new byte[length]);
  }
}
