package kestrel.signer;

/** Nothing was signed. The message tells an operator why, and what to do. */
public sealed class SignerException extends Exception {
  SignerException(String message) {
    super(message);
  }

  SignerException(String message, Throwable cause) {
    super(message, cause);
  }

  /** Another process is using the logs. */
  public static final class Locked extends SignerException {
    Locked(String message) {
      super(message);
    }
  }

  /** Nobody knows what the disk now holds. */
  static final class WriteFailed extends SignerException {
    WriteFailed(String message, Throwable cause) {
      super(message, cause);
    }
  }
}
