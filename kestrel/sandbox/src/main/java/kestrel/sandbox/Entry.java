package kestrel.sandbox;

/** The six exports through which the host drives every program (X1). */
public enum Entry {
  BEGIN("Tessera_begin"),
  ADMIT("Tessera_admit"),
  DISPATCH("Tessera_dispatch"),
  END("Tessera_end"),
  VALIDATE("Tessera_validate"),
  NONCE("Tessera_nonce");

  private final String exportName;

  Entry(String exportName) {
    this.exportName = exportName;
  }

  public String exportName() {
    return exportName;
  }
}
