package kestrel.engine.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import kestrel.engine.PeerStory;
import kestrel.engine.api.SignatureCheck;
import kestrel.engine.peers.PeerContext;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.wire.PeerId;
import org.junit.jupiter.api.Test;

class VerificationQueueTest {
  private int comparisons;

  /** As a stranger can make a vote: the bytes of a forged signature are free to choose. */
  private final class Colliding implements Encodable {
    private final int number;

    Colliding(int number) {
      this.number = number;
    }

    @Override
    public void write(ScaleWriter out) {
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
    PeerContext context =
        new PeerContext(
            new PeerStory().engine.consensus(),
            PeerStory.settings(8, List.of()),
            new SplittableRandom(1));
    VerificationQueue<Colliding> unchecked =
        new VerificationQueue<>(context, (peer, _) -> new SignatureCheck.OfVotes(peer, List.of()));
    List<Colliding> forgeries = IntStream.range(0, 6400).mapToObj(Colliding::new).toList();

    unchecked.offer(new PeerId(1), forgeries);
    unchecked.offer(new PeerId(2), forgeries);

    assertThat(context.takeEffects()).hasSize(100);
    assertThat(comparisons).isLessThan(20 * forgeries.size());
  }
}
