package kestrel.statesync;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import kestrel.crypto.Hash;
import kestrel.crypto.SigningKey;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.block.ValidatorSet;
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

/** An archive has joined at block 30, and each block has one transaction. */
class BackfillTest {
  private static final SigningKey AUTHOR = SigningKey.fromSeed(new byte[32]);
  private static final Header GENESIS =
      Header.genesis(
          ChainParams.preset(0, 6000), new ValidatorSet(List.of(AUTHOR.key())), State.EMPTY_ROOT);

  private final List<Block> chain = new ArrayList<>();
  private final List<String> blames = new ArrayList<>();
  @TempDir Path folder;

  @BeforeEach
  void join() {
    Hash parent = GENESIS.hash();
    for (int number = 1; number <= 30; number++) {
      Body body = new Body(List.of(Transaction.ofContent(new byte[number])));
      Header header =
          new UnsealedHeader(parent, number, State.EMPTY_ROOT, body.root(), number, 0, null)
              .seal(AUTHOR.sign(new byte[0]));
      chain.add(new Block(header, body));
      parent = header.hash();
    }
    try (Store store = open();
        StateLoader loader = store.loader(false)) {
      store.join(
          loader, List.of(new FinalHeader(chain.getLast().header(), null, store.blocks().setId())));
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

  private SyncPeers peer(UnaryOperator<Blocks.Item> change) {
    return withId -> {
      GetBlocks asked = (GetBlocks) withId.apply(1);
      List<Blocks.Item> items =
          chain.reversed().stream()
              .dropWhile(block ->
                  !asked.equals(
                      new GetBlocks(1, new GetBlocks.DownFrom(block.hash()), asked.count(), true)))
              .limit(7)
              .map(block -> change.apply(new Blocks.Item(block.header(), block.body(), null)))
              .toList();
      return new SyncPeers.Reply(new Blocks(1, items), blames::add);
    };
  }

  private Store open() {
    return Store.open(
        folder, StoreOptions.defaults().withHistoryBlocks(StoreOptions.ARCHIVE), _ -> GENESIS);
  }
}
