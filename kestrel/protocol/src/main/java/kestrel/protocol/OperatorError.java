package kestrel.protocol;

/** Something that the operator can put right. Its message says how, and is shown with no trace. */
public class OperatorError extends RuntimeException {
  public OperatorError(String message) {
    super(message);
  }

  public OperatorError(String message, Throwable cause) {
    super(message, cause);
  }
}
