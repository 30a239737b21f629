package kestrel.trie;

import java.util.function.Function;
import kestrel.crypto.Hash;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import org.jspecify.annotations.Nullable;

/** T2: a node's bytes. */
public final class NodeCodec {
  /** The high bits of the first byte, and the mask of those that start the length. */
  private enum Kind {
    LEAF(0x40, 0x3f),
    LEAF_HASHED(0x20, 0x1f),
    BRANCH(0x80, 0x3f),
    BRANCH_VALUE(0xc0, 0x3f),
    BRANCH_HASHED(0x10, 0x0f);

    private static final Kind[] ALL = values();

    final int bits;
    final int mask;

    Kind(int bits, int mask) {
      this.bits = bits;
      this.mask = mask;
    }

    static Kind of(boolean branch, @Nullable Value value) {
      return value == null ? BRANCH : withValue(branch, value.isHashed());
    }

    static Kind withValue(boolean branch, boolean isHashed) {
      if (isHashed) {
        return branch ? BRANCH_HASHED : LEAF_HASHED;
      }
      return branch ? BRANCH_VALUE : LEAF;
    }

    static Kind of(int firstByte) {
      for (Kind kind : ALL) {
        if ((firstByte & ~kind.mask) == kind.bits) {
          return kind;
        }
      }
      throw new DecodeException("no kind of node starts with the byte " + firstByte);
    }

    boolean isBranch() {
      return this != LEAF && this != LEAF_HASHED;
    }
  }

  private NodeCodec() {}

  /** T3. */
  static byte[] reference(TrieNode node) {
    byte[] encoding = encode(node);
    return encoding.length < Hash.BYTES ? encoding : Hash.of(encoding).toBytes();
  }

  public static byte[] encode(TrieNode node) {
    Nibbles partial = node.partial();
    Value value = node.value();
    int children = node.children();
    Kind kind = Kind.of(children != 0, value);
    byte[] out = new byte[length(node, kind, value)];
    int at = writeOpening(out, 0, kind, partial, children);
    if (value != null) {
      at = writeValue(out, at, value);
    }
    for (int nibble = 0; children >>> nibble != 0; nibble++) {
      Subtree child = node.child(nibble);
      if (child != null) {
        out[at] = shortCompact(child.referenceLength());
        at = child.writeReference(out, at + 1);
      }
    }
    return out;
  }

  /** The length of the encoding, without hashing a value to make it. */
  public static int length(TrieNode node) {
    Value value = node.value();
    return length(node, Kind.of(node.children() != 0, value), value);
  }

  private static int length(TrieNode node, Kind kind, @Nullable Value value) {
    Nibbles partial = node.partial();
    int beyondFirstByte = partial.length() - kind.mask;
    int length = (beyondFirstByte < 0 ? 1 : 2 + beyondFirstByte / 255) + partial.packedLength();
    if (value != null) {
      length += value.isHashed() ? Hash.BYTES : 1 + value.bytes().length;
    }
    for (int nibble = 0; node.children() >>> nibble != 0; nibble++) {
      Subtree child = node.child(nibble);
      length += child == null ? 0 : 1 + child.referenceLength();
    }
    return length + (kind.isBranch() ? 2 : 0);
  }

  /** Writes all of a branch with no value that comes before its children, and gives the end. */
  public static int openBranch(byte[] out, int at, Nibbles partial, int children) {
    return writeOpening(out, at, Kind.BRANCH, partial, children);
  }

  /** Writes all of a leaf that comes before its value, and gives the end. */
  public static int openLeaf(byte[] out, int at, Nibbles partial, boolean isValueHashed) {
    return writeOpening(out, at, Kind.withValue(false, isValueHashed), partial, 0);
  }

  private static int writeOpening(byte[] out, int start, Kind kind, Nibbles partial, int children) {
    int at = start;
    out[at++] = (byte) (kind.bits | Math.min(partial.length(), kind.mask));
    for (int rest = partial.length() - kind.mask; rest >= 0; rest -= 255) {
      out[at++] = (byte) Math.min(rest, 255);
    }
    at = partial.pack(out, at);
    if (children != 0) {
      out[at++] = (byte) children;
      out[at++] = (byte) (children >>> 8);
    }
    return at;
  }

  private static int writeValue(byte[] out, int at, Value value) {
    if (value.isHashed()) {
      value.hash().write(out, at);
      return at + Hash.BYTES;
    }
    byte[] bytes = value.bytes();
    out[at] = shortCompact(bytes.length);
    System.arraycopy(bytes, 0, out, at + 1, bytes.length);
    return at + 1 + bytes.length;
  }

  /** Nothing inside a node is over 32 bytes, so its length takes one byte (E1). */
  public static byte shortCompact(int length) {
    return (byte) (length << 2);
  }

  /**
   * Reads a node, given the means to follow its references and its hashed value.
   *
   * @throws DecodeException unless the node is in canonical form (T5)
   */
  static TrieNode decode(
      byte[] encoding, Function<byte[], Subtree> subtreeOf, Function<Hash, Value> valueOf) {
    ScaleReader in = new ScaleReader(encoding);
    int first = in.u8();
    Kind kind = Kind.of(first);
    Nibbles partial = readPartial(in, encoding, kind, first);
    int children = kind.isBranch() ? in.u16() : 0;
    if (kind.isBranch() && Integer.bitCount(children) < (kind == Kind.BRANCH ? 2 : 1)) {
      throw new DecodeException("a branch has too few children");
    }
    Value value =
        switch (kind) {
          case BRANCH -> null;
          case LEAF, BRANCH_VALUE -> Value.of(in.bytes(Value.HASHED_FROM_BYTES - 1));
          case LEAF_HASHED, BRANCH_HASHED -> valueOf.apply(in.hash());
        };
    @Nullable Subtree[] subtrees = new Subtree[TrieNode.WIDTH];
    for (int rest = children; rest != 0; rest &= rest - 1) {
      subtrees[Integer.numberOfTrailingZeros(rest)] = subtreeOf.apply(in.bytes(Hash.BYTES));
    }
    in.expectEnd();
    return PlainNode.of(partial, value, subtrees);
  }

  private static Nibbles readPartial(ScaleReader in, byte[] encoding, Kind kind, int first) {
    long nibbles = first & kind.mask;
    for (boolean more = nibbles == kind.mask; more; ) {
      int next = in.u8();
      nibbles += next;
      more = next == 255;
    }
    int offset = in.skip((nibbles + 1) / 2);
    if (nibbles % 2 == 1 && Nibbles.at(encoding, 2 * offset) != 0) {
      throw new DecodeException("a partial key's padding is not zero");
    }
    return Nibbles.packed(encoding, offset, (int) nibbles);
  }
}
