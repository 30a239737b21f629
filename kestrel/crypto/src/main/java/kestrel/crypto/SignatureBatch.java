package kestrel.crypto;

import java.util.BitSet;
import java.util.List;

/** Checks many signatures, of any scheme. Any thread may call. */
public final class SignatureBatch {
  private SignatureBatch() {}

  /** The indexes of those that are not {@link SignedMessage#isValid valid}. */
  public static BitSet invalidAmong(List<SignedMessage> all) {
    List<SignedMessage> onCurve = all.stream().filter(SignatureBatch::isOnCurve25519).toList();
    BitSet inLanes = Lanes.suit(onCurve) ? Lanes.invalidAmong(onCurve) : null;
    BitSet invalid = new BitSet();
    for (int i = 0, place = 0; i < all.size(); i++) {
      SignedMessage each = all.get(i);
      if (inLanes != null && isOnCurve25519(each)) {
        invalid.set(i, inLanes.get(place++));
      } else {
        invalid.set(i, !each.isValid());
      }
    }
    return invalid;
  }

  private static boolean isOnCurve25519(SignedMessage signed) {
    return switch (signed.scheme()) {
      case ED25519, SR25519 -> true;
      case ECDSA -> false;
    };
  }
}
