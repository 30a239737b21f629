package kestrel.sandbox;

/** The code is not a valid program. */
public final class InvalidProgramException extends RuntimeException {
  private final Flaw flaw;
  private final String where;

  InvalidProgramException(Flaw flaw, String where) {
    super(flaw + " (" + where + ")");
    this.flaw = flaw;
    this.where = where;
  }

  /** The same flaw, in the function of this index, which counts the imports. */
  InvalidProgramException inFunction(int function) {
    return new InvalidProgramException(flaw, "in function " + function + ", " + where);
  }

  public Flaw flaw() {
    return flaw;
  }
}
