package kestrel.statesync;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.SigningKey;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.Position;
import kestrel.protocol.wire.Blocks;
import kestrel.protocol.wire.GetBlocks;
import kestrel.store.StateLoader;
import kestrel.store.Store;
import kestrel.store.api.FinalHeader;
import kestrel.store.api.StoreOptions;
import kestrel.store.api.TransactionSearch;
import kestrel.trie.State;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * An archive has joined at block 30, and each block has one transaction. Block 10 changes the set.
 */
class BackfillTest {
  private static final SigningKey AUTHOR = SigningKey.fromSeed(new byte[32]);
  private static final SigningKey SUCCESSOR = SigningKey.fromSeed(Hash.of(new byte[0]).toBytes());
  private static final ValidatorSet SECOND = new ValidatorSet(List.of(SUCCESSOR.key()));
  private static final Header GENESIS =
      Header.genesis(
          ChainParams.preset(0, 6000), new ValidatorSet(List.of(AUTHOR.key())), State.EMPTY_ROOT);
  private static final long FIRST_SET = Position.first(GENESIS.hash()).setId();

  private final List<Block> chain = new ArrayList<>();
  private final List<String> blames = new ArrayList<>();
  @TempDir Path folder;

  @BeforeEach
  void join() {
    joinAt(30);
  }

  private void joinAt(int last) {
    Hash parent = chain.isEmpty() ? GENESIS.hash() : chain.getLast().hash();
    for (int number = chain.size() + 1; number <= last; number++) {
      Body body = new Body(List.of(Transaction.ofContent(new byte[number])));
      Header header =
          new UnsealedHeader(
                  parent,
                  number,
                  State.EMPTY_ROOT,
                  body.root(),
                  number,
                  0,
                  number == 10 ? SECOND : null)
              .seal(AUTHOR.sign(new byte[0]));
      chain.add(new Block(header, body));
      parent = header.hash();
    }
    try (Store store = open();
        StateLoader loader = store.loader(false)) {
      store.join(
          loader,
          List.of(
              new FinalHeader(
                  chain.getLast().header(),
                  justification(chain.getLast().header()),
                  FIRST_SET + 1)));
    }
  }

  @Test
  void itGoesOnAfterARestartAndThenFindsTheOldestTransaction() throws InterruptedException {
    try (Store store = open()) {
      SyncPeers pruned =
          peer(item ->
              item.header().number() < 20 ? new Blocks.Item(item.header(), null, null) : item);
      assertThat(new Backfill(store).fetch(pruned)).isFalse();
    }
    try (Store store = open()) {
      assertThat(store.blocks().oldest()).isEqualTo(20);
      assertThat(new Backfill(store).fetch(peer(item -> item))).isTrue();
      store.awaitIdle();
      assertThat(chain).allMatch(block -> block.equals(store.blocks().block(block.hash())));
      assertThat(store.findTransaction(Transaction.ofContent(new byte[1]).hash()))
          .isEqualTo(new TransactionSearch(1, 30, new TransactionSearch.Place(1, 0)));
      assertThat(store.blocks().unexecuted()).isPresent();
    }
    assertThat(blames).isEmpty();
  }

  @Test
  void anotherBodyOrAnotherBlockIsNotTaken() throws InterruptedException {
    Block other = chain.getFirst();
    try (Store store = open()) {
      assertThat(
              new Backfill(store)
                  .fetch(peer(item -> new Blocks.Item(item.header(), other.body(), null))))
          .isFalse();
      assertThat(
              new Backfill(store)
                  .fetch(peer(_ -> new Blocks.Item(other.header(), other.body(), null))))
          .isFalse();
      assertThat(store.blocks().oldest()).isEqualTo(31);
    }
    assertThat(blames).isNotEmpty();
  }

  @Test
  void itEndsOnlyWithEachChangeBlocksJustificationAndOneInEachSpan() throws InterruptedException {
    joinAt(300);
    Header change = chain.get(9).header();
    Justification forged = StateSyncTest.justified(change, SUCCESSOR, FIRST_SET).justification();
    try (Store store = open()) {
      Backfill backfill = new Backfill(store);
      assertThat(backfill.fetch(peer(item -> new Blocks.Item(item.header(), item.body(), null))))
          .isFalse();
      assertThat(store.blocks().nextToFill()).isNull();
      assertThat(backfill.fetch(peer(item -> new Blocks.Item(item.header(), null, forged))))
          .isFalse();
    }
    try (Store store = open()) {
      assertThat(new Backfill(store).fetch(peer(item -> item))).isTrue();

      assertThat(chain)
          .filteredOn(block ->
              justification(block.header()).equals(store.blocks().justification(block.hash())))
          .extracting(block -> block.header().number())
          .containsExactly(10L, 30L, 128L, 300L);
      assertThat(store.blocks().endOfSet(FIRST_SET)).isEqualTo(change);
      assertThat(store.blocks().setAfterFinalized(20)).isEqualTo(SECOND);
    }
  }

  private static Justification justification(Header header) {
    return (header.number() <= 10
            ? StateSyncTest.justified(header, AUTHOR, FIRST_SET)
            : StateSyncTest.justified(header, SUCCESSOR, FIRST_SET + 1))
        .justification();
  }

  private SyncPeers peer(UnaryOperator<Blocks.Item> change) {
    return withId -> {
      GetBlocks asked = (GetBlocks) withId.apply(1);
      Stream<Block> blocks =
          switch (asked.start()) {
            case GetBlocks.UpFrom(long number) -> chain.stream().skip(number - 1);
            case GetBlocks.DownFrom(Hash top) ->
                chain.reversed().stream().dropWhile(block -> !block.hash().equals(top)).limit(7);
          };
      List<Blocks.Item> items =
          blocks
              .limit(asked.count())
              .map(block ->
                  new Blocks.Item(
                      block.header(),
                      asked.bodies() ? block.body() : null,
                      justification(block.header())))
              .map(change)
              .toList();
      return new SyncPeers.Reply(new Blocks(1, items), blames::add);
    };
  }

  private Store open() {
    return Store.open(
        folder, StoreOptions.defaults().withHistoryBlocks(StoreOptions.ARCHIVE), _ -> GENESIS);
  }
}
