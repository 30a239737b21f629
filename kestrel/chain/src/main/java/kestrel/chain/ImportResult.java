package kestrel.chain;

import kestrel.crypto.Key;
import kestrel.execution.Verdict;
import kestrel.protocol.block.BlockFault;

/** What became of a block at {@link BlockImporter#importBlock}. A local fault is thrown instead. */
public sealed interface ImportResult {
  /** It was executed. If the verdict is that it is valid, the store has it and its state. */
  record Executed(Verdict verdict, Key author) implements ImportResult {}

  /** It failed a check, and was not executed. */
  record Refused(BlockFault fault) implements ImportResult {}

  /**
   * Its parent has no state here: it never had, or finality has discarded it, perhaps while the
   * block was running. This judges neither the block nor the node.
   */
  record Orphaned() implements ImportResult {}
}
