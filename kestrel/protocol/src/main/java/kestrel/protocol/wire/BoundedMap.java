package kestrel.protocol.wire;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedSet;

/** A map in order of insertion, which forgets its oldest entry when it is full. */
public final class BoundedMap<K, V> extends LinkedHashMap<K, V> {
  private final int capacity;

  public BoundedMap(int capacity) {
    this.capacity = capacity;
  }

  /** A set that forgets in the same way. */
  public static <K> SequencedSet<K> newSet(int capacity) {
    return Collections.newSequencedSetFromMap(new BoundedMap<>(capacity));
  }

  @Override
  protected boolean removeEldestEntry(Map.Entry<K, V> eldest) {
    return size() > capacity;
  }
}
