package kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import kestrel.protocol.block.Header;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** F10 can drop the pool's head from the store before the pool has heard of another. */
class ForgottenHeadTest {
  @Test
  void thePoolStepsBackToABlockThatHasAState(@TempDir Path folder) throws IOException {
    try (TestNetwork network = new TestNetwork(folder, 2, LostDiskNonceTest.STATE)) {
      TestNode node = network.start(0);
      TestNode other = network.start(1);
      network.runUntil(() -> node.durable().number() >= 2);
      other.kill();
      network.runUntil(() -> node.pool().head().number() > node.durable().number());
      Header head = node.pool().head();

      node.chain().store().forget(List.of(head.id()));

      assertThat(node.pool().offer(LostDiskNonceTest.payment(0)).isTaken()).isTrue();
      assertThat(node.pool().head().hash()).isEqualTo(head.parentHash());
    }
  }
}
