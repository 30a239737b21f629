package lab.sim;

import java.util.function.Consumer;
import java.util.function.LongFunction;
import lab.Dice;
import org.jspecify.annotations.Nullable;

/** Plays the runs of one seed, each by its number. */
public final class Simulator implements LongFunction<Outcome> {
  private final long seed;
  private final @Nullable Consumer<String> trace;

  /** With real signatures. {@link CheapSignatures} gives a much faster one. */
  public Simulator(long seed, @Nullable Consumer<String> trace) {
    this.seed = seed;
    this.trace = trace;
  }

  @Override
  public Outcome apply(long run) {
    Dice dice = new Dice(seed, run);
    return new Run(new World(dice, Scenario.draw(dice), trace), run).play();
  }
}
