package kestrel.chain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.protocol.LocalFault;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.store.StateLoader;
import kestrel.store.api.FinalHeader;
import kestrel.trie.State;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HighestFinalizedTest {
  @TempDir Path data;

  @Test
  void aChainThatWentBackIsNoticedAtEveryStartUntilItHasRegainedTheBlock() {
    finalizeTwoBlocks();
    try (SmallChain older = new SmallChain(data.resolve("older"))) {
      HighestFinalized highest = new HighestFinalized(data, older.store);
      highest.follow();
      Header first = older.finalizeNext(1, null);
      assertThat(highest.isReachedBy(first)).isFalse();
      assertThat(new HighestFinalized(data, older.store).loss().orElseThrow())
          .contains("gone back", "#2", "#1");

      Header second = older.finalizeNext(2, null);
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
      highest.follow();
      for (long slot = 5; slot < 9; slot++) {
        Header block = other.finalizeNext(slot, null);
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

  @Test
  void aNoteWithAWrongChecksumIsNoLoss() throws IOException {
    finalizeTwoBlocks();
    Path note = data.resolve("highest-finalized");
    byte[] bytes = Files.readAllBytes(note);
    bytes[0] ^= 1;
    Files.write(note, bytes);

    try (SmallChain chain = new SmallChain(data.resolve("chain"))) {
      assertThat(new HighestFinalized(data, chain.store).loss()).isEmpty();
    }
  }

  @Test
  void aJoinPastTheBlockRegainsIt() {
    finalizeTwoBlocks();

    try (SmallChain joined = new SmallChain(data.resolve("joined"));
        StateLoader loader = joined.store.loader(false)) {
      Header later =
          new UnsealedHeader(Hash.ZERO, 9, State.EMPTY_ROOT, Hash.ZERO, 9, 0, null)
              .seal(SmallChain.MEMBER.sign(new byte[0]));
      joined.store.join(loader, List.of(new FinalHeader(later, null, SmallChain.FIRST_SET)));

      assertThat(new HighestFinalized(data, joined.store).isReachedBy(later)).isTrue();
    }
  }

  @Test
  void aWriteThatIsTornLeavesTheBlockBefore() throws IOException {
    finalizeTwoBlocks();
    Path note = data.resolve("highest-finalized");
    byte[] bytes = Files.readAllBytes(note);
    Arrays.fill(bytes, 0, 68, (byte) 0);
    Files.write(note, bytes);

    try (SmallChain empty = new SmallChain(data.resolve("empty"))) {
      assertThat(new HighestFinalized(data, empty.store).loss().orElseThrow())
          .contains("had finalized #1");
    }
  }

  @Test
  void aBlockThatCannotBeNotedIsShownToNobody() throws IOException {
    try (SmallChain chain = new SmallChain(data.resolve("chain"))) {
      new HighestFinalized(data, chain.store).follow();
      Files.delete(data.resolve("highest-finalized"));
      Files.createDirectory(data.resolve("highest-finalized"));

      assertThatThrownBy(() -> chain.finalizeNext(1, null)).isInstanceOf(LocalFault.class);
      assertThat(chain.store.finalized()).isEqualTo(SmallChain.GENESIS);
      assertThatThrownBy(() -> new HighestFinalized(data, chain.store))
          .hasMessageContaining("cannot read");
    }
  }

  private void finalizeTwoBlocks() {
    try (SmallChain chain = new SmallChain(data.resolve("chain"))) {
      new HighestFinalized(data, chain.store).follow();
      chain.finalizeNext(1, null);
      chain.finalizeNext(2, null);
    }
  }
}
