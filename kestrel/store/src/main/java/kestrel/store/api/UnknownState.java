package kestrel.store.api;

import kestrel.crypto.Hash;

/** The block is not finalized, nor a valid descendant of the last finalized block. */
public final class UnknownState extends StateGone {
  public UnknownState(Hash block) {
    super("there is no state for block " + block);
  }
}
