package kestrel.store.rows;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.LongStream;
import kestrel.crypto.Hash;
import kestrel.store.rows.RowReader.Embedded;
import kestrel.store.rows.RowReader.Linked;
import kestrel.store.rows.RowReader.LinkedValue;
import kestrel.trie.Nibbles;
import kestrel.trie.NodeCodec;
import kestrel.trie.Subtree;
import kestrel.trie.TrieNode;
import kestrel.trie.Value;
import org.jspecify.annotations.Nullable;

/**
 * A node read in place from a row. Slots have one size, so a lookup decodes only the one it takes.
 *
 * <pre>
 * u16 nibbles in the partial key, u16 children, u16 value length (or NO_VALUE, LINKED_VALUE)
 * the partial key
 * a slot for each child: u8 reference length, [32] reference, i64 pointer
 * the value, or its hash and row id
 * the embedded children, each in this same form
 * </pre>
 *
 * A pointer is a row id or, complemented, a size and an offset from the start of this node.
 */
final class RowNode implements TrieNode {
  private static final int HEAD_BYTES = 6;
  static final int POINTER_OFFSET = 1 + Hash.BYTES;
  static final int SLOT_BYTES = POINTER_OFFSET + Long.BYTES;
  private static final int NO_VALUE = 0xffff;
  private static final int LINKED_VALUE = 0xfffe;
  private static final VarHandle U16 =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle I64 =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final RowReader reader;
  private final byte[] row;
  private final int start;
  private final int children;
  private final int slots;

  RowNode(RowReader reader, byte[] row, int start) {
    this.reader = reader;
    this.row = row;
    this.start = start;
    this.children = u16(start + 2);
    this.slots = start + HEAD_BYTES + (u16(start) + 1) / 2;
  }

  @Override
  public Nibbles partial() {
    return Nibbles.packed(row, start + HEAD_BYTES, u16(start));
  }

  @Override
  public int children() {
    return children;
  }

  @Override
  public @Nullable Value value() {
    int at = valueAt();
    int length = u16(start + 4);
    return switch (length) {
      case NO_VALUE -> null;
      case LINKED_VALUE -> reader.new LinkedValue(Hash.read(row, at), i64(row, at + Hash.BYTES));
      default -> Value.of(Arrays.copyOfRange(row, at, at + length));
    };
  }

  @Override
  public @Nullable Subtree child(int nibble) {
    int slot = slotOf(nibble);
    if (slot < 0) {
      return null;
    }
    long pointer = pointerAt(slot);
    if (pointer >= 0) {
      return reader.new Linked(row, slot + 1, row[slot], pointer);
    }
    int size = (int) (~pointer >>> 32);
    return reader.new Embedded(row, slot + 1, row[slot], row, start + (int) ~pointer, size);
  }

  /** The rows that this node and those embedded in it point to, in the order of their keys. */
  long[] links() {
    LongStream.Builder links = LongStream.builder();
    addLinks(links);
    return links.build().toArray();
  }

  private void addLinks(LongStream.Builder links) {
    int end = valueAt();
    if (u16(start + 4) == LINKED_VALUE) {
      links.add(i64(row, end + Hash.BYTES));
    }
    for (int slot = slots; slot < end; slot += SLOT_BYTES) {
      if (pointerAt(slot) >= 0) {
        links.add(pointerAt(slot));
      } else {
        embeddedAt(slot).addLinks(links);
      }
    }
  }

  /** Where in the array a child's slot is, or -1 if there is no such child. */
  int slotOf(int nibble) {
    return (children & 1 << nibble) == 0
        ? -1
        : slots + SLOT_BYTES * Integer.bitCount(children & ((1 << nibble) - 1));
  }

  long pointerAt(int slot) {
    return i64(row, slot + POINTER_OFFSET);
  }

  RowNode embeddedAt(int slot) {
    return new RowNode(reader, row, start + (int) ~pointerAt(slot));
  }

  int valueAt() {
    return slots + SLOT_BYTES * Integer.bitCount(children);
  }

  boolean hasValue() {
    return u16(start + 4) != NO_VALUE;
  }

  /** Whether its value is in the row, and has this length. */
  boolean holdsValueOf(int length) {
    return length < LINKED_VALUE && u16(start + 4) == length;
  }

  /** The same node in a copy of its row, which lies so much further along another array. */
  RowNode movedTo(byte[] other, int shift) {
    return new RowNode(reader, other, start + shift);
  }

  /** A length's bytes take a fraction of what the partial key's do, and the rest less than here. */
  int maxEncodedLength() {
    return valueAt() - start + u16(start) / 255 + 1 + Hash.BYTES;
  }

  /**
   * T2, for a branch with no value or a leaf that holds its own. Gives the end.
   *
   * @param valueHash for a leaf whose value is hashed
   */
  int encode(byte @Nullable [] valueHash, byte[] out, int from) {
    if (children == 0) {
      int at = NodeCodec.openLeaf(out, from, partial(), valueHash != null);
      if (valueHash == null) {
        return writeShort(valueAt(), u16(start + 4), out, at);
      }
      copyHash(valueHash, 0, out, at);
      return at + Hash.BYTES;
    }
    int at = NodeCodec.openBranch(out, from, partial(), children);
    for (int slot = slots, end = valueAt(); slot < end; slot += SLOT_BYTES) {
      at = writeShort(slot + 1, row[slot], out, at);
    }
    return at;
  }

  private int writeShort(int offset, int length, byte[] out, int at) {
    out[at] = NodeCodec.shortCompact(length);
    if (length == Hash.BYTES) {
      copyHash(row, offset, out, at + 1);
    } else {
      System.arraycopy(row, offset, out, at + 1, length);
    }
    return at + 1 + length;
  }

  /** Four moves, where an array's copy would be a call. */
  private static void copyHash(byte[] from, int offset, byte[] to, int at) {
    for (int i = 0; i < Hash.BYTES; i += Long.BYTES) {
      putI64(to, at + i, i64(from, offset + i));
    }
  }

  /** Whether a row looks like a branch with no value, whose children all have rows of their own. */
  static boolean onlyLinks(Row row) {
    byte[] bytes = row.bytes();
    if (row.length() < HEAD_BYTES || (char) U16.get(bytes, row.start() + 4) != NO_VALUE) {
      return false;
    }
    int partialBytes = ((char) U16.get(bytes, row.start()) + 1) / 2;
    int childCount = Integer.bitCount((char) U16.get(bytes, row.start() + 2));
    return row.length() == HEAD_BYTES + partialBytes + SLOT_BYTES * childCount;
  }

  /** The size of a node's own part, without embedded children. */
  static int size(Nibbles partial, int childCount, @Nullable Value value) {
    int valueBytes =
        switch (value) {
          case null -> 0;
          case LinkedValue _ -> Hash.BYTES + Long.BYTES;
          default -> value.bytes().length;
        };
    return HEAD_BYTES + partial.packedLength() + SLOT_BYTES * childCount + valueBytes;
  }

  /** Writes a node whose children, in order, are each {@link Linked} or {@link Embedded}. */
  static byte[] write(TrieNode node, Subtree[] children) {
    Nibbles partial = node.partial();
    Value value = node.value();
    int end = size(partial, children.length, value);
    int embeddedBytes = 0;
    for (Subtree child : children) {
      embeddedBytes += child instanceof Embedded embedded ? embedded.size : 0;
    }
    byte[] out = new byte[end + embeddedBytes];
    if (partial.length() > Character.MAX_VALUE) {
      throw new IllegalArgumentException("a key is too long to store");
    }
    U16.set(out, 0, (char) partial.length());
    U16.set(out, 2, (char) node.children());
    int at = partial.pack(out, HEAD_BYTES);
    for (Subtree child : children) {
      if (child instanceof Embedded embedded) {
        writeSlot(out, at, child, ~((long) embedded.size << 32 | end));
        System.arraycopy(embedded.bytes, embedded.start, out, end, embedded.size);
        end += embedded.size;
      } else {
        writeSlot(out, at, child, ((Linked) child).id);
      }
      at += SLOT_BYTES;
    }
    U16.set(out, 4, (char) writeValue(out, at, value));
    return out;
  }

  static void writeSlot(byte[] out, int at, Subtree child, long pointer) {
    out[at] = (byte) child.referenceLength();
    child.writeReference(out, at + 1);
    putI64(out, at + POINTER_OFFSET, pointer);
  }

  /** Gives what the head must say of the value. */
  private static int writeValue(byte[] out, int at, @Nullable Value value) {
    if (value == null) {
      return NO_VALUE;
    }
    if (value instanceof LinkedValue linked) {
      linked.hash().write(out, at);
      putI64(out, at + Hash.BYTES, linked.id);
      return LINKED_VALUE;
    }
    byte[] bytes = value.bytes();
    System.arraycopy(bytes, 0, out, at, bytes.length);
    return bytes.length;
  }

  private int u16(int at) {
    return (char) U16.get(row, at);
  }

  static long i64(byte[] bytes, int at) {
    return (long) I64.get(bytes, at);
  }

  static void putI64(byte[] bytes, int at, long value) {
    I64.set(bytes, at, value);
  }
}
