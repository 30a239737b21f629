package kestrel.store.api;

import kestrel.protocol.LocalFault;

/** Stored bytes were read, and a checksum or a hash shows that they are wrong or incomplete. */
public final class Damage extends LocalFault {
  public Damage(String message) {
    super(message);
  }

  public Damage(String message, Throwable cause) {
    super(message, cause);
  }
}
