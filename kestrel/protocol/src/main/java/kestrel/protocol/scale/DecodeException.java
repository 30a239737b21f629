package kestrel.protocol.scale;

/** The bytes are not the canonical encoding of what was expected (E2). */
public final class DecodeException extends RuntimeException {
  public DecodeException(String reason) {
    super(reason);
  }
}
