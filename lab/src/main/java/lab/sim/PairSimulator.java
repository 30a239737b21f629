package lab.sim;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import lab.Dice;
import org.jspecify.annotations.Nullable;

/** As {@link Simulator}, with most validators run as two nodes behind a signer. */
public final class PairSimulator implements LongFunction<Outcome> {
  private final long seed;
  private final List<Fault> only;
  private final List<Fault> without;
  private final @Nullable Long fastSlotMillis;
  private final @Nullable Consumer<String> trace;

  public PairSimulator(
      long seed,
      List<String> only,
      List<String> without,
      @Nullable Long fastSlotMillis,
      @Nullable Consumer<String> trace) {
    this.seed = seed;
    this.only = only.stream().map(Fault::named).toList();
    this.without = without.stream().map(Fault::named).toList();
    this.fastSlotMillis = fastSlotMillis;
    this.trace = trace;
  }

  @Override
  public Outcome apply(long run) {
    Dice dice = new Dice(seed, "pairs", run);
    PairPlan plan =
        PairPlan.draw(dice, run, Scenario.namedFor(run, only, without), without, fastSlotMillis);
    return new Run(new World(dice, plan.scenario(), plan, trace), run).play();
  }
}
