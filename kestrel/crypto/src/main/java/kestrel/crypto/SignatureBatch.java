package kestrel.crypto;

import java.util.BitSet;
import java.util.List;

/** Checks many signatures, of either scheme. Any thread may call. */
public final class SignatureBatch {
  private SignatureBatch() {}

  /** The indexes of those that are not {@link SignedMessage#isValid valid}. */
  public static BitSet invalidAmong(List<SignedMessage> all) {
    BitSet invalid = new BitSet();
    for (int i = 0; i < all.size(); i++) {
      invalid.set(i, !all.get(i).isValid());
    }
    return invalid;
  }
}
