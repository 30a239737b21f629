package kestrel.execution;

import java.util.ArrayList;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.execution.speculation.SpeculatedTransaction;
import kestrel.protocol.block.Body;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.trie.Changes;

/**
 * G4: eight bytes for each transaction of a body, which say what it did. Two clients that compare
 * theirs find the transactions that they disagree on, without seeing each other's state.
 */
final class Prints {
  private static final long LEFT_OUT = 0;

  private Prints() {}

  static List<Long> of(BlockRun run, CallSession session, Body body) {
    List<Long> prints = new ArrayList<>();
    for (var each = SpeculatedTransaction.eachUntried(body.transactions()); each.hasNext(); ) {
      int before = session.storage.mark();
      try {
        Receipt receipt = run.include(each.next());
        prints.add(print(receipt, session.storage.changesSince(before)));
      } catch (Rejection _) {
        prints.add(LEFT_OUT);
      }
    }
    return prints;
  }

  private static long print(Receipt receipt, Changes writes) {
    ScaleWriter out = new ScaleWriter().put(receipt);
    out.list(
        writes.list(),
        (_, write) -> out.bytes(write.key()).option(write.value(), ScaleWriter::bytes));
    return Hash.of(out.toBytes()).firstU64();
  }
}
