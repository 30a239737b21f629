package kestrel.node;

/** A running node stopped itself, because of the cause. */
public final class NodeFailure extends Exception {
  NodeFailure(Throwable cause) {
    super(cause.getMessage(), cause);
  }
}
