package kestrel.transport;

import java.security.Provider;
import java.security.ProviderException;
import java.security.Security;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the keys that one TLS record can have derived (N4). TLS allows a record one key update,
 * but the JDK works through thousands before it returns, and has no setting against that. It does
 * ask the security providers for a function at each derivation. So one that offers nothing stands
 * first among them, and counts. It does nothing outside {@link #limit}.
 */
final class KeyDerivations {
  /** A key update takes six, a ticket one, and the end of a handshake about a dozen. */
  private static final int MAX_PER_RECORD = 64;

  private static final ScopedValue<KeyDerivations> OF_RECORD = ScopedValue.newInstance();

  static {
    Security.insertProviderAt(new DerivationCounter(), 1);
  }

  private int count;

  private KeyDerivations() {}

  /** TLS fails its connection if this derives too many. */
  static void limit(Runnable openRecord) {
    ScopedValue.where(OF_RECORD, new KeyDerivations()).run(openRecord);
  }

  private static final class DerivationCounter extends Provider {
    private static final long serialVersionUID = 1;

    DerivationCounter() {
      super("KestrelKeyDerivations", "1", "Counts the key derivations of a TLS record");
    }

    @Override
    public @Nullable Service getService(String type, String algorithm) {
      if (type.equals("KDF") && OF_RECORD.isBound() && ++OF_RECORD.get().count > MAX_PER_RECORD) {
        throw new ProviderException("it packed too many key updates into a TLS record");
      }
      return null;
    }
  }
}
