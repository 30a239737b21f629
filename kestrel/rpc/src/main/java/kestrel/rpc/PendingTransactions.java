package kestrel.rpc;

import java.util.ArrayList;
import java.util.List;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.protocol.block.Transaction;
import kestrel.rpc.json.Arguments;
import kestrel.rpc.json.Methods;
import kestrel.txpool.NonceGaps;
import kestrel.txpool.TransactionPool;

/** What the pool would offer an author now (R1), and what waits behind a gap (R6.5). */
record PendingTransactions(ChainView view, TransactionPool pool) {
  record Waiting(String transaction, String sender, long nonce, long missingNonce) {}

  private static final int MAX_WAITING = 1000;
  private static final int MAX_COUNT = 4096;
  private static final long MAX_BYTES = 4 << 20;

  void addTo(Methods methods) {
    methods.add("author_pendingExtrinsics", _ -> list());
    methods.add("tessera_waitingTransactions", this::waiting);
  }

  private List<Waiting> waiting(Arguments arguments) {
    Key sender = arguments.has(0) ? arguments.parsed(0, Ss58::account) : null;
    pool.reach(view.caughtUp().finalized());
    return new NonceGaps(pool)
        .list(sender, MAX_WAITING).stream()
            .map(each ->
                new Waiting(
                    each.transaction().toString(),
                    Ss58.of(each.sender()),
                    each.nonce(),
                    each.missingNonce()))
            .toList();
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
