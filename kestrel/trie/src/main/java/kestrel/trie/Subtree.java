package kestrel.trie;

import java.util.Arrays;
import kestrel.crypto.Hash;
import org.jspecify.annotations.Nullable;

/** A node that has not been opened: its reference (T3), and the means to get it. */
public abstract class Subtree {
  private final byte[] source;
  private final int offset;
  private final int length;

  /** The reference is a part of an array, so that a parent's bytes need not be copied. */
  protected Subtree(byte[] source, int offset, int length) {
    this.source = source;
    this.offset = offset;
    this.length = length;
  }

  protected Subtree(byte[] reference) {
    this(reference, 0, reference.length);
  }

  /**
   * @throws LocalFault if the node cannot be had
   */
  public abstract TrieNode open();

  /** Null if opening it would wait for the disk. */
  public @Nullable TrieNode openIfAtHand() {
    return open();
  }

  /** False if the reference is the node's own encoding. */
  public final boolean isHashed() {
    return length == Hash.BYTES;
  }

  /** The reference, if it {@link #isHashed}. */
  public final Hash hash() {
    return Hash.read(source, offset);
  }

  public final int referenceLength() {
    return length;
  }

  /** Gives the end of what it wrote. */
  public final int writeReference(byte[] target, int at) {
    System.arraycopy(source, offset, target, at, length);
    return at + length;
  }

  public final byte[] reference() {
    return Arrays.copyOfRange(source, offset, offset + length);
  }

  /** Whether the node is truly the one that this reference names. */
  public final boolean names(TrieNode node) {
    byte[] encoding = NodeCodec.encode(node);
    return isHashed() ? hash().equals(Hash.of(encoding)) : Arrays.equals(reference(), encoding);
  }
}
