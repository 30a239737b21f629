package kestrel.store;

import kestrel.crypto.Hash;
import kestrel.trie.LocalFault;

/** The block is not finalized, nor a valid descendant of the last finalized block. */
public final class UnknownState extends LocalFault {
  public UnknownState(Hash block) {
    super("there is no state for block " + block);
  }
}
