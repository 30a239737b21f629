package kestrel.rpc;

import java.util.ArrayList;
import java.util.List;
import kestrel.crypto.Hex;
import kestrel.protocol.block.Transaction;
import kestrel.rpc.json.Methods;
import kestrel.txpool.TransactionPool;

/** What the pool would offer an author now (R1). */
record PendingTransactions(ChainView view, TransactionPool pool) {
  private static final int MAX_COUNT = 4096;
  private static final long MAX_BYTES = 4 << 20;

  void addTo(Methods methods) {
    methods.add("author_pendingExtrinsics", _ -> list());
  }

  private List<String> list() {
    view.caughtUp();
    List<String> listed = new ArrayList<>();
    long bytes = 0;
    for (Transaction each : pool.pending(MAX_COUNT)) {
      if (bytes < MAX_BYTES) {
        listed.add(Hex.encode(each.encode()));
        bytes += each.encodedLength();
      }
    }
    return listed;
  }
}
