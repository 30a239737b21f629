package kestrel.protocol.wire;

import java.util.Arrays;
import java.util.BitSet;
import kestrel.crypto.Key;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/**
 * An immutable set of marks (R5.8). Each account and nonce has one mark, which it shares with many
 * others, so the set can only rule a nonce out.
 */
public final class NonceMarks implements Encodable {
  public static final int COUNT = 8192;
  public static final NonceMarks NONE = new NonceMarks(new BitSet());
  public static final NonceMarks ALL = all();

  private final BitSet marks;

  private NonceMarks(BitSet marks) {
    this.marks = marks;
  }

  public static NonceMarks copyOf(BitSet marks) {
    return new NonceMarks((BitSet) marks.clone());
  }

  public static int markOf(Key account, long nonce) {
    return Math.floorMod(new ScaleReader(account.toBytes()).u16() + nonce, COUNT);
  }

  static NonceMarks read(ScaleReader in) {
    return new NonceMarks(BitSet.valueOf(in.raw(COUNT / Byte.SIZE)));
  }

  private static NonceMarks all() {
    BitSet marks = new BitSet(COUNT);
    marks.set(0, COUNT);
    return new NonceMarks(marks);
  }

  public boolean mayHave(GetKeptOf nonce) {
    return marks.get(markOf(nonce.account(), nonce.nonce()));
  }

  public NonceMarks and(NonceMarks other) {
    NonceMarks both = copyOf(marks);
    both.marks.and(other.marks);
    return both;
  }

  public NonceMarks or(NonceMarks other) {
    NonceMarks either = copyOf(marks);
    either.marks.or(other.marks);
    return either;
  }

  @Override
  public void write(ScaleWriter out) {
    out.raw(Arrays.copyOf(marks.toByteArray(), COUNT / Byte.SIZE));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof NonceMarks that && marks.equals(that.marks);
  }

  @Override
  public int hashCode() {
    return marks.hashCode();
  }

  @Override
  public String toString() {
    return marks.cardinality() + " marks";
  }
}
