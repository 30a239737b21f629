package kestrel.chain;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Block;
import org.jspecify.annotations.Nullable;

/** Decoded blocks, in the order in which they came, up to a size. Any thread may use it. */
final class HeldBlocks {
  private static final int HEADER_BYTES = 1024;

  private record Held(Block block, long bytes) {}

  private final long maxBytes;
  private final SequencedMap<Hash, Held> byHash = new LinkedHashMap<>();
  private final Map<Hash, Block> latestChildren = new HashMap<>();
  private long bytes;

  HeldBlocks(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** The oldest make room for it. */
  void add(Block block) {
    Held held = new Held(block, HEADER_BYTES + block.body().encodedLength());
    synchronized (this) {
      remove(block.hash());
      while (!byHash.isEmpty() && bytes + held.bytes > maxBytes) {
        remove(byHash.firstEntry().getKey());
      }
      byHash.put(block.hash(), held);
      latestChildren.put(block.header().parentHash(), block);
      bytes += held.bytes;
    }
  }

  synchronized @Nullable Block get(Hash hash) {
    return byHash.get(hash) instanceof Held held ? held.block : null;
  }

  synchronized @Nullable Block remove(Hash hash) {
    Held held = byHash.remove(hash);
    if (held == null) {
      return null;
    }
    latestChildren.remove(held.block.header().parentHash(), held.block);
    bytes -= held.bytes;
    return held.block;
  }

  /** Drops the oldest, for as long as they are not above this number. */
  synchronized void dropUpTo(long number) {
    while (!byHash.isEmpty() && byHash.firstEntry().getValue().block.header().number() <= number) {
      remove(byHash.firstEntry().getKey());
    }
  }

  /** A chain of up to so many of this block's descendants. */
  synchronized List<Block> after(Hash hash, int count) {
    return Stream.iterate(
            latestChildren.get(hash), Objects::nonNull, block -> latestChildren.get(block.hash()))
        .limit(count)
        .toList();
  }
}
