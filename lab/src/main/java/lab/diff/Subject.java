package lab.diff;

import java.util.List;
import java.util.function.Function;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Transaction;
import tools.jackson.databind.JsonNode;

/** What a request was made from, so that a mismatch can be made smaller. */
sealed interface Subject {
  /** A request that cannot be taken apart. */
  record Whole() implements Subject {}

  /** A request with no chain behind it, which can be made again from fewer parts. */
  record Parts<T>(List<T> parts, Function<List<T>, JsonNode> request) implements Subject {}

  /** Candidates offered to a builder. */
  record Candidates(Turn turn, List<Transaction> transactions) implements Subject {}

  /** A block offered for import. */
  record Imported(Turn turn, Block block) implements Subject {}
}
