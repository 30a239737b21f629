package kestrel.node;

import static kestrel.node.LostDiskNonceTest.NEXT_NONCE;
import static kestrel.node.LostDiskNonceTest.SENDER;
import static kestrel.node.LostDiskNonceTest.SUBMIT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import kestrel.accepted.SavedTransaction;
import kestrel.crypto.Hex;
import kestrel.files.MemoryDisk;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.CopyName;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * Whole nodes take payments that never run, while their power and links are cut and their threads
 * stick. In each round one also loses its data, or gets an old copy back. Whenever a node gives a
 * nonce it must hold all that it has accepted, and once all is healed it must give one.
 */
class KeepersUnderFaultsTest {
  private static final int ROUNDS = 8;
  private static final int STEPS = 60;

  /** Long enough for a lost copy to be made again, which the next loss may count on. */
  private static final int CALM_SLOTS = 40;

  private record Client(TestNode node, List<Transaction> accepted, List<MemoryDisk> backups) {}

  private long nonces;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void noNodeForgetsWhatItHasAccepted(long seed, @TempDir Path folder) throws IOException {
    Random random = new Random(seed);
    try (TestNetwork network = new TestNetwork(folder, 1, LostDiskNonceTest.STATE)) {
      network.start(0);
      List<Client> clients =
          Stream.generate(() -> network.start(Map.of()))
              .limit(4)
              .map(node -> new Client(node, new ArrayList<>(), new ArrayList<>()))
              .toList();
      network.runSlots(4);
      for (int round = 0; round < ROUNDS; round++) {
        int lossStep = random.nextInt(STEPS);
        for (int step = 0; step < STEPS; step++) {
          Client client = clients.get(random.nextInt(clients.size()));
          if (step == lossStep) {
            loseData(client, random);
          }
          act(client, random);
          for (int moments = random.nextInt(12); moments > 0; moments--) {
            network.step();
          }
          clients.forEach(KeepersUnderFaultsTest::ask);
        }
        clients.forEach(KeepersUnderFaultsTest::mend);
        network.runSlots(CALM_SLOTS);
        for (Client client : clients) {
          client.node.rpc().call(NEXT_NONCE, Hex.encode(SENDER));
          assertHoldsAll(client);
        }
      }
      assertThat(clients).allMatch(client -> !client.accepted.isEmpty());
    }
  }

  private void act(Client client, Random random) {
    TestNode node = client.node;
    int draw = random.nextInt(20);
    if (!node.isRunning() || draw < 4) {
      mend(client);
    } else if (draw == 4) {
      node.kill();
    } else if (draw == 5) {
      node.wires().pull();
    } else if (draw == 6) {
      node.stickSomeThreads(random);
    } else if (draw < 9) {
      client.backups.add(node.transactions.copy());
    } else {
      Transaction payment = LostDiskNonceTest.payment(++nonces);
      node.rpc()
          .begin(SUBMIT, Hex.encode(payment.encode()))
          .thenAccept(answer -> {
            if (answer.has("result")) {
              client.accepted.add(payment);
            }
          });
    }
  }

  private static void loseData(Client client, Random random) {
    if (client.node.isRunning()) {
      client.node.kill();
    }
    if (client.backups.isEmpty() || random.nextBoolean()) {
      client.node.loseData();
    } else {
      client.node.transactions = client.backups.get(random.nextInt(client.backups.size())).copy();
    }
  }

  private static void mend(Client client) {
    if (client.node.isRunning()) {
      client.node.heal();
    } else {
      client.node.start();
    }
  }

  private static void ask(Client client) {
    if (client.node.isRunning()
        && client.node.rpc().begin(NEXT_NONCE, Hex.encode(SENDER)).getNow(null)
            instanceof JsonNode answer
        && answer.has("result")) {
      assertHoldsAll(client);
    }
  }

  private static void assertHoldsAll(Client client) {
    assertThat(client.node.accepted().keptFor(CopyName.SELF))
        .extracting(SavedTransaction::transaction)
        .containsAll(client.accepted);
  }
}
