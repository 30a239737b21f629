package kestrel.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LineupTest {
  private final Lineup<Long> lineup = new Lineup<>();

  @Test
  void anyMixOfChangesAndQuestionsGivesWhatSortingAllWould() {
    Lineup<Long>.Order rising = lineup.orderBy(Comparator.naturalOrder(), 5);
    Lineup<Long>.Order falling = lineup.orderBy(Comparator.reverseOrder(), 1000);
    Map<Long, Lineup.Place<Long>> places = new LinkedHashMap<>();
    List<Long> everAdded = new ArrayList<>();
    SplittableRandom random = new SplittableRandom(1);
    for (int step = 0; step < 3000; step++) {
      List<Long> present = List.copyOf(places.keySet());
      assertThat(lineup.stream().toList()).isEqualTo(present);
      int mark = random.nextInt(everAdded.size() + 1);
      assertThat(lineup.addedSince(mark))
          .isEqualTo(everAdded.stream().skip(mark).filter(places::containsKey).toList());
      List<Long> sorted = present.stream().sorted().toList();
      switch (random.nextInt(12)) {
        case 0 -> assertThat(List.copyOf(rising.sorted())).isEqualTo(sorted);
        case 1 -> assertThat(List.copyOf(falling.sorted())).isEqualTo(sorted.reversed());
        default -> {
          if (random.nextInt(40) < present.size()) {
            Long gone = present.get(random.nextInt(present.size()));
            lineup.remove(Objects.requireNonNull(places.remove(gone)));
          } else {
            everAdded.add(random.nextLong());
            places.put(everAdded.getLast(), lineup.add(everAdded.getLast()));
          }
        }
      }
    }
  }

  @Test
  void whatLeavesSoonIsNeverComparedAndAQuestionSortsOnlyTheNewest() {
    AtomicInteger comparisons = new AtomicInteger();
    Lineup<Long>.Order order =
        lineup.orderBy(
            (first, second) -> {
              comparisons.incrementAndGet();
              return Long.compare(first, second);
            },
            10);
    IntStream.range(0, 1000).forEach(i -> lineup.remove(lineup.add((long) i)));
    assertThat(comparisons).hasValue(0);

    IntStream.range(0, 1000).forEach(i -> lineup.add((long) i));
    comparisons.set(0);
    assertThat(order.sorted()).hasSize(1000);
    assertThat(comparisons).hasValueLessThan(10 * 20);
  }
}
