package kestrel.execution.speculation;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import kestrel.crypto.Hash;
import kestrel.execution.host.KnownKey;
import kestrel.execution.host.StorageKey;
import kestrel.trie.Changes;
import kestrel.trie.PathShape;
import kestrel.trie.Reading;
import kestrel.trie.State;
import kestrel.trie.StateUpdate;
import kestrel.trie.Subtree;
import kestrel.trie.TrieLookup;
import org.jspecify.annotations.Nullable;

/**
 * One state, remembering what was read from it, so that the thread that executes a block need not
 * walk the trie again behind those that ran ahead. A state never changes, so it cannot go stale.
 */
final class ReadCache implements State {
  private static final int KEYS_PER_TRANSACTION = 3;
  private static final int LEAST_ROOM = 16_384;
  private static final int MAX_VALUE_BYTES = 512;

  /** A walk that has stopped short of the disk. */
  record Unfinished(StorageKey key, boolean wantsValue, TrieLookup lookup) {}

  private final State state;
  private final Hash root;
  private final int maxKeys;
  private final Map<StorageKey, KnownKey> keys;

  /**
   * What the latest speculation left at each key that its admit wrote, as at its sender's account.
   * The next speculation's admit reads that, or a sender's later nonces would all be refused. No
   * method of {@link State} shows it.
   */
  private final Map<StorageKey, byte[]> afterLastSpeculation;

  ReadCache(State state, int transactions) {
    this(
        state,
        transactions,
        new ConcurrentHashMap<>(KEYS_PER_TRANSACTION * transactions),
        new ConcurrentHashMap<>(transactions));
  }

  /** The maps may be shared with other caches of the same state. */
  ReadCache(
      State state,
      int transactions,
      Map<StorageKey, KnownKey> keys,
      Map<StorageKey, byte[]> afterLastSpeculation) {
    this.state = state;
    this.root = state.root();
    this.maxKeys = Math.max(LEAST_ROOM, KEYS_PER_TRANSACTION * transactions);
    this.keys = keys;
    this.afterLastSpeculation = afterLastSpeculation;
  }

  @Override
  public Hash root() {
    return root;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return read(key).value();
  }

  @Override
  public Reading read(byte[] key) {
    StorageKey hashed = new StorageKey(key);
    if (keys.get(hashed) instanceof KnownKey known && known.isRead()) {
      return new Reading(known.value(), known.path());
    }
    Reading reading = state.read(key);
    remember(new KnownKey(root, hashed, reading.path(), true, reading.value()));
    return reading;
  }

  @Override
  public PathShape path(byte[] key) {
    KnownKey known = keys.get(new StorageKey(key));
    return known != null ? known.path() : state.path(key);
  }

  /** Null if the key's path is not in memory. Its walk then joins the list. */
  @Nullable KnownKey approach(byte[] key, boolean wantsValue, List<Unfinished> unfinished) {
    StorageKey hashed = new StorageKey(key);
    if (keys.get(hashed) instanceof KnownKey known && (known.isRead() || !wantsValue)) {
      return known;
    }
    Unfinished walk = new Unfinished(hashed, wantsValue, TrieLookup.start(state, key));
    if (walk.lookup.isDone()) {
      return conclude(walk);
    }
    unfinished.add(walk);
    return null;
  }

  byte @Nullable [] likelyValueOf(KnownKey known) {
    return afterLastSpeculation.get(known.key()) instanceof byte[] left ? left : known.value();
  }

  void speculationLeft(StorageKey key, byte[] value) {
    if (value.length <= MAX_VALUE_BYTES && afterLastSpeculation.size() < maxKeys) {
      afterLastSpeculation.put(key, value);
    }
  }

  /** Asks the disk for all of these together. */
  void finish(List<Unfinished> walks) {
    TrieLookup.finish(state, walks.stream().map(Unfinished::lookup).toList());
    walks.forEach(this::conclude);
  }

  private KnownKey conclude(Unfinished walk) {
    byte[] value = walk.wantsValue ? walk.lookup.reading().value() : null;
    KnownKey known = new KnownKey(root, walk.key, walk.lookup.path(), walk.wantsValue, value);
    remember(known);
    return known;
  }

  private void remember(KnownKey known) {
    byte[] value = known.value();
    if ((value == null || value.length <= MAX_VALUE_BYTES) && keys.size() < maxKeys) {
      keys.put(known.key(), known);
    }
  }

  @Override
  public @Nullable Subtree top() {
    return state.top();
  }

  @Override
  public void prefetch(List<Subtree> subtrees) {
    state.prefetch(subtrees);
  }

  @Override
  public State apply(Changes changes) {
    return state.apply(changes);
  }

  @Override
  public StateUpdate beginUpdate() {
    return state.beginUpdate();
  }

  @Override
  public State checked() {
    return state.checked();
  }
}
