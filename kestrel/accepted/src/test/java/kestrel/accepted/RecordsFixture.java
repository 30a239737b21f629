package kestrel.accepted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import kestrel.chain.NonceIndex;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.txpool.PoolFixture;
import kestrel.txpool.PoolLimits;
import kestrel.txpool.ToyChain;
import kestrel.txpool.TransactionPool;

/** A {@link PoolFixture} with records beside the pool. */
abstract class RecordsFixture extends PoolFixture {
  final AcceptedTransactions accepted;
  final Resubmitter resubmitter;

  long wallMillis;

  RecordsFixture(PoolLimits limits) {
    super(limits);
    accepted = beside(pool, limits);
    resubmitter = new Resubmitter(accepted, this::use, ROUTINE);
  }

  /** As a node that starts from this block has them. */
  final AcceptedTransactions newRecords(PoolLimits limits, Header finalized) {
    return beside(newPool(limits, finalized), limits);
  }

  private AcceptedTransactions beside(TransactionPool followed, PoolLimits limits) {
    return beside(followed, limits, chain.genesis.params());
  }

  final AcceptedTransactions beside(
      TransactionPool followed, PoolLimits limits, ChainParams params) {
    WaitLimit waitLimit = new WaitLimit(params, () -> wallMillis, limits.boundsWait());
    return new AcceptedTransactions(
        followed, limits, waitLimit, new AcceptedTransactions.Listener() {});
  }

  final NonceIndex.Use use(SavedTransaction.SenderNonce senderNonce, Header finalized) {
    return chain.use(senderNonce.sender(), senderNonce.nonce(), finalized);
  }

  long nextNonceOf(int sender) {
    NextNonce next = accepted.nextNonce(ToyChain.account(sender), 0);
    assertThat(next.isFree()).as("that a nonce is given").isTrue();
    return next.nonce();
  }

  void assertNonceIsHeld(int sender, long nonce) {
    assertThat(accepted.nextNonce(ToyChain.account(sender), 0))
        .isEqualTo(new NextNonce(nonce, false));
  }

  List<TransactionStatus> watch(Transaction transaction) {
    List<TransactionStatus> fates = new ArrayList<>();
    accepted.accept(transaction, "client", fates::add);
    return fates;
  }

  @Override
  protected Block extend(Transaction... transactions) {
    Block block = super.extend(transactions);
    resubmitter.run();
    return block;
  }

  void finalize(Block block) {
    pool.finalized(block.header());
    resubmitter.run();
  }

  void restore(Transaction... transactions) {
    accepted.restore(Stream.of(transactions).map(SavedTransaction::unnamed).toList());
  }

  void finalizeEmptyBlocks(int count) {
    for (int i = 0; i < count; i++) {
      finalize(extend());
    }
  }
}
