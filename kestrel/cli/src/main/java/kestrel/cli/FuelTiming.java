package kestrel.cli;

import java.util.Optional;
import kestrel.execution.BlockExecutor;
import kestrel.execution.Verdict;
import kestrel.execution.host.BlockContext;
import kestrel.execution.host.CallTrace.Detail;
import kestrel.protocol.block.Witness;
import kestrel.trie.State;

/**
 * How long a rehearsed program takes for its fuel, on one core of this machine. Fuel bounds time
 * only as well as the program lets it: a loop of cache misses takes a hundred times the usual.
 */
final class FuelTiming {
  /**
   * The fastest counts, since the first may meet cold code. The later ones find signatures cached.
   */
  private static final int RUNS = 3;

  private long nanos;
  private long fuel;
  private long blockFuel;

  void add(Witness witness, BlockExecutor executor) {
    State state = State.ofProof(witness.parent().stateRoot(), witness.nodes());
    BlockContext context = new BlockContext(witness.genesis(), witness.parent(), state);
    long least = Long.MAX_VALUE;
    long used = 0;
    for (int run = 0; run < RUNS; run++) {
      long start = System.nanoTime();
      Verdict verdict =
          executor
              .trace(context, witness.block(), witness.author(), Detail.NOTHING, null)
              .verdict();
      if (!(verdict instanceof Verdict.Valid valid)) {
        return;
      }
      least = Math.min(least, System.nanoTime() - start);
      used = valid.beginFuel() + valid.transactionsFuel() + valid.endFuel();
    }
    nanos += least;
    fuel += used;
    blockFuel = witness.genesis().params().blockFuel();
  }

  Optional<String> report() {
    double each = (double) nanos / fuel;
    return fuel == 0
        ? Optional.empty()
        : Optional.of(
            "It took %.2f ns for each unit of fuel, over %,d units. At that pace a block that uses all its fuel takes %.1f s on one core here."
                .formatted(each, fuel, each * blockFuel / 1e9));
  }
}
