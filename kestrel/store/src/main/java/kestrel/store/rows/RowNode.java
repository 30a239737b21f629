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
  private static final int POINTER_OFFSET = 1 + Hash.BYTES;
  private static final int SLOT_BYTES = POINTER_OFFSET + Long.BYTES;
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
    int at = slots + SLOT_BYTES * Integer.bitCount(children);
    int length = u16(start + 4);
    return switch (length) {
      case NO_VALUE -> null;
      case LINKED_VALUE -> reader.new LinkedValue(Hash.read(row, at), i64(at + Hash.BYTES));
      default -> Value.of(Arrays.copyOfRange(row, at, at + length));
    };
  }

  @Override
  public @Nullable Subtree child(int nibble) {
    if ((children & 1 << nibble) == 0) {
      return null;
    }
    int slot = slots + SLOT_BYTES * Integer.bitCount(children & ((1 << nibble) - 1));
    long pointer = i64(slot + POINTER_OFFSET);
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
    int end = slots + SLOT_BYTES * Integer.bitCount(children);
    if (u16(start + 4) == LINKED_VALUE) {
      links.add(i64(end + Hash.BYTES));
    }
    for (int slot = slots; slot < end; slot += SLOT_BYTES) {
      long pointer = i64(slot + POINTER_OFFSET);
      if (pointer >= 0) {
        links.add(pointer);
      } else {
        new RowNode(reader, row, start + (int) ~pointer).addLinks(links);
      }
    }
  }

  /** Whether a row looks like a branch with no value, whose children all have rows of their own. */
  static boolean onlyLinks(byte[] row) {
    if (row.length < HEAD_BYTES || (char) U16.get(row, 4) != NO_VALUE) {
      return false;
    }
    int partialBytes = ((char) U16.get(row, 0) + 1) / 2;
    int childCount = Integer.bitCount((char) U16.get(row, 2));
    return row.length == HEAD_BYTES + partialBytes + SLOT_BYTES * childCount;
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
      out[at] = (byte) child.referenceLength();
      child.writeReference(out, at + 1);
      if (child instanceof Embedded embedded) {
        I64.set(out, at + POINTER_OFFSET, ~((long) embedded.size << 32 | end));
        System.arraycopy(embedded.bytes, embedded.start, out, end, embedded.size);
        end += embedded.size;
      } else {
        I64.set(out, at + POINTER_OFFSET, ((Linked) child).id);
      }
      at += SLOT_BYTES;
    }
    U16.set(out, 4, (char) writeValue(out, at, value));
    return out;
  }

  /** Gives what the head must say of the value. */
  private static int writeValue(byte[] out, int at, @Nullable Value value) {
    if (value == null) {
      return NO_VALUE;
    }
    if (value instanceof LinkedValue linked) {
      linked.hash().write(out, at);
      I64.set(out, at + Hash.BYTES, linked.id);
      return LINKED_VALUE;
    }
    byte[] bytes = value.bytes();
    System.arraycopy(bytes, 0, out, at, bytes.length);
    return bytes.length;
  }

  private int u16(int at) {
    return (char) U16.get(row, at);
  }

  private long i64(int at) {
    return (long) I64.get(row, at);
  }
}
