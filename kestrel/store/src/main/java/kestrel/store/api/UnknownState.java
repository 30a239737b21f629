package kestrel.store.api;

import kestrel.crypto.Hash;
import kestrel.protocol.LocalFault;

/** The block is not finalized, nor a valid descendant of the last finalized block. */
public final class UnknownState extends LocalFault {
  public UnknownState(Hash block) {
    super("there is no state for block " + block);
  }
}
