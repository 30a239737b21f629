package kestrel.execution.host;

import static kestrel.execution.host.Storage.Meter.FREE;
import static kestrel.trie.State.KEY_ORDER;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import kestrel.execution.Scribe;
import kestrel.trie.KeyValue;
import kestrel.trie.ProofBuilder;
import kestrel.trie.State;
import org.junit.jupiter.api.Test;

class StorageOverlayTest {
  @Test
  void actsLikeAPlainMapAndNeedsOnlyWhatItPutInTheWitness() {
    for (int seed = 0; seed < 500; seed++) {
      Random random = new Random(seed);
      NavigableMap<byte[], byte[]> pairs = new TreeMap<>(KEY_ORDER);
      for (int i = random.nextInt(60); i > 0; i--) {
        pairs.put(key(random), value(random));
      }
      State parent = stateOf(pairs);
      ProofBuilder witness = new ProofBuilder(parent);
      witness.addPath(new byte[0]);

      exercise(new StorageOverlay(parent), pairs, seed, true);
      exercise(new StorageOverlay(parent, witness), pairs, seed, false);
      exercise(
          new StorageOverlay(State.ofProof(parent.root(), witness.build())), pairs, seed, false);
    }
  }

  @Test
  void everyAccessPaysForItsPathInTheParentWhateverTheBlockHasWritten() {
    StorageOverlay overlay = new StorageOverlay(Scribe.comb(new byte[0], 20));
    assertThat(charged(meter -> overlay.get(new byte[15], meter))).isZero();
    assertThat(charged(meter -> overlay.get(new byte[16], meter))).isEqualTo(20_000);
    // The first write also touches 18 nodes of one child each.
    assertThat(charged(meter -> overlay.clear(new byte[17], meter))).isEqualTo(40_000 + 150_000);
    assertThat(charged(meter -> overlay.get(new byte[17], meter))).isEqualTo(40_000);
    assertThat(charged(meter -> overlay.set(new byte[99], new byte[1], meter))).isEqualTo(80_000);
    // Its argument, a skip with the skipped key's toll, and the answer.
    assertThat(charged(meter -> overlay.nextKey(new byte[16], meter)))
        .isEqualTo(20_000 + 50_000 + 40_000 + 60_000);
  }

  /** The example of H5. */
  @Test
  void aWritePaysForTheNodesThatNoEarlierWriteHasTouched() {
    byte[] key = {0x00, 0x00, 0x00};
    byte[] cousin = {0x00, 0x10, 0x00};
    NavigableMap<byte[], byte[]> pairs = new TreeMap<>(KEY_ORDER);
    for (byte[] tip : List.of(key, cousin)) {
      for (int nibble = 0; nibble < 5; nibble++) {
        for (int child = 0; child < 16; child++) {
          byte[] beside = tip.clone();
          beside[nibble / 2] ^= (byte) (child << (nibble % 2 == 0 ? 4 : 0));
          pairs.put(beside, new byte[1]);
        }
      }
    }
    StorageOverlay overlay = new StorageOverlay(stateOf(pairs));
    int mark = overlay.mark();
    assertThat(charged(meter -> overlay.clear(key, meter))).isEqualTo(220_000);
    assertThat(charged(meter -> overlay.set(key, new byte[1], meter))).isZero();
    assertThat(charged(meter -> overlay.set(cousin, new byte[1], meter))).isZero();
    overlay.undoTo(mark);
    assertThat(charged(meter -> overlay.set(cousin, new byte[1], meter))).isEqualTo(220_000);
    overlay.undoTo(mark);
    overlay.clear(new byte[] {(byte) 0xf0}, FREE);
    assertThat(charged(meter -> overlay.set(key, new byte[1], meter))).isEqualTo(120_000);
  }

  @Test
  void aWitnessHoldsTheParentsNextKeyThatIsNotClearedEvenIfAWrittenOneComesFirst() {
    State parent =
        State.of(
            IntStream.range(1, 4)
                .mapToObj(first -> new KeyValue(new byte[] {(byte) (first << 4)}, new byte[31]))
                .toList());
    ProofBuilder witness = new ProofBuilder(parent);
    StorageOverlay storage = new StorageOverlay(parent, witness);
    storage.set(new byte[] {0x18}, new byte[1], _ -> {});
    storage.clear(new byte[] {0x20}, _ -> {});

    assertThat(storage.nextKey(new byte[] {0x10}, _ -> {})).containsExactly(0x18);
    assertThat(State.ofProof(parent.root(), witness.build()).get(new byte[] {0x30})).hasSize(31);
  }

  private static long charged(Consumer<Storage.Meter> access) {
    AtomicLong fuel = new AtomicLong();
    access.accept(fuel::addAndGet);
    return fuel.get();
  }

  private static void exercise(
      StorageOverlay overlay, NavigableMap<byte[], byte[]> parent, int seed, boolean commitsAhead) {
    Random random = new Random(~seed);
    NavigableMap<byte[], byte[]> model = new TreeMap<>(parent);
    NavigableMap<byte[], byte[]> saved = new TreeMap<>(parent);
    int mark = 0;
    for (int step = random.nextInt(80); step > 0; step--) {
      byte[] key = key(random);
      if (commitsAhead && step % 9 == 0) {
        overlay.commitAhead();
      }
      switch (random.nextInt(12)) {
        case 0 -> assertThat(overlay.get(key, FREE)).isEqualTo(model.get(key));
        case 1, 2 -> {
          byte[] value = value(random);
          overlay.set(key, value, FREE);
          model.put(key, value);
        }
        case 3 -> {
          overlay.undoTo(mark);
          model = new TreeMap<>(saved);
        }
        case 4, 5 -> {
          mark = overlay.mark();
          saved = new TreeMap<>(model);
        }
        case 6, 7 -> checkNextKey(overlay, parent, model, key);
        default -> {
          overlay.clear(key, FREE);
          model.remove(key);
        }
      }
    }
    assertThat(overlay.commit().root()).as("seed %d", seed).isEqualTo(stateOf(model).root());
  }

  /** H3: whatever the parent has between the argument and the answer must have been skipped. */
  private static void checkNextKey(
      StorageOverlay overlay,
      NavigableMap<byte[], byte[]> parent,
      NavigableMap<byte[], byte[]> model,
      byte[] key) {
    AtomicInteger skips = new AtomicInteger();
    byte[] expected = model.higherKey(key);
    assertThat(overlay.nextKey(key, fuel -> skips.addAndGet((int) (fuel / 50_000))))
        .isEqualTo(expected);
    NavigableMap<byte[], byte[]> after = parent.tailMap(key, false);
    assertThat(skips).hasValue((expected == null ? after : after.headMap(expected)).size());
  }

  private static State stateOf(NavigableMap<byte[], byte[]> pairs) {
    List<KeyValue> list =
        pairs.entrySet().stream().map(e -> new KeyValue(e.getKey(), e.getValue())).toList();
    return State.of(list);
  }

  /** Short keys from few bytes, so that they collide and prefix each other. */
  private static byte[] key(Random random) {
    byte[] key = new byte[random.nextInt(4)];
    for (int i = 0; i < key.length; i++) {
      key[i] = (byte) (random.nextInt(2) << 7 | random.nextInt(2));
    }
    return key;
  }

  private static byte[] value(Random random) {
    byte[] value = new byte[random.nextInt(50)];
    random.nextBytes(value);
    return value;
  }
}
