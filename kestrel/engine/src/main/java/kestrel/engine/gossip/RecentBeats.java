package kestrel.engine.gossip;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import kestrel.protocol.vote.Beat;
import org.jspecify.annotations.Nullable;

/** N8: who has the last few heartbeats of one key, and how many have gone out in this U. */
final class RecentBeats {
  /** As many as a node can hold of one key (S7.2). */
  private static final int REMEMBERED = 6;

  private static final int SENT_IN_A_UNIT = 6;

  static final class Entry {
    /** Of the peers that are known to have it. */
    final BitSet seats = new BitSet();

    private final Beat beat;
    private long sentInUnit = Long.MIN_VALUE;

    private Entry(Beat beat) {
      this.beat = beat;
    }
  }

  /** The one that was last noted comes last. */
  private final List<Entry> entries = new ArrayList<>();

  private long countedUnit;
  private int sent;

  @Nullable Entry find(Beat beat) {
    for (Entry entry : entries.reversed()) {
      if (entry.beat.equals(beat)) {
        return entry;
      }
    }
    return null;
  }

  Entry note(Beat beat) {
    Entry entry = find(beat) instanceof Entry found ? found : new Entry(beat);
    entries.remove(entry);
    entries.add(entry);
    if (entries.size() > REMEMBERED) {
      entries.removeFirst();
    }
    return entry;
  }

  /** A heartbeat counts once in a U, however many peers it goes to. */
  boolean maySend(Entry entry, long unit) {
    if (countedUnit != unit) {
      countedUnit = unit;
      sent = 0;
    }
    if (entry.sentInUnit != unit && sent < SENT_IN_A_UNIT) {
      entry.sentInUnit = unit;
      sent++;
    }
    return entry.sentInUnit == unit;
  }

  void forget(int seat) {
    entries.forEach(entry -> entry.seats.clear(seat));
  }
}
