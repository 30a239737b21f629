package kestrel.execution;

import java.util.List;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.trie.State;

/** What building gave (X5). */
public sealed interface BuildResult {
  /** A block that has been executed, and lacks only its seal. */
  record Draft(
      UnsealedHeader header, Body body, Verdict.Valid verdict, List<LeftOut> leftOut, State state)
      implements BuildResult {}

  /** Begin failed, or end did with no transactions. */
  record NoBlock(Verdict.Rejected cause) implements BuildResult {}

  /** A candidate that was tried. Only {@link Rule#ADMIT} says that the program refused it. */
  record LeftOut(Transaction transaction, Rule rule, String reason) {}
}
