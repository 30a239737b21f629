package kestrel.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import kestrel.protocol.Shares;
import org.junit.jupiter.api.Test;

class WatchedValuesTest {
  private static final List<byte[]> KEYS = List.of(new byte[] {1}, new byte[] {2});

  private final Shares budget = new Shares(16_000);
  private final WatchedValues watched = new WatchedValues(KEYS, budget, "one");

  @Test
  void allValuesAreToldFirstAndThenOnlyThoseThatDiffer() {
    assertThat(watched.changesIn(values(1, 1))).contains(values(1, 1));
    assertThat(watched.changesIn(values(1, 1))).isEmpty();
    assertThat(watched.changesIn(values(1, 2)).orElseThrow().changes())
        .containsExactly(List.of("0x02", "0x0000"));
  }

  @Test
  void anAddressesSubscribersTogetherCannotHoldMoreThanItsShare() {
    List<byte[]> many = Collections.nCopies(26, new byte[1]);
    assertThatThrownBy(() -> new WatchedValues(many, budget, "one")).hasMessage("No room");

    watched.release();
    watched.release();
    new WatchedValues(many, budget, "one").release();
    assertThat(budget.hasRoom("one", 14_000)).isTrue();
    assertThat(budget.hasRoom("one", 14_001)).isFalse();
  }

  @Test
  void aValueThatGrowsEndsNoSubscription() {
    watched.changesIn(values(1, 1));
    assertThat(watched.changesIn(values(1, 100_000))).isPresent();
  }

  private static JsonShapes.Changes values(int firstBytes, int secondBytes) {
    JsonShapes.Changes values = new JsonShapes.Changes("0x", new ArrayList<>());
    values.add(KEYS.getFirst(), new byte[firstBytes]);
    values.add(KEYS.getLast(), new byte[secondBytes]);
    return values;
  }
}
