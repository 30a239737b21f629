package kestrel.store.rows;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Rows by id, packed into a ring of large arrays, so that the collector has no object for each row
 * to trace or move. Reading takes no lock and copies nothing.
 *
 * <p>Rows are appended to the newest slab, and the oldest slab is dropped whole. Before that, the
 * rows in it that were read since they came are appended again. So are the trie's upper branches,
 * up to a share of the cache: in a large state each is read too seldom to survive otherwise, and
 * together they halve the reads of a lookup.
 *
 * <p>A slab is never written over, and an entry holds its id, so a stale index can only miss.
 */
final class RowCache {
  private static final int SLABS_WANTED = 256;
  private static final int MIN_SLAB_BYTES = 1 << 12;
  private static final int MAX_SLAB_BYTES = 1 << 24;

  /** With its header, a slab then just fills a whole number of the collector's regions. */
  private static final int ARRAY_HEADER_BYTES = 64;

  private static final int CACHED_BYTES_PER_SLOT = 256;
  private static final int SLOTS_PER_BUCKET = 8;
  private static final int IDS_PER_RUN = 256;
  private static final int MAX_SLABS_PER_TIDYING = 24;
  private static final int SLABS_PER_SPARE = 64;

  /** A slab starts with its number. Nothing else may refer to it, or it is collected late. */
  private static final int FIRST_ENTRY = Integer.BYTES;

  /**
   * An entry is an id, a length (complemented if the row is patched) and the row. No id is zero, so
   * a zero ends the slab.
   */
  private static final int HEAD_BYTES = Long.BYTES + Integer.BYTES;

  // A slot holds, from the top: two flags, 8 bits of the id's hash, a slab's number and an offset.
  private static final long READ = 1L << 63;
  private static final long BRANCH = 1L << 62;
  private static final long TAG_MASK = 0xffL << 54;
  private static final int OFFSET_BITS = 24;
  private static final int OFFSET_MASK = (1 << OFFSET_BITS) - 1;
  private static final int NUMBER_MASK = (1 << 30) - 1;
  private static final long EMPTY = 0;

  private static final VarHandle I32 =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle I64 =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int LINE_BYTES = 64;

  /** With its entry's head, a branch that has every child takes about so much. */
  private static final int BRANCH_BYTES = 680;

  private long unlikely = Long.MAX_VALUE;
  private final int slabBytes;
  private final AtomicReferenceArray<byte @Nullable []> slabs;
  private final int maxSlabs;
  private final AtomicLongArray slots;
  private final int buckets;

  /** Clearing a slab takes milliseconds, which no reader should wait for. */
  private final Queue<byte[]> spares = new ConcurrentLinkedQueue<>();

  // Guarded by this. Slabs are numbered as they are made, and lie at that number modulo the ring.
  private long oldestSlab;
  private long nextSlab;
  private int filled;
  private long branchBytes;

  RowCache(long capacityBytes) {
    long size = Long.highestOneBit(capacityBytes / SLABS_WANTED);
    slabBytes = Math.clamp(size, MIN_SLAB_BYTES, MAX_SLAB_BYTES) - ARRAY_HEADER_BYTES;
    buckets = Math.clamp(capacityBytes / CACHED_BYTES_PER_SLOT / SLOTS_PER_BUCKET, 1, 1 << 26);
    slots = new AtomicLongArray(buckets * SLOTS_PER_BUCKET);
    long room = Math.max(0, capacityBytes - (long) Long.BYTES * slots.length());
    maxSlabs = Math.toIntExact(room / slabBytes);
    slabs = new AtomicReferenceArray<>(Integer.highestOneBit(2 * maxSlabs + 1));
    filled = slabBytes;
  }

  @Nullable Row get(long id) {
    long hash = hash(id);
    int first = firstSlot(id);
    for (int index = first; index < first + SLOTS_PER_BUCKET; index++) {
      long slot = slots.getAcquire(index);
      byte[] slab = slabHolding(slot, id, hash);
      if (slab != null) {
        touch(slab, offset(slot), BRANCH_BYTES);
        if ((slot & READ) == 0) {
          slots.compareAndSet(index, slot, slot | READ);
        }
        return rowAt(slab, offset(slot));
      }
    }
    return null;
  }

  /**
   * Starts to bring an id's bucket from memory. A loop of these waits for many at once, where a
   * loop of {@link #get} waits for each.
   */
  void touch(long id) {
    use(slots.getPlain(firstSlot(id)));
  }

  /** The same for a whole row. */
  void touch(Row row) {
    touch(row.bytes(), row.start(), row.extent());
  }

  private void touch(byte[] bytes, int start, int count) {
    int sum = 0;
    for (int at = Math.min(start + count, bytes.length - 1); at >= start; at -= LINE_BYTES) {
      sum += bytes[at];
    }
    use(sum);
  }

  /** Java has no prefetch, and the compiler drops a read whose value nothing uses. */
  private void use(long value) {
    if (value == unlikely) {
      unlikely++;
    }
  }

  /** A row whose room was {@linkplain #reserve reserved} is not copied. */
  @SuppressWarnings("ReferenceEquality") // It asks whether the array is the slab itself.
  synchronized void put(long id, Row row) {
    if (!fits(row.extent()) || find(id) >= 0) {
      return;
    }
    if (row.bytes().length == slabBytes && slabs.get(place(numberOf(row.bytes()))) == row.bytes()) {
      index(id, row, RowNode.onlyLinks(row));
    } else {
      append(id, row, RowNode.onlyLinks(row));
    }
  }

  /**
   * Finds room for the successors of these rows, so that they are made where they will stay. Nobody
   * finds one until it is {@link #put}.
   */
  void reserve(long firstId, List<RowEdit> edits, Row[] room) {
    synchronized (this) {
      for (int i = 0; i < room.length; i++) {
        int length = edits.get(i).old.length();
        boolean isPatched = edits.get(i).mask != null;
        int extent = Row.extent(length, isPatched);
        room[i] =
            fits(extent)
                ? newEntry(length, isPatched)
                : new Row(new byte[extent], 0, length, isPatched);
      }
    }
    // Each of these waits for memory, which other threads must not queue behind.
    for (int i = 0; i < room.length; i++) {
      if (fits(room[i].extent())) {
        writeHead(firstId + i, room[i]);
      }
    }
  }

  /**
   * The id comes last. If the slab is dropped before that, it seems to end here, and the slots of
   * its later rows are left stale.
   */
  private static void writeHead(long id, Row row) {
    I32.set(
        row.bytes(), row.start() - Integer.BYTES, row.isPatched() ? ~row.length() : row.length());
    VarHandle.releaseFence();
    I64.set(row.bytes(), row.start() - HEAD_BYTES, id);
  }

  private boolean fits(int extent) {
    return maxSlabs > 1 && HEAD_BYTES + extent <= slabBytes / 2;
  }

  /** The row goes with its slab, unless it is read again. */
  synchronized void stopSparing(long id) {
    // A tag that is alone in its bucket is trusted, since a mistake costs only a read.
    int index = -1;
    for (int each = firstSlot(id), end = each + SLOTS_PER_BUCKET; each < end; each++) {
      if ((slots.getPlain(each) & TAG_MASK) == tag(hash(id))) {
        index = index < 0 ? each : find(id);
      }
    }
    if (index >= 0) {
      replaceSlot(index, slots.get(index) & ~(READ | BRANCH));
    }
  }

  synchronized void remove(long id) {
    int index = find(id);
    if (index >= 0) {
      clear(index);
    }
  }

  /** Makes room ahead of need, sparing what is worth it. Without this, nothing is spared. */
  void tidy() {
    int dropped = 0;
    while (dropped < MAX_SLABS_PER_TIDYING && dropIfCrowded()) {
      dropped++;
    }
    while (spares.size() < maxSlabs / SLABS_PER_SPARE) {
      spares.add(newSlab());
    }
  }

  private byte[] newSlab() {
    return new byte[slabBytes];
  }

  synchronized long heldBytes() {
    return (nextSlab - oldestSlab) * slabBytes;
  }

  private synchronized boolean dropIfCrowded() {
    boolean crowded = nextSlab - oldestSlab > Math.max(1, maxSlabs * 7L / 8);
    if (crowded) {
      dropOldest(true);
    }
    return crowded;
  }

  private void dropOldest(boolean sparing) {
    int number = (int) oldestSlab++ & NUMBER_MASK;
    byte[] slab = slab(number);
    record Spared(long id, Row row, boolean branch) {}
    List<Spared> spared = new ArrayList<>();
    boolean branchesFit = branchBytes <= (long) maxSlabs * slabBytes / 2;
    for (int at = FIRST_ENTRY; at + HEAD_BYTES <= slab.length && idAt(slab, at) != 0; ) {
      long id = idAt(slab, at);
      VarHandle.acquireFence();
      Row row = rowAt(slab, at);
      int index = find(id);
      long slot = index < 0 ? EMPTY : slots.get(index);
      if (slot != EMPTY && number(slot) == number && offset(slot) == at) {
        boolean branch = (slot & BRANCH) != 0;
        if (sparing && ((slot & READ) != 0 || (branch && branchesFit))) {
          spared.add(new Spared(id, row, branch));
        }
        clear(index);
      }
      at = row.start() + row.extent();
    }
    slabs.set(place(number), null);
    spared.forEach(entry -> append(entry.id, entry.row, entry.branch));
  }

  private void append(long id, Row row, boolean branch) {
    Row copy = newEntry(row.length(), row.isPatched());
    writeHead(id, copy);
    System.arraycopy(row.bytes(), row.start(), copy.bytes(), copy.start(), row.extent());
    index(id, copy, branch);
  }

  private Row newEntry(int length, boolean isPatched) {
    if (filled + HEAD_BYTES + Row.extent(length, isPatched) > slabBytes) {
      if (nextSlab - oldestSlab == maxSlabs) {
        dropOldest(false);
      }
      int fresh = (int) nextSlab++ & NUMBER_MASK;
      byte[] empty = requireNonNullElseGet(spares.poll(), this::newSlab);
      I32.set(empty, 0, fresh);
      slabs.set(place(fresh), empty);
      filled = FIRST_ENTRY;
    }
    int number = (int) (nextSlab - 1) & NUMBER_MASK;
    byte[] slab = slab(number);
    Row row = new Row(slab, filled + HEAD_BYTES, length, isPatched);
    filled += HEAD_BYTES + row.extent();
    return row;
  }

  private void index(long id, Row row, boolean branch) {
    long where = (long) numberOf(row.bytes()) << OFFSET_BITS | (row.start() - HEAD_BYTES);
    slots.setRelease(vacate(id), (branch ? BRANCH : 0) | tag(hash(id)) | where);
    branchBytes += branch ? BRANCH_BYTES : 0;
  }

  /** An empty slot of this bucket. A full one, which is rare, loses a row. */
  private int vacate(long id) {
    int first = firstSlot(id);
    for (int index = first; index < first + SLOTS_PER_BUCKET; index++) {
      if (slots.get(index) == EMPTY) {
        return index;
      }
    }
    int victim = first + Math.floorMod(hash(id) >>> 16, SLOTS_PER_BUCKET);
    clear(victim);
    return victim;
  }

  private void clear(int index) {
    replaceSlot(index, EMPTY);
  }

  private void replaceSlot(int index, long notABranch) {
    long slot = slots.get(index);
    slots.setRelease(index, notABranch);
    if ((slot & BRANCH) != 0) {
      branchBytes -= BRANCH_BYTES;
    }
  }

  private int find(long id) {
    long hash = hash(id);
    int first = firstSlot(id);
    for (int index = first; index < first + SLOTS_PER_BUCKET; index++) {
      if (slabHolding(slots.get(index), id, hash) != null) {
        return index;
      }
    }
    return -1;
  }

  private byte @Nullable [] slabHolding(long slot, long id, long hash) {
    if ((slot & TAG_MASK) != tag(hash)) {
      return null;
    }
    byte[] slab = slabs.getAcquire(place(number(slot)));
    if (slab == null || numberOf(slab) != number(slot)) {
      return null;
    }
    return idAt(slab, offset(slot)) == id ? slab : null;
  }

  private byte[] slab(int number) {
    return requireNonNull(slabs.get(place(number)));
  }

  private int place(int number) {
    return number & (slabs.length() - 1);
  }

  /** Rows that were made together come and go together, so their buckets lie side by side. */
  private int firstSlot(long id) {
    long ofRun = Math.unsignedMultiplyHigh(hash(id / IDS_PER_RUN), buckets);
    return (int) (ofRun + (id & (IDS_PER_RUN - 1))) % buckets * SLOTS_PER_BUCKET;
  }

  /** Never zero, so that no id matches an empty slot. */
  private static long tag(long hash) {
    return (hash >>> 24 | 1) << 54 & TAG_MASK;
  }

  private static long hash(long id) {
    long mixed = id * 0x9e37_79b9_7f4a_7c15L;
    return (mixed ^ mixed >>> 32) * 0xd6e8_feb8_6659_fd93L;
  }

  private static int number(long slot) {
    return (int) (slot >>> OFFSET_BITS) & NUMBER_MASK;
  }

  private static int offset(long slot) {
    return (int) slot & OFFSET_MASK;
  }

  private static int numberOf(byte[] slab) {
    return (int) I32.get(slab, 0);
  }

  private static long idAt(byte[] slab, int at) {
    return (long) I64.get(slab, at);
  }

  private static Row rowAt(byte[] slab, int at) {
    int length = (int) I32.get(slab, at + Long.BYTES);
    return new Row(slab, at + HEAD_BYTES, length ^ length >> 31, length < 0);
  }
}
