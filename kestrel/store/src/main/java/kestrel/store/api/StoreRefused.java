package kestrel.store.api;

/** A folder or a genesis file cannot be used. The message tells the operator why. */
public final class StoreRefused extends RuntimeException {
  public StoreRefused(String message) {
    super(message);
  }

  public StoreRefused(String message, Throwable cause) {
    super(message, cause);
  }
}
