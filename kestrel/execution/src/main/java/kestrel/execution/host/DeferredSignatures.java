package kestrel.execution.host;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.SignatureBatch;
import kestrel.crypto.SignedMessage;

/**
 * Tells calls that their signatures are valid, and afterwards checks them all together, which is
 * several times cheaper. Nothing that such a call gave may be used before {@link #settle}.
 */
public final class DeferredSignatures {
  /** A longer message is checked at once, so that few bytes wait here. */
  private static final int MAX_MESSAGE_BYTES = 1024;

  private record Promise(int caller, Hash question) {}

  private final SignatureCache cache;
  private final List<SignedMessage> unchecked = new ArrayList<>();
  private final List<Promise> promises = new ArrayList<>();

  public DeferredSignatures(SignatureCache cache) {
    this.cache = cache;
  }

  public SignatureJudge forCaller(int caller) {
    return (scheme, key, message, signature) -> {
      if (message.length > MAX_MESSAGE_BYTES || cache.answers() == null) {
        return cache.verify(scheme, key, message, signature);
      }
      Hash question = SignatureCache.questionOf(scheme, key, message, signature);
      if (cache.recall(question) instanceof Boolean valid) {
        return valid;
      }
      unchecked.add(new SignedMessage(scheme, key, message, signature));
      promises.add(new Promise(caller, question));
      return true;
    };
  }

  /** Gives the callers that were told wrong, and so must run again. */
  public BitSet settle() {
    BitSet invalid = SignatureBatch.invalidAmong(unchecked);
    BitSet misled = new BitSet();
    for (int i = 0; i < promises.size(); i++) {
      cache.remember(promises.get(i).question, !invalid.get(i));
      if (invalid.get(i)) {
        misled.set(promises.get(i).caller);
      }
    }
    return misled;
  }
}
