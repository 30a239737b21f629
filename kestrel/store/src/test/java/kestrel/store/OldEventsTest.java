package kestrel.store;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.protocol.LocalFault;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.store.api.Damage;
import kestrel.store.api.FailedRead;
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
  private final List<LocalFault> faults = new ArrayList<>();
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
    assertThatThrownBy(() -> chain.store.events(made.get(300))).isInstanceOf(FailedRead.Gone.class);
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

    assertThatThrownBy(() -> chain.store.events(made.get(44))).isInstanceOf(FailedRead.Gone.class);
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

    assertThatThrownBy(() -> chain.store.events(made.get(90)))
        .isInstanceOf(FailedRead.Damaged.class);
    assertEvents(89);
    assertThatThrownBy(chain.store::verifyFiles)
        .isInstanceOf(Damage.class)
        .hasMessageContaining("2-90");
  }

  @Test
  void aFileThatCannotBeReadIsNotTakenForDamaged() throws IOException {
    growTo(400, 1);
    Path file = chain.folder.resolve("events/2-90");
    Path aside = Files.move(file, temp.resolve("aside"));
    Files.createSymbolicLink(file, file);

    assertThatThrownBy(() -> chain.store.events(made.get(90)))
        .isInstanceOf(FailedRead.TryAgain.class);
    assertThatThrownBy(chain.store::verifyFiles).hasMessageContaining("may be sound");
    Files.move(aside, file, StandardCopyOption.REPLACE_EXISTING);
    assertEvents(90);
  }

  @Test
  void aDamagedStateCostsOnlyTheEventsThatNeedItAndDoesNotStopThePruner() throws IOException {
    growTo(20, 1);
    EventStore events = copiesThatFail(10, Integer.MAX_VALUE, new Damage("a row is damaged"));

    assertThat(IntStream.rangeClosed(2, 20).boxed().toList()).allMatch(events::keep);
    assertThat(copies()).containsExactlyInAnyOrder("2-9", "10-10", "11-11", "12-20");
    assertThat(faults).hasSize(2).hasOnlyElementsOfType(Damage.class);
    assertThatThrownBy(events::verify).isInstanceOf(Damage.class).hasMessageContaining("10-10");
  }

  @Test
  void aStateThatCannotBeReadMustStayUntilItCan() throws IOException {
    growTo(20, 1);
    EventStore events = copiesThatFail(2, 3, new LocalFault("Input/output error"));

    assertThat(IntStream.range(0, 4).mapToObj(_ -> events.keep(2)))
        .containsExactly(false, false, false, true);
    assertThat(copies()).containsExactly("2-20");
    assertThat(faults).hasSize(3);
  }

  @Test
  void bytesThatAreWrongOnlyOnceCostNothing() throws IOException {
    growTo(20, 1);

    assertThat(copiesThatFail(2, 1, new Damage("a bit has flipped")).keep(2)).isTrue();
    assertThat(copies()).containsExactly("2-20");
  }

  @Test
  void aLargeProgramIsNotStoredAgainForEachBlock() throws IOException {
    byte[] program = new byte[3 << 20];
    new Random(1).nextBytes(program);
    growTo(20, 1);
    Changes large = Changes.setting(List.of(new KeyValue(":code".getBytes(US_ASCII), program)));
    Path folder = Files.createDirectory(temp.resolve("copies"));

    new EventStore(folder, chain.store.blocks(), block -> chain.store.state(block).apply(large))
        .keep(2);

    assertThat(copies()).containsExactly("2-20");
  }

  private EventStore copiesThatFail(int number, int times, LocalFault fault) throws IOException {
    AtomicInteger left = new AtomicInteger(times);
    EventStore events =
        new EventStore(
            Files.createDirectory(temp.resolve("copies")),
            chain.store.blocks(),
            block -> {
              if (block.equals(made.get(number).hash()) && left.getAndDecrement() > 0) {
                throw fault;
              }
              return chain.store.state(block);
            });
    events.tellFaultsTo(faults::add);
    return events;
  }

  private String[] copies() {
    return requireNonNull(temp.resolve("copies").toFile().list());
  }

  private void assertEvents(int number) {
    StoredEvents events = assertDoesNotThrow(() -> chain.store.events(made.get(number)));
    assertThat(events.pages()).containsExactlyElementsOf(pagesOf(number));
    assertThat(assertDoesNotThrow(events.program()::get)).isEqualTo(programAfter(number - 1));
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
