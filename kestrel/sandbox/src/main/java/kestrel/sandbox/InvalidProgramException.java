package kestrel.sandbox;

/** The code is not a valid program. */
public final class InvalidProgramException extends RuntimeException {
  private final Flaw flaw;

  InvalidProgramException(Flaw flaw, String where) {
    super(flaw + " (" + where + ")");
    this.flaw = flaw;
  }

  public Flaw flaw() {
    return flaw;
  }
}
