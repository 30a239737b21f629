package kestrel.engine.api;

/**
 * How much a node holds of what anyone can send it (F10). Whatever is dropped can be fetched again.
 *
 * @param headerBytes the encoded size of the waiting headers; again of the dead ones; and again of
 *     the live ones, before the tree is crowded. What a vote needs is held beyond this (F10)
 * @param blocksPerAuthor how many blocks of one author and slot become live without being needed
 * @param futureRounds how many rounds above r+1 hold votes
 */
public record EngineLimits(long headerBytes, int blocksPerAuthor, int futureRounds) {
  /** How far above the head headers are fetched, which bounds the tree while catching up. */
  public static final int HEADER_LOOKAHEAD = 4096;

  /** A tree of this many blocks is crowded: it takes one block of each proven author and slot. */
  public static final int CROWDED_TREE = 2 * HEADER_LOOKAHEAD;

  /** About 20,000 ordinary headers, and the rounds near those of 40 peers. */
  public static final EngineLimits NODE = new EngineLimits(4 << 20, 4, 120);

  /** For a conformance target, which drops nothing. */
  public static final EngineLimits NONE =
      new EngineLimits(Long.MAX_VALUE, 1 << 20, Integer.MAX_VALUE);
}
