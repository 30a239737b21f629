package lab;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Takes ever smaller runs out of a list, for as long as what is left still fails. */
public final class Shrinker {
  private static final int MAX_ATTEMPTS = 400;

  private Shrinker() {}

  public static <T> List<T> shrink(List<T> failing, Predicate<List<T>> fails) {
    List<T> kept = failing;
    int attempts = 0;
    int run = failing.size();
    while (run > 0 && attempts < MAX_ATTEMPTS) {
      int sizeBefore = kept.size();
      // From the end, because a later part may need an earlier one but not the reverse.
      for (int end = kept.size(); end > 0 && attempts < MAX_ATTEMPTS; end -= run) {
        List<T> fewer = new ArrayList<>(kept);
        fewer.subList(Math.max(0, end - run), end).clear();
        attempts++;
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
