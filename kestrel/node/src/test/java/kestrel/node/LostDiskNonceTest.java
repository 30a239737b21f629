package kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.crypto.KnownBug;
import kestrel.execution.host.ProgramCache;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.Transactions;
import kestrel.sandbox.NonceProgram;
import kestrel.trie.KeyValue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** R1.1 and R5.3: what a node knows of its clients' payments once only its keeper has them. */
class LostDiskNonceTest {
  private static final byte[] SENDER = new byte[Key.BYTES];

  @Test
  @KnownBug("lost-disk-gives-out-nonce")
  void theNextNonceCountsWhatWasAcceptedBeforeTheDiskWasLost(@TempDir Path folder)
      throws IOException {
    List<KeyValue> state =
        List.of(
            new KeyValue(SENDER, new byte[Long.BYTES]),
            new KeyValue(ProgramCache.CODE, NonceProgram.program()));
    try (TestNetwork network = new TestNetwork(folder, 1, state)) {
      network.start(0);
      TestNode before = network.start();
      network.runUntil(() -> before.durable().number() == 2);
      before.rpc().call("author_submitExtrinsic", Hex.encode(payment(1).encode()));
      before.kill();

      TestNode after = network.start();
      // Gossip is slow, and brings only the front of the sender's queue.
      after.wires().lose(Transactions.class::isInstance);
      network.runUntil(() -> after.durable().number() >= 6);
      after.pool().offer(payment(0));

      assertThat(after.rpc().call("system_accountNextIndex", Hex.encode(SENDER)).asLong())
          .isEqualTo(2);
    }
  }

  private static Transaction payment(long nonce) {
    return Transaction.ofContent(NonceProgram.content(SENDER, nonce, 0));
  }
}
