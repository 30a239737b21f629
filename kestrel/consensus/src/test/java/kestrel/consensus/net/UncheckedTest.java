package kestrel.consensus.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import kestrel.codec.Encodable;
import kestrel.codec.Writer;
import kestrel.consensus.PeerId;
import org.junit.jupiter.api.Test;

class UncheckedTest {
  private int comparisons;

  /** As a stranger can make a vote: the bytes of a forged signature are free to choose. */
  private final class Colliding implements Encodable {
    private final int number;

    Colliding(int number) {
      this.number = number;
    }

    @Override
    public void write(Writer out) {
      out.u32(number);
    }

    @Override
    public boolean equals(Object other) {
      comparisons++;
      return other instanceof Colliding item && item.number == number;
    }

    @Override
    public int hashCode() {
      return 0;
    }
  }

  @Test
  void forgeriesWithOneHashCodeAreNotEachComparedWithAllTheOthers() {
    Context context =
        new Context(
            new Bench().engine.consensus(), Bench.settings(8, List.of()), new SplittableRandom(1));
    Unchecked<Colliding> unchecked =
        new Unchecked<>(context, (peer, _) -> new Check.OfVotes(peer, List.of()));
    List<Colliding> forgeries = IntStream.range(0, 6400).mapToObj(Colliding::new).toList();

    unchecked.offer(new PeerId(1), forgeries);
    unchecked.offer(new PeerId(2), forgeries);

    assertThat(context.takeEffects()).hasSize(100);
    assertThat(comparisons).isLessThan(20 * forgeries.size());
  }
}
