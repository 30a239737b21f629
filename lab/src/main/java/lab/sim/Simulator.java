package lab.sim;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import kestrel.sandbox.SandboxThread;
import lab.Dice;
import org.jspecify.annotations.Nullable;

/** Plays the runs of one seed, each by its number. */
public final class Simulator implements LongFunction<Outcome> {
  private final long seed;
  private final List<Fault> only;
  private final List<Fault> without;
  private final @Nullable Long fastSlotMillis;
  private final @Nullable Consumer<String> trace;

  /**
   * With real signatures. {@link CheapSignatures} gives a much faster one.
   *
   * @param only the faults of every run, by name, or none if each run is to draw its own
   * @param without faults that no run has
   * @param fastSlotMillis the slot of the fast runs, unless it is the preset's
   */
  public Simulator(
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
    Dice dice = new Dice(seed, run);
    List<Fault> named = Scenario.namedFor(run, only, without);
    Scenario scenario =
        Scenario.draw(dice, named, without)
            .forRun(run, fastSlotMillis)
            .perhapsBehindSentries(run, named, without);
    // Otherwise each call of the program would change threads.
    return SandboxThread.call(() -> new Run(new World(dice, scenario, trace), run).play());
  }
}
