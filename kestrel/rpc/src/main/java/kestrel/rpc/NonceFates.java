package kestrel.rpc;

import java.util.List;
import kestrel.chain.BlockImporter;
import kestrel.chain.NonceIndex;
import kestrel.crypto.Key;
import kestrel.execution.TransactionName;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.rpc.json.Arguments;
import kestrel.rpc.json.Methods;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.util.RawValue;

/** What became of a sender's nonce (R1.2), and its receipt (R6.2). */
record NonceFates(ChainView view, BlockImporter importer, NonceIndex index, EventReader events) {
  record Unused(String status, BlockName finalized) {}

  record Used(
      String status,
      BlockName finalized,
      String transaction,
      BlockName block,
      int index,
      String outcome) {}

  record ByNonce(BlockName finalized, @Nullable RawValue receipt) {}

  void addTo(Methods methods) {
    methods.add("tessera_nonceFate", this::fate);
    methods.add("tessera_receiptByNonce", this::receipt);
  }

  private Object fate(Arguments arguments) {
    Header finalized = view.caughtUp().finalized();
    if (!(useOf(arguments, finalized) instanceof NonceIndex.By use)) {
      return new Unused("unused", new BlockName(finalized));
    }
    return new Used(
        "used",
        new BlockName(finalized),
        use.transaction().toString(),
        new BlockName(use.block()),
        use.index(),
        events.of(use.block()) instanceof BlockEvents known
            ? TransactionReceipt.of(use.transaction(), known, use.index()).outcome()
            : TransactionReceipt.UNKNOWN);
  }

  private ByNonce receipt(Arguments arguments) {
    Header finalized = view.caughtUp().finalized();
    return new ByNonce(
        new BlockName(finalized),
        useOf(arguments, finalized) instanceof NonceIndex.By use
            ? events.receipt(use.block(), use.index()).field()
            : null);
  }

  private NonceIndex.@Nullable By useOf(Arguments arguments, Header finalized) {
    Key account = arguments.parsed(0, Ss58::account);
    long nonce = arguments.number(1, Long.MAX_VALUE);
    return isUsed(account, nonce, finalized) ? find(account, nonce, finalized) : null;
  }

  /** What used this transaction's nonce at F. Null if it has no name, or nothing has. */
  NonceIndex.@Nullable By useOf(Transaction transaction) {
    Header finalized = view.caughtUp().finalized();
    return nameIfUsed(transaction, finalized) instanceof TransactionName name
        ? find(name.sender(), name.nonce(), finalized)
        : null;
  }

  /** It reads no old block. */
  boolean isUsed(Transaction transaction) {
    return nameIfUsed(transaction, view.caughtUp().finalized()) != null;
  }

  private @Nullable TransactionName nameIfUsed(Transaction transaction, Header finalized) {
    TransactionName name =
        view.<@Nullable TransactionName>at(
            finalized.hash(), at -> importer.names(at, List.of(transaction)).getFirst());
    return name != null && isUsed(name.sender(), name.nonce(), finalized) ? name : null;
  }

  private boolean isUsed(Key account, long nonce, Header finalized) {
    long next =
        view.at(finalized.hash(), at -> importer.nonce(at, account).orElseThrow(Errors::noNonce));
    return Long.compareUnsigned(nonce, next) < 0;
  }

  private NonceIndex.By find(Key account, long nonce, Header finalized) {
    return switch (index.find(account, nonce, finalized)) {
      case NonceIndex.By use -> use;
      case NonceIndex.NotYetRead _ -> throw Errors.indexBehind();
      case NonceIndex.Forgotten _ -> throw Errors.useForgotten();
    };
  }
}
