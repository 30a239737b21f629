package kestrel.trie;

import kestrel.crypto.Hash;
import kestrel.protocol.LocalFault;

/** A proof lacks an entry that was needed, and so shows nothing (T5). */
public final class IncompleteProof extends LocalFault {
  IncompleteProof(Hash missing) {
    super("the proof has no entry with hash " + missing);
  }
}
