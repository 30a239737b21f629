package kestrel.protocol.block;

/** What can be seen to be wrong with a block without executing it (B3, E6). */
public enum BlockFault {
  FORM("it does not decode (D3.1)"),
  NUMBER("its number does not follow its parent's (B3)"),
  SLOT("its slot is not after its parent's (B3)"),
  SEED("it has no seed that names this chain (B3)"),
  RANK("its slot has no author of that rank (B3)"),
  SEAL("it is not sealed by the author whose turn it is (B3)"),
  /** Unlike the others, this says nothing against the header. */
  BODY("it has another block's body (E6)");

  private final String explanation;

  BlockFault(String explanation) {
    this.explanation = explanation;
  }

  public String explanation() {
    return explanation;
  }
}
