package kestrel.store;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.protocol.LocalFault;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.store.api.EventsUnreadable;
import kestrel.store.api.StoreOptions;
import kestrel.store.api.StoredEvents;
import kestrel.store.disk.StoreFolder;
import kestrel.store.events.EventStore;
import kestrel.trie.Changes;
import kestrel.trie.KeyValue;
import kestrel.trie.State;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Events outlive their states (R6.1). Every ninetieth block changes the program. */
class OldEventsTest {
  private static final StoreOptions OPTIONS = TestChain.SMALL.withKeptBodies(500).unsynced();
  private static final String SYSTEM = "0x26aa394eea5630e07c48ae0c9558cef7";

  @TempDir Path temp;
  private final List<Header> made = new ArrayList<>();
  private TestChain chain;

  @BeforeEach
  void open() {
    chain = new TestChain(temp, 1, OPTIONS);
    made.add(chain.genesis);
  }

  @AfterEach
  void close() {
    chain.close();
  }

  @Test
  void eachBlockKeepsItsPagesAndItsProgramForAsLongAsItsBody() {
    growTo(400, 1);
    chain.reopen();
    growTo(900, 1);

    assertThat(chain.store.oldestStateNumber()).isEqualTo(644);
    assertThat(chain.store.blocks().oldest()).isEqualTo(384);
    IntStream.rangeClosed(384, 900).forEach(this::assertEvents);
    assertThat(chain.store.events(made.get(300))).isNull();
    assertThat(chain.folder.resolve("events/2-90")).doesNotExist();
  }

  @Test
  void aLeapOfFinalityLosesNone() {
    growTo(450, 450);

    IntStream.rangeClosed(2, 450).forEach(this::assertEvents);
  }

  @Test
  void aFolderOfAnEarlierReleaseKeepsThemFromItsOldestStateOn() {
    growTo(300, 1);
    chain.close();
    StoreFolder.deleteTree(chain.folder.resolve("events"));
    chain.store = Store.open(chain.folder, chain.genesisFile, OPTIONS);
    growTo(500, 1);

    assertThat(chain.store.events(made.get(44))).isNull();
    IntStream.rangeClosed(45, 500).forEach(this::assertEvents);
  }

  @Test
  void anArchiveWritesNoFile() {
    chain.close();
    chain = new TestChain(temp, 1, OPTIONS.withHistoryBlocks(StoreOptions.ARCHIVE));
    growTo(300, 1);

    IntStream.rangeClosed(2, 300).forEach(this::assertEvents);
    assertThat(chain.folder.resolve("events")).isEmptyDirectory();
  }

  @Test
  void damageCostsOnlyTheBlockThatItIsIn() throws IOException {
    growTo(400, 1);
    Path file = chain.folder.resolve("events/2-90");
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length - 1] ^= 1;
    Files.write(file, bytes);

    assertThatThrownBy(() -> chain.store.events(made.get(90))).isInstanceOf(EventsUnreadable.class);
    assertEvents(89);
    assertThatThrownBy(chain.store::verifyFiles)
        .isInstanceOf(LocalFault.class)
        .hasMessageContaining("2-90");
  }

  @Test
  void aDamagedStateCostsOnlyTheEventsThatNeedItAndDoesNotStopThePruner() throws IOException {
    growTo(20, 1);
    Path folder = Files.createDirectory(temp.resolve("copies"));
    EventStore events =
        new EventStore(
            folder,
            chain.store.blocks(),
            block -> {
              if (block.equals(made.get(10).hash())) {
                throw new LocalFault("a row is damaged");
              }
              return chain.store.state(block);
            });

    IntStream.rangeClosed(2, 20).forEach(events::keep);
    assertThat(folder.toFile().list()).containsExactlyInAnyOrder("2-9", "12-20");
  }

  private void assertEvents(int number) {
    StoredEvents events = requireNonNull(chain.store.events(made.get(number)), "block " + number);
    assertThat(events.pages()).containsExactlyElementsOf(pagesOf(number));
    assertThat(events.program().get()).isEqualTo(programAfter(number - 1));
    assertThat(events.programHash()).isEqualTo(Hash.of(programAfter(number - 1)));
  }

  private static byte[] programAfter(int number) {
    return ("program " + number / 90).repeat(10).getBytes(US_ASCII);
  }

  private static List<byte[]> pagesOf(int number) {
    Random random = new Random(number);
    List<byte[]> pages = new ArrayList<>();
    while (pages.size() <= number % 3) {
      pages.add(new byte[random.nextInt(3000)]);
      random.nextBytes(pages.getLast());
    }
    return pages;
  }

  /** Pages that a block does not need stay in the state, and must not be taken for its own. */
  private static Changes changesOf(int number) {
    List<byte[]> pages = pagesOf(number);
    List<KeyValue> pairs = new ArrayList<>();
    pairs.add(new KeyValue(":code".getBytes(US_ASCII), programAfter(number)));
    pairs.add(new KeyValue(Hex.decode(SYSTEM + "80d41e5e16056765bc8461851072c9d7"), pages.get(0)));
    pairs.add(
        new KeyValue(
            Hex.decode(SYSTEM + "aaa7fcb6c02c3d37ee5ab9865a10f118"),
            new ScaleWriter().u32(pages.size() - 1).toBytes()));
    for (int page = 1; page < pages.size(); page++) {
      byte[] prefix = Hex.decode(SYSTEM + "c874b96bc7ecce46de790548f9f07438");
      pairs.add(new KeyValue(new ScaleWriter().raw(prefix).u32(page).toBytes(), pages.get(page)));
    }
    return Changes.setting(pairs);
  }

  private void growTo(int last, int finalizedEvery) {
    for (int number = made.size(); number <= last; number++) {
      State state = chain.store.state(made.getLast().hash()).apply(changesOf(number));
      Block block = chain.child(made.getLast(), state.root(), null);
      chain.store.blocks().put(block);
      chain.store.putState(block.header(), state);
      made.add(block.header());
      if (number % finalizedEvery == 0) {
        chain.finalize(block.header());
      }
    }
    chain.store.awaitIdle();
  }
}
