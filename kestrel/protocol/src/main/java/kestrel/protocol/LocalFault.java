package kestrel.protocol;

/** X6: this node could not do the work, as on an I/O error or corruption. It judges no block. */
public class LocalFault extends RuntimeException {
  public LocalFault(String message) {
    super(message);
  }

  public LocalFault(String message, Throwable cause) {
    super(message, cause);
  }
}
