package kestrel.store.api;

import kestrel.crypto.Hash;

/** The block's state is gone: it is older than the history kept, or its fork lost to finality. */
public final class PrunedState extends StateGone {
  public PrunedState(Hash block) {
    super("the state of block " + block + " has been pruned");
  }
}
