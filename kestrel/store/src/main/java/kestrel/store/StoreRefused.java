package kestrel.store;

/** A folder or a genesis file cannot be used. The message tells the operator why. */
public final class StoreRefused extends RuntimeException {
  StoreRefused(String message) {
    super(message);
  }

  StoreRefused(String message, Throwable cause) {
    super(message, cause);
  }
}
