package kestrel.rpc;

import kestrel.crypto.Hex;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.rpc.json.Arguments;
import kestrel.txpool.SubmitResult;
import org.jspecify.annotations.Nullable;

/**
 * The transaction of a call that submits one.
 *
 * @param judged null unless it has been put to the pool already, with the rest of its group
 */
record Offer(Transaction transaction, Watcher watcher, @Nullable Judged judged) {
  /** The pool's answer, and how the node stood just before it. */
  record Judged(SubmitResult result, Header finalized, Copies.Standing standing) {}

  static Offer in(Arguments arguments) {
    return arguments.prepared() instanceof Offer prepared
        ? prepared
        : new Offer(
            arguments.parsed(0, hex -> Transaction.decode(Hex.decode(hex))), new Watcher(), null);
  }
}
