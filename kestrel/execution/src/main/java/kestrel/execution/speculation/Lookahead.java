package kestrel.execution.speculation;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.BiFunction;
import kestrel.crypto.Hash;
import kestrel.execution.host.BlockContext;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import org.jspecify.annotations.Nullable;

/**
 * First speculations of the blocks that wait behind the one being executed. Their parents have no
 * state yet, so they run on an older one. That checks their signatures and fetches their rows, and
 * most recordings still hold when their block's turn comes.
 */
final class Lookahead {
  /** Nobody is waiting for these, so a group is as large as signatures gain from. */
  private static final int GROUP = 128;

  record Begun(SpeculationPipeline speculations, boolean isOnItsParent) {}

  private final ThreadPoolExecutor workers;
  private final BiFunction<BlockContext, Integer, Speculator> scouts;
  private Map<Hash, Begun> begun = new HashMap<>();

  Lookahead(ThreadPoolExecutor workers, BiFunction<BlockContext, Integer, Speculator> scouts) {
    this.workers = workers;
    this.scouts = scouts;
  }

  /** What has been begun for a block whose turn has come. */
  synchronized @Nullable Begun take(Block block) {
    return begun.remove(block.hash());
  }

  /** Holds speculations on the block's own parent, until its turn or until it is given up. */
  synchronized void hold(Block block, SpeculationPipeline speculations) {
    begun.put(block.hash(), new Begun(speculations, true));
  }

  /** Begins on the chain that waits for a block, and gives up all others. */
  synchronized void advance(BlockContext context, Block block, List<Block> waiting) {
    Map<Hash, Begun> before = begun;
    begun = new HashMap<>();
    Header parent = block.header();
    for (Block next : waiting) {
      Begun earlier = before.remove(next.hash());
      BlockContext guessed = new BlockContext(context.genesis(), parent, context.state());
      begun.put(next.hash(), earlier != null ? earlier : new Begun(begin(guessed, next), false));
      parent = next.header();
    }
    before.values().forEach(unwanted -> unwanted.speculations.stop());
  }

  private SpeculationPipeline begin(BlockContext guessed, Block block) {
    List<Transaction> all = block.body().transactions();
    Speculator scout = scouts.apply(guessed, all.size());
    SpeculationPipeline speculations =
        new SpeculationPipeline(
            all,
            GROUP,
            group -> scout.explore(group.stream().map(SpeculatedTransaction::untried).toList()));
    int groups = speculations.groupsIn(guessed.params().maxTransactions());
    speculations.start(workers, Math.min(workers.getMaximumPoolSize(), groups), groups);
    return speculations;
  }
}
