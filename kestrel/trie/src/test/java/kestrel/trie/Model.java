package kestrel.trie;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.protocol.scale.ScaleWriter;

/** A state as a sorted map, with its root worked out word for word from T1 to T4. */
public record Model(NavigableMap<byte[], byte[]> map) {
  private static final byte[] ALPHABET = {0x00, 0x01, 0x10, 0x1f, (byte) 0xf0, (byte) 0xff};
  private static final int[] STEM_BYTES = {0, 0, 0, 1, 7, 8, 15, 31, 32, 135, 159, 300};
  private static final int[] VALUE_BYTES = {0, 1, 3, 26, 27, 28, 29, 32, 33, 80, 512, 513, 2000};

  public static Model empty() {
    return new Model(new TreeMap<>(State.KEY_ORDER));
  }

  /** Keys that often prefix each other, with partial keys around T2's length boundaries. */
  public static byte[] key(Random random) {
    int stem = STEM_BYTES[random.nextInt(STEM_BYTES.length)];
    byte[] key = new byte[stem + random.nextInt(4)];
    Arrays.fill(key, (byte) stem);
    for (int i = stem; i < key.length; i++) {
      key[i] = random.nextInt(4) == 0 ? (byte) random.nextInt() : ALPHABET[random.nextInt(6)];
    }
    return key;
  }

  public byte[] likelyPresentKey(Random random) {
    byte[] key = key(random);
    byte[] present = map.ceilingKey(key);
    return present == null || random.nextInt(4) == 0 ? key : present;
  }

  public Changes randomChanges(Random random, int count) {
    Changes.Builder changes = Changes.builder();
    int clearsInTen = random.nextInt(9);
    for (int i = 0; i < count; i++) {
      if (random.nextInt(10) < clearsInTen) {
        changes.clear(likelyPresentKey(random));
      } else {
        byte[] value = new byte[VALUE_BYTES[random.nextInt(VALUE_BYTES.length)]];
        random.nextBytes(value);
        changes.put(key(random), value);
      }
    }
    return changes.build();
  }

  /** As payments make them: most alter a byte of a value, and a few add or clear keys. */
  public Changes mostlyOverwrites(Random random, int count) {
    Changes.Builder changes = Changes.builder();
    List<KeyValue> pairs = pairs();
    for (int i = 0; i < count && !pairs.isEmpty(); i++) {
      KeyValue pair = pairs.get(random.nextInt(pairs.size()));
      byte[] value = pair.value().clone();
      if (value.length > 0) {
        value[random.nextInt(value.length)] = (byte) random.nextInt();
      }
      changes.put(pair.key(), value);
    }
    randomChanges(random, random.nextInt(2 + count / 8)).list().forEach(changes::add);
    return changes.build();
  }

  public Model apply(Changes changes) {
    NavigableMap<byte[], byte[]> next = new TreeMap<>(map);
    changes.list().forEach(change -> next.compute(change.key(), (_, _) -> change.value()));
    return new Model(next);
  }

  public List<KeyValue> pairs() {
    return map.entrySet().stream().map(e -> new KeyValue(e.getKey(), e.getValue())).toList();
  }

  /** Checks the root and every pair, and some lookups and proofs of keys that may be absent. */
  public void assertMatches(State state, Random random) {
    assertThat(state.root()).isEqualTo(root());
    assertLookupsFinishTogether(state, random);
    List<KeyValue> found = new ArrayList<>();
    for (TrieCursor cursor = new TrieCursor(state, new byte[0], null); cursor.advance(); ) {
      found.add(new KeyValue(cursor.key(), cursor.value()));
    }
    assertThat(found).isEqualTo(pairs());
    for (int i = 0; i < 5; i++) {
      byte[] key = likelyPresentKey(random);
      assertThat(state.get(key)).isEqualTo(map.get(key));
      assertThat(state.nextKey(key)).isEqualTo(map.higherKey(key));
      State proven = State.ofProof(state.root(), state.prove(List.of(key)));
      assertThat(proven.get(key)).isEqualTo(map.get(key));
    }
  }

  private void assertLookupsFinishTogether(State state, Random random) {
    List<byte[]> keys = Stream.generate(() -> likelyPresentKey(random)).limit(20).toList();
    List<TrieLookup> lookups = keys.stream().map(key -> TrieLookup.start(state, key)).toList();
    TrieLookup.finish(state, lookups);
    for (int i = 0; i < keys.size(); i++) {
      assertThat(lookups.get(i).reading().value()).isEqualTo(map.get(keys.get(i)));
    }
  }

  public Hash root() {
    return Hash.of(map.isEmpty() ? new byte[1] : node(pairs(), 0));
  }

  private static byte[] node(List<KeyValue> group, int start) {
    byte[] first = group.getFirst().key();
    byte[] last = group.getLast().key();
    int end = start;
    while (end < 2 * first.length && nibble(first, end) == nibble(last, end)) {
      end++;
    }
    int at = end;
    byte[] value = at == 2 * first.length ? group.getFirst().value() : null;
    List<KeyValue> below = group.subList(value == null ? 0 : 1, group.size());
    boolean hashed = value != null && value.length >= 33;
    String kind =
        below.isEmpty() ? (hashed ? "001" : "01") : value == null ? "10" : hashed ? "0001" : "11";
    ScaleWriter out = header(kind, end - start);
    for (int i = start - (end - start) % 2; i < end; i += 2) {
      out.u8((i < start ? 0 : nibble(first, i) << 4) | nibble(first, i + 1));
    }
    ScaleWriter children = new ScaleWriter();
    int bitmap = 0;
    for (int i = 0; i < 16; i++) {
      int wanted = i;
      List<KeyValue> child =
          below.stream().filter(pair -> nibble(pair.key(), at) == wanted).toList();
      if (!child.isEmpty()) {
        bitmap |= 1 << i;
        byte[] encoding = node(child, end + 1);
        children.bytes(encoding.length < 32 ? encoding : Hash.of(encoding).toBytes());
      }
    }
    if (bitmap != 0) {
      out.u16(bitmap);
    }
    if (value != null) {
      out.raw(hashed ? Hash.of(value).toBytes() : new ScaleWriter().bytes(value).toBytes());
    }
    return out.raw(children.toBytes()).toBytes();
  }

  private static ScaleWriter header(String kind, int n) {
    int b = 8 - kind.length();
    int m = (1 << b) - 1;
    ScaleWriter out = new ScaleWriter().u8(Integer.parseInt(kind, 2) << b | Math.min(n, m));
    if (n >= m) {
      for (int i = 0; i < (n - m) / 255; i++) {
        out.u8(255);
      }
      out.u8((n - m) % 255);
    }
    return out;
  }

  private static int nibble(byte[] key, int index) {
    return (key[index / 2] >> (index % 2 == 0 ? 4 : 0)) & 15;
  }
}
