package kestrel.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.store.api.StoreOptions;
import kestrel.trie.Changes;
import kestrel.trie.Model;
import kestrel.trie.State;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Blocks that are large enough to be shared among threads, on a state of accounts. */
class PaymentsTest {
  private static final int ACCOUNTS = 30_000;
  private static final int BLOCKS = 30;
  private static final int CHANGES = 600;

  private final Random random = new Random(1);
  @TempDir Path temp;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theyWriteUnderAThirdOfTheRowsThatTheyMakeAndAllIsThereAfterARestart(boolean direct)
      throws IOException {
    StoreOptions options =
        TestChain.SMALL.withCacheBytes(4 << 20).withFileBytes(100_000).withDirectReads(direct);
    try (TestChain chain = new TestChain(temp, 1, options)) {
      Changes funding = balances(IntStream.range(0, ACCOUNTS));
      Model model = chain.model(chain.genesis).apply(funding);
      Header tip = add(chain, chain.genesis, funding);
      long madeBefore = chain.store.stats().rowBytesWritten();
      long filedBefore = filedBytes(chain);
      for (int i = 0; i < BLOCKS; i++) {
        Changes changes = balances(random.ints(CHANGES, 0, ACCOUNTS + ACCOUNTS / 20));
        model = model.apply(changes);
        tip = add(chain, tip, changes);
      }
      long made = chain.store.stats().rowBytesWritten() - madeBefore;

      assertThat(filedBytes(chain) - filedBefore).isBetween(1L, made / 3);
      chain.reopen();
      model.assertMatches(chain.store.state(tip.hash()).scanned(), random);
      model.assertMatches(chain.store.state(tip.hash()), random);
      model.assertMatches(chain.store.state(tip.hash()).checked(), random);
      assertThat(chain.folder.resolve("FORMAT")).hasContent("kestrel store, format 4");
    }
  }

  private static long filedBytes(TestChain chain) throws IOException {
    try (Stream<Path> files = Files.list(chain.folder.resolve("rows"))) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }

  private Changes balances(IntStream accounts) {
    Changes.Builder changes = Changes.builder();
    accounts.forEach(account -> {
      Hash key = Hash.of(new ScaleWriter().u32(account).toBytes());
      changes.put(
          new ScaleWriter().ascii("account").hash(key).toBytes(),
          new ScaleWriter().u64(random.nextLong()).raw(new byte[72]).toBytes());
    });
    return changes.build();
  }

  private static Header add(TestChain chain, Header parent, Changes changes) {
    State state = chain.store.state(parent.hash()).apply(changes);
    assertThat(state.root())
        .isEqualTo(chain.store.state(parent.hash()).checked().apply(changes).root());
    Block block = chain.child(parent, state.root(), null);
    chain.store.blocks().put(block);
    chain.store.putState(block.header(), state);
    chain.finalize(block.header());
    return block.header();
  }
}
