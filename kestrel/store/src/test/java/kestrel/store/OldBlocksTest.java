package kestrel.store;

import static java.util.Objects.requireNonNull;
import static kestrel.store.disk.RocksDatabase.Table.RECORDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.stake.StakeRules;
import kestrel.protocol.vote.Position;
import kestrel.store.api.StoreOptions;
import kestrel.store.api.TransactionSearch;
import kestrel.store.api.TransactionSearch.Place;
import kestrel.store.blocks.BlockStore;
import kestrel.store.disk.DatabaseKeys;
import kestrel.store.disk.RocksDatabase;
import kestrel.trie.Changes;
import kestrel.trie.KeyValue;
import kestrel.trie.State;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What is kept of the finalized chain (F11, N11). Every hundredth block changes the set. */
class OldBlocksTest {
  private static final StoreOptions OPTIONS = TestChain.SMALL.withKeptBodies(300).unsynced();

  @TempDir Path temp;
  private final List<Block> made = new ArrayList<>();
  private TestChain chain;

  @BeforeEach
  void open() {
    chain = new TestChain(temp, 1, OPTIONS);
  }

  @AfterEach
  void close() {
    chain.close();
  }

  @Test
  void wholeSpansGoButChangeBlocksStayWhereThereIsNoLock() {
    growTo(700, Changes.builder().build());
    chain.reopen();

    BlockStore blocks = chain.store.blocks();
    assertThat(blocks.oldest()).isEqualTo(384);
    for (Block block : made) {
      long number = block.header().number();
      boolean isProven = number >= 384 || number % 100 == 0;
      assertThat(blocks.block(block.hash())).isEqualTo(number >= 384 ? block : null);
      assertThat(blocks.header(block.hash())).isEqualTo(isProven ? block.header() : null);
      assertThat(blocks.finalizedHash(number)).isEqualTo(isProven ? block.hash() : null);
    }
    assertThat(blocks.justification(hash(130))).isNull();
    assertThat(blocks.justification(hash(100))).isNotNull();
    assertThat(blocks.justification(hash(390))).isNotNull();
    assertThat(blocks.block(chain.genesis.hash())).isNotNull();
  }

  @ParameterizedTest
  @CsvSource({"2000, 0", "550, 128"})
  void olderBlocksStayWhileThereIsRoomForThem(long roomKib, long oldest) {
    chain.close();
    chain = new TestChain(temp, 1, OPTIONS.withHistoryBytes(roomKib << 10));

    growTo(700, Changes.builder().build());

    assertThat(chain.store.blocks().oldest()).isEqualTo(oldest);
  }

  @Test
  void aDroppedBlockGoesUnlessItIsFinalized() {
    growTo(10, Changes.builder().build());
    Header last = chain.store.finalized();
    Block dropped = chain.child(last, last.stateRoot(), null);
    chain.store.blocks().put(dropped);

    chain.store.blocks().remove(List.of(last.id(), dropped.header().id()));
    chain.reopen();

    assertThat(chain.store.blocks().unfinalized()).isEmpty();
    assertThat(chain.store.blocks().header(dropped.hash())).isNull();
    assertThat(chain.store.blocks().block(last.hash())).isNotNull();
  }

  @Test
  void aChangeBlockGoesOnceTheLockOfItsSetHasEnded() {
    growTo(700, lockOf(450));

    long firstSet = Position.first(chain.genesis.hash()).setId();
    BlockStore blocks = chain.store.blocks();
    assertThat(blocks.endOfSet(firstSet)).isNull();
    assertThat(blocks.justification(hash(100))).isNull();
    assertThat(blocks.endOfSet(firstSet + 1)).isEqualTo(made.get(199).header());
    assertThat(blocks.justification(hash(200))).isNotNull();
  }

  @Test
  void howeverShortTheLockTheAuthorsOfKeptBlocksAreKnown() {
    growTo(700, lockOf(0));
    chain.reopen();

    assertThat(chain.store.blocks().header(hash(200))).isNull();
    assertThat(chain.store.authorsAfter(hash(384))).isEqualTo(TestChain.set(3));
  }

  @Test
  void anArchiveForgetsNoBlock() {
    chain.close();
    chain = new TestChain(temp, 1, OPTIONS.withHistoryBlocks(StoreOptions.ARCHIVE));
    growTo(700, lockOf(0));

    assertThat(made).allMatch(block -> block.equals(chain.store.blocks().block(block.hash())));
  }

  @Test
  void aTransactionIsFoundForAsLongAsItsBlockIsKept() {
    growTo(1100, Changes.builder().build());
    assertThat(find(1000)).isEqualTo(new TransactionSearch(768, 1100, new Place(1000, 0)));
    assertThat(find(1100).place()).isEqualTo(new Place(1100, 0));
    assertThat(find(768).place()).isEqualTo(new Place(768, 0));
    assertThat(find(767).place()).isNull();
    assertThat(chain.store.willIndexBelow(800)).isFalse();

    chain.reopen();
    growTo(1400, Changes.builder().build());
    assertThat(find(1000)).isEqualTo(new TransactionSearch(1024, 1400, null));
    assertThat(find(1024).place()).isEqualTo(new Place(1024, 0));
  }

  /** With the first room a span ends at each step, and with the second none does. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1L << 40})
  void everyKeptBlockIsSearchedAcrossSpansAndRestarts(long room) {
    chain.close();
    chain = new TestChain(temp, 1, OPTIONS.withKeptBodies(2200).withHistoryBytes(room));
    for (int last = 900; last <= 4500; last += 900) {
      growTo(last, Changes.builder().build());
      chain.reopen();
    }

    long oldest = Math.max(1, chain.store.blocks().oldest());
    assertThat(oldest).isEqualTo(room == 0 ? 2176 : 1);
    for (int number = 1; number <= 4500; number++) {
      Place place = number >= oldest ? new Place(number, 0) : null;
      assertThat(find(number)).isEqualTo(new TransactionSearch(oldest, 4500, place));
    }
    assertThat(chain.store.findRecentTransaction(transactionOf(2300)).place()).isNotNull();
    assertThat(chain.store.findRecentTransaction(transactionOf(2299)))
        .isEqualTo(new TransactionSearch(2300, 4500, null));
  }

  @Test
  void anIndexThatListsNoSpansHasOneForEachStepAndGrowsFromThere() {
    chain.close();
    chain = new TestChain(temp, 1, OPTIONS.withKeptBodies(2200));
    growTo(3500, Changes.builder().build());
    chain.close();
    try (RocksDatabase database = new RocksDatabase(chain.folder.resolve("chain"), OPTIONS)) {
      database.writeDurably(
          batch -> batch.deleteRange(RECORDS, DatabaseKeys.of('T'), DatabaseKeys.after('T')));
    }

    chain = new TestChain(temp, 1, OPTIONS.withKeptBodies(2200).withHistoryBytes(1L << 40));
    growTo(4200, Changes.builder().build());
    chain.reopen();

    for (int number = 1280; number <= 4200; number++) {
      assertThat(find(number)).isEqualTo(new TransactionSearch(1280, 4200, new Place(number, 0)));
    }
  }

  /** Release 0.2.0 filed each block under its own step, and deleted the steps below its first. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anIndexThatRelease020HasWrittenToIsMadeAgain(boolean hasDeleted) {
    chain.close();
    chain = new TestChain(temp, 1, OPTIONS.withHistoryBytes(1L << 40));
    growTo(1500, Changes.builder().build());
    chain.close();
    try (RocksDatabase database = new RocksDatabase(chain.folder.resolve("chain"), OPTIONS)) {
      database.writeDurably(batch -> {
        batch.delete(RECORDS, DatabaseKeys.of('T', 't'));
        batch.put(RECORDS, DatabaseKeys.of('S', 't'), DatabaseKeys.pack(new long[] {0}));
        for (KeyValue entry : database.scan(DatabaseKeys.of('t'), DatabaseKeys.after('t'))) {
          if (hasDeleted || new ScaleReader(entry.value()).u32() > 1400) {
            batch.delete(RECORDS, entry.key());
            if (!hasDeleted) {
              entry.key()[Long.BYTES] = 1;
              batch.put(RECORDS, entry.key(), entry.value());
            }
          }
        }
        batch.putNumber('I', hasDeleted ? 1200 : 1);
      });
    }

    chain = new TestChain(temp, 1, OPTIONS.withHistoryBytes(1L << 40));
    chain.store.awaitIdle();
    chain.reopen();

    for (int number = 1; number <= 1500; number++) {
      assertThat(find(number)).isEqualTo(new TransactionSearch(1, 1500, new Place(number, 0)));
    }
  }

  @Test
  void aSoundIndexOfFormat7AnswersAtOnce() {
    chain.close();
    chain = new TestChain(temp, 1, OPTIONS.withKeptBodies(2200));
    growTo(3500, Changes.builder().build());
    chain.close();
    try (RocksDatabase database = new RocksDatabase(chain.folder.resolve("chain"), OPTIONS)) {
      database.writeDurably(batch -> {
        byte[] spans = requireNonNull(database.get(RECORDS, DatabaseKeys.of('T', 't')));
        batch.delete(RECORDS, DatabaseKeys.of('T', 't'));
        batch.put(RECORDS, DatabaseKeys.of('S', 't'), spans);
      });
    }

    chain = new TestChain(temp, 1, OPTIONS.withKeptBodies(2200));

    assertThat(find(1300)).isEqualTo(new TransactionSearch(1280, 3500, new Place(1300, 0)));
  }

  @Test
  void anArchiveFindsATransactionHoweverOld() {
    chain.close();
    chain = new TestChain(temp, 1, OPTIONS.withHistoryBlocks(StoreOptions.ARCHIVE));
    growTo(1100, Changes.builder().build());
    chain.reopen();

    assertThat(find(1)).isEqualTo(new TransactionSearch(1, 1100, new Place(1, 0)));
    assertThat(chain.store.findTransaction(Hash.ZERO))
        .isEqualTo(new TransactionSearch(1, 1100, null));
    assertThat(chain.store.willIndexBelow(1)).isFalse();
    assertThat(chain.store.willIndexBelow(800)).isTrue();
  }

  private TransactionSearch find(int number) {
    return chain.store.findTransaction(transactionOf(number));
  }

  private Hash transactionOf(int number) {
    return made.get(number - 1).body().transactions().getFirst().hash();
  }

  private Hash hash(int number) {
    return made.get(number - 1).hash();
  }

  private static Changes lockOf(long slots) {
    Changes.Builder changes = Changes.builder();
    changes.put(StakeRules.KEY, new StakeRules(0, slots).encode());
    return changes.build();
  }

  /** Finalizes every tenth block. */
  private void growTo(int last, Changes changes) {
    Header tip = chain.store.finalized();
    for (int number = made.size() + 1; number <= last; number++) {
      State state = chain.store.state(tip.hash()).apply(changes);
      ValidatorSet set = number % 100 == 0 ? TestChain.set(number / 100) : null;
      Block block = chain.child(tip, state.root(), set);
      tip = block.header();
      chain.store.blocks().put(block);
      chain.store.putState(tip, state);
      made.add(block);
      if (number % 10 == 0) {
        chain.finalize(tip);
      }
    }
    chain.store.awaitIdle();
  }
}
