package kestrel.signer;

/** Nothing was signed. The message tells an operator why, and what to do. */
public final class SignerException extends Exception {
  SignerException(String message) {
    super(message);
  }

  SignerException(String message, Throwable cause) {
    super(message, cause);
  }
}
