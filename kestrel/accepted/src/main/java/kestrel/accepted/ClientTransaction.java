package kestrel.accepted;

import java.util.function.Consumer;
import kestrel.protocol.block.Transaction;
import org.jspecify.annotations.Nullable;

/**
 * A client's transaction.
 *
 * @param watcher if it is taken, hears how it stands before the answer, and its fate on any thread.
 *     It must not block
 */
public record ClientTransaction(
    Transaction transaction, @Nullable Consumer<TransactionStatus> watcher) {}
