package kestrel.rpc;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Block;
import kestrel.rpc.json.Encoded;
import org.jspecify.annotations.Nullable;

/** Blocks and large values as JSON. Every indexer asks for the same ones, and at the same time. */
final class EncodedResults {
  private static final int CACHE_BYTES = 32 << 20;
  private static final int ENTRY_BYTES = 256;

  /** With no key, the block itself, or the notice whose name has that hash. */
  private record Subject(Hash block, @Nullable ByteBuffer key) {
    int bytes() {
      return ENTRY_BYTES + (key == null ? 0 : key.capacity());
    }
  }

  /**
   * By recency alone. A cache that went by frequency would turn the new block away, since last
   * minute's blocks have each been asked for hundreds of times.
   */
  private final SequencedMap<Subject, Encoded> recent = new LinkedHashMap<>(16, 0.75f, true);

  private final Set<Subject> cachedSubjects = ConcurrentHashMap.newKeySet();

  /** One of these is held while a subject is encoded, so that whoever asks meanwhile waits. */
  private final Object[] encoding = Stream.generate(Object::new).limit(64).toArray();

  private long cachedBytes;

  Encoded block(Hash hash, Supplier<Block> read) {
    return once(new Subject(hash, null), () -> Encoded.of(JsonShapes.block(read.get())));
  }

  @Nullable Encoded value(Hash block, byte[] key, Function<byte[], byte @Nullable []> read) {
    Subject subject = new Subject(block, ByteBuffer.wrap(key));
    // Most reads are of small values, and must not queue for the cache's lock.
    if (cachedSubjects.contains(subject) && cached(subject) instanceof Encoded known) {
      return known;
    }
    byte[] value = read.apply(key);
    if (value == null) {
      return null;
    }
    return 2 * value.length < Encoded.LARGE_BYTES
        ? Encoded.hex(value)
        : once(subject, () -> Encoded.hex(value));
  }

  /** Subscribers that are told of the same keys at one block share the bytes. */
  Encoded changes(JsonShapes.Changes changes) {
    if (changes.characters() < Encoded.LARGE_BYTES) {
      return Encoded.of(changes);
    }
    String name =
        changes.block() + changes.changes().stream().map(pair -> pair.subList(0, 1)).toList();
    return once(new Subject(Hash.of(name.getBytes(US_ASCII)), null), () -> Encoded.of(changes));
  }

  private Encoded once(Subject subject, Supplier<Encoded> encode) {
    synchronized (encoding[Math.floorMod(subject.hashCode(), encoding.length)]) {
      Encoded result = cached(subject);
      if (result == null) {
        result = encode.get();
        keep(subject, result);
      }
      return result;
    }
  }

  private synchronized @Nullable Encoded cached(Subject subject) {
    return recent.get(subject);
  }

  private synchronized void keep(Subject subject, Encoded result) {
    recent.put(subject, result);
    cachedSubjects.add(subject);
    cachedBytes += subject.bytes() + result.length();
    while (cachedBytes > CACHE_BYTES && recent.size() > 1) {
      Map.Entry<Subject, Encoded> oldest = recent.pollFirstEntry();
      cachedSubjects.remove(oldest.getKey());
      cachedBytes -= oldest.getKey().bytes() + oldest.getValue().length();
    }
  }
}
