package kestrel.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.Signature;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Justification;
import kestrel.store.api.StoreOptions;
import kestrel.store.disk.DatabaseKeys;
import kestrel.trie.Changes;
import kestrel.trie.Model;
import kestrel.trie.State;
import kestrel.trie.StateUpdate;
import org.jspecify.annotations.Nullable;

/** A store that grows blocks of random changes, with a model of each block's state. */
public final class TestChain implements AutoCloseable {
  static final ChainParams PARAMS = ChainParams.preset(0, 6000);
  public static final StoreOptions SMALL =
      StoreOptions.defaults().withCacheBytes(64 << 10).withThreads(3);

  final Random random;
  final Path folder;
  final Path genesisFile;
  final Header genesis;
  Store store;
  boolean mostlyOverwrites;

  /** In how many parts each block's changes come. */
  int parts = 1;

  private final StoreOptions options;
  private final Map<Hash, Model> models = new HashMap<>();
  private long nextSlot = 1;

  TestChain(Path parent, long seed, StoreOptions options) {
    this.random = new Random(seed);
    this.folder = parent.resolve("store");
    this.genesisFile = parent.resolve("genesis");
    this.options = options;
    Model first = Model.empty().apply(Model.empty().randomChanges(new Random(4), 150));
    genesis = GenesisFile.write(genesisFile, PARAMS, set(0), first.pairs());
    models.put(genesis.hash(), first);
    store = Store.open(folder, genesisFile, options);
  }

  static ValidatorSet set(int which) {
    return new ValidatorSet(List.of(Key.fromBytes(Hash.of(new byte[which]).toBytes())));
  }

  static Justification justification(Header target) {
    return new Justification(1, target.id(), List.of(), List.of());
  }

  Model model(Header block) {
    return requireNonNull(models.get(block.hash()));
  }

  /** A child that the store has not been told of. */
  Block child(Header parent, Hash root, @Nullable ValidatorSet announcement) {
    Body body = new Body(List.of(Transaction.ofContent(DatabaseKeys.number(nextSlot))));
    UnsealedHeader header =
        new UnsealedHeader(
            parent.hash(), parent.number() + 1, root, body.root(), nextSlot++, 0, announcement);
    return new Block(header.seal(Signature.fromBytes(new byte[Signature.BYTES])), body);
  }

  Header grow(Header parent) {
    return grow(parent, null);
  }

  Header grow(Header parent, @Nullable ValidatorSet announcement) {
    StateUpdate update = store.state(parent.hash()).beginUpdate();
    Model model = model(parent);
    for (int part = 1; part < parts; part++) {
      Changes changes = changesTo(model);
      update.add(builderOf(changes));
      model = model.apply(changes);
    }
    Changes changes = changesTo(model);
    State state =
        parts == 1 ? store.state(parent.hash()).apply(changes) : update.finish(builderOf(changes));
    Block block = child(parent, state.root(), announcement);
    store.blocks().put(block);
    assertThat(store.putState(block.header(), state)).isTrue();
    expect(block.header(), model.apply(changes));
    return block.header();
  }

  private Changes changesTo(Model model) {
    int count = random.nextInt(20) == 0 ? 150 : random.nextInt(12);
    return mostlyOverwrites
        ? model.mostlyOverwrites(random, count)
        : model.randomChanges(random, count);
  }

  private static Changes.Builder builderOf(Changes changes) {
    Changes.Builder builder = Changes.builder();
    changes.list().forEach(builder::add);
    return builder;
  }

  Header growBy(Header parent, int blocks) {
    Header tip = parent;
    for (int i = 0; i < blocks; i++) {
      tip = grow(tip);
    }
    return tip;
  }

  void expect(Header block, Model model) {
    models.put(block.hash(), model);
  }

  void finalize(Header block) {
    store.finalize(block.hash(), justification(block));
  }

  void assertState(Header block) {
    model(block).assertMatches(store.state(block.hash()), random);
  }

  void reopen() {
    store.close();
    store = Store.open(folder, genesisFile, options);
  }

  @Override
  public void close() {
    store.close();
  }
}
