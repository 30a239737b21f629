package kestrel.chain;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import kestrel.protocol.block.Header;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HighestFinalizedTest {
  @TempDir Path data;

  @Test
  void aChainThatWentBackIsNoticedAtEveryStartUntilItHasRegainedTheBlock() {
    finalizeTwoBlocks();
    try (SmallChain older = new SmallChain(data.resolve("older"))) {
      HighestFinalized highest = new HighestFinalized(data, older.store);
      Header first = older.finalizeNext(1, null);
      highest.update();
      assertThat(highest.isReachedBy(first)).isFalse();
      assertThat(new HighestFinalized(data, older.store).loss().orElseThrow())
          .contains("gone back", "#2", "#1");

      Header second = older.finalizeNext(2, null);
      highest.update();
      assertThat(highest.loss()).isEmpty();
      assertThat(highest.isReachedBy(first)).isFalse();
      assertThat(highest.isReachedBy(second)).isTrue();
    }
  }

  @Test
  void aLongerChainWithoutTheBlockNeverCounts() {
    finalizeTwoBlocks();
    try (SmallChain other = new SmallChain(data.resolve("other"))) {
      HighestFinalized highest = new HighestFinalized(data, other.store);
      for (long slot = 5; slot < 9; slot++) {
        Header block = other.finalizeNext(slot, null);
        highest.update();
        assertThat(highest.isReachedBy(block)).isFalse();
      }
      assertThat(highest.loss().orElseThrow()).contains("another block than #2");
    }
  }

  @Test
  void aTornNoteIsNoLoss() throws IOException {
    finalizeTwoBlocks();
    Path note = data.resolve("highest-finalized");
    Files.write(note, Arrays.copyOf(Files.readAllBytes(note), 40));
    try (SmallChain chain = new SmallChain(data.resolve("chain"))) {
      assertThat(new HighestFinalized(data, chain.store).loss()).isEmpty();
    }
  }

  private void finalizeTwoBlocks() {
    try (SmallChain chain = new SmallChain(data.resolve("chain"))) {
      chain.finalizeNext(1, null);
      chain.finalizeNext(2, null);
      new HighestFinalized(data, chain.store).update();
    }
  }
}
