package kestrel.protocol.wire;

import java.util.Arrays;
import java.util.BitSet;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/** Some members of a set, as a bitmap that repeats, so that it fits a set of any size (N13). */
public final class MemberMask implements Encodable {
  public static final MemberMask NOBODY = new MemberMask(new byte[0]);
  public static final MemberMask EVERYBODY = new MemberMask(new byte[] {-1});

  private static final int MAX_BYTES = ValidatorSet.MAX_MEMBERS / 8;

  private final byte[] bits;

  private MemberMask(byte[] bits) {
    this.bits = bits;
  }

  public static MemberMask of(BitSet members, int setSize) {
    return members.isEmpty()
        ? NOBODY
        : new MemberMask(Arrays.copyOf(members.toByteArray(), Math.ceilDiv(setSize, 8)));
  }

  static MemberMask read(ScaleReader in) {
    return new MemberMask(in.bytes(MAX_BYTES));
  }

  public boolean names(int member) {
    return bits.length > 0 && (bits[member / 8 % bits.length] >> member % 8 & 1) != 0;
  }

  /** Those that it names in a set of this size. */
  public BitSet within(int setSize) {
    byte[] repeated = new byte[bits.length == 0 ? 0 : Math.ceilDiv(setSize, 8)];
    for (int i = 0; i < repeated.length; i++) {
      repeated[i] = bits[i % bits.length];
    }
    return BitSet.valueOf(repeated).get(0, setSize);
  }

  @Override
  public void write(ScaleWriter out) {
    out.bytes(bits);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof MemberMask mask && Arrays.equals(bits, mask.bits);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bits);
  }

  @Override
  public String toString() {
    return BitSet.valueOf(bits).toString();
  }
}
