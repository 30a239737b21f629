package kestrel.protocol.wire;

/** A message that gets exactly one {@link Answer}, with the same id (N10). */
public sealed interface Request extends Message
    permits GetBlocks, GetMissing, GetJustifications, GetState, GetWitness {
  /** How many of one peer's requests a node works on at a time. */
  int MAX_OUTSTANDING = 16;

  long id();

  /** The answer that means "I cannot". */
  Answer emptyAnswer();
}
