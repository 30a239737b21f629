package lab;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Takes ever smaller runs out of a list, for as long as what is left still fails. */
public final class Shrinker {
  private static final int MAX_TRIALS = 400;

  private Shrinker() {}

  public static <T> List<T> shrink(List<T> failing, Predicate<List<T>> fails) {
    List<T> kept = failing;
    int trials = 0;
    int run = failing.size();
    while (run > 0 && trials < MAX_TRIALS) {
      int sizeBefore = kept.size();
      // From the end, because a later part may need an earlier one but not the reverse.
      for (int end = kept.size(); end > 0 && trials < MAX_TRIALS; end -= run) {
        List<T> fewer = new ArrayList<>(kept);
        fewer.subList(Math.max(0, end - run), end).clear();
        trials++;
        if (fails.test(fewer)) {
          kept = fewer;
        }
      }
      boolean worthAnotherPass = run == 1 && kept.size() < sizeBefore;
      run = worthAnotherPass ? 1 : run / 2;
    }
    return kept;
  }
}
