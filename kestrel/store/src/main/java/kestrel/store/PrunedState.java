package kestrel.store;

import kestrel.crypto.Hash;
import kestrel.trie.LocalFault;

/** The block's state is gone: it is older than the history kept, or its fork lost to finality. */
public final class PrunedState extends LocalFault {
  PrunedState(Hash block) {
    super("the state of block " + block + " has been pruned");
  }
}
