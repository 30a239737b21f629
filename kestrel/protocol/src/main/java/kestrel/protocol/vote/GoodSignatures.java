package kestrel.protocol.vote;

import java.util.List;
import java.util.function.Function;
import kestrel.crypto.SignatureBatch;
import kestrel.crypto.SignedMessage;

/** Checks what a peer sent in batches, and stops at the first forgery, so garbage costs little. */
public final class GoodSignatures {
  private static final int BATCH = 128;

  private GoodSignatures() {}

  /** How many come before the first that is not validly signed. */
  public static <T> int count(List<T> items, Function<T, SignedMessage> signed) {
    for (int from = 0; from < items.size(); from += BATCH) {
      List<T> batch = items.subList(from, Math.min(items.size(), from + BATCH));
      int firstBad = SignatureBatch.invalidAmong(batch.stream().map(signed).toList()).nextSetBit(0);
      if (firstBad >= 0) {
        return from + firstBad;
      }
    }
    return items.size();
  }
}
