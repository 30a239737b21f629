package kestrel.accepted;

import static kestrel.txpool.ToyChain.bornAt;
import static kestrel.txpool.ToyChain.sentBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import kestrel.crypto.KnownBug;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Transaction;
import kestrel.txpool.PoolLimits;
import kestrel.txpool.SubmitResult;
import kestrel.txpool.ToyChain;
import org.junit.jupiter.api.Test;

/** R5: no refusal ends a payment, or frees its nonce, since the next program may run it. */
class SetAsideTest extends RecordsFixture {
  private final Transaction immortal = sentBy(1, 0, 0);
  private final Transaction mortal = bornAt(1, 1, 0);

  SetAsideTest() {
    super(new PoolLimits(32, 1 << 20, 4));
  }

  @Test
  void whatAProgramTookAndLaterRefusesIsNotCalledInvalid() {
    assertOutlastsAFault(immortal, watch(immortal), 4);
  }

  @Test
  void norIsItIfTheHeadThatTookItHasLostButItsBirthBlockHasNot() {
    chain.lastBlock = 64;
    Block birth = extend();
    Block lost = extend();
    List<TransactionStatus> fates = watch(mortal);
    pool.retract(lost, birth.header());
    assertOutlastsAFault(mortal, fates, 4);
  }

  @Test
  void norIsItLetGoHoweverLongTheFaultLasts() {
    List<TransactionStatus> fates = watch(immortal);
    pool.suspectAll();
    assertOutlastsAFault(immortal, fates, AcceptedRoom.LIFETIME_BLOCKS + 8);
  }

  @Test
  void itsNonceIsNotGivenOutButItsSenderMaySignAgainWithIt() {
    watch(immortal);
    chain.malformed.add(immortal);
    pool.suspectAll();
    finalizeEmptyBlocks(4);
    assertNonceIsHeld(1, 0);

    assertThat(watch(sentBy(1, 0, 0, 4))).containsExactly(new TransactionStatus.Ready());
    assertThat(nextNonceOf(1)).isOne();
  }

  @Test
  void whatWasCalledInvalidHoldsNoNonceAfterARestart() {
    chain.lastBlock = 64;
    Block birth = extend();
    watch(mortal);
    List<SavedTransaction> saver = new ArrayList<>(accepted.takeUnsaved());
    pool.retract(birth, chain.genesis);
    chain.orphaned.add(mortal);
    finalizeEmptyBlocks(1);
    saver.addAll(accepted.takeUnsaved());

    AcceptedTransactions restarted = newRecords(PoolLimits.DEFAULT, pool.head());
    restarted.restore(List.of(saver.getLast()));
    new Resubmitter(restarted, this::use, ROUTINE).run();
    assertThat(restarted.nextNonce(ToyChain.account(1), 0)).isEqualTo(new NextNonce(0, true));
  }

  @Test
  void itRunsIfTheSameProgramAllowsItAgain() {
    watch(immortal);
    chain.malformed.add(immortal);
    finalizeEmptyBlocks(4);
    chain.malformed.clear();
    finalizeEmptyBlocks(2);
    assertThat(candidates()).containsExactly(immortal);
  }

  @Test
  void aStrangerCannotHoldANonceWithAForgeryThatItCallsACopy() {
    Transaction genuine = sentBy(2, 0, 0);
    chain.orphaned.add(immortal);
    accepted.restore(
        List.of(SavedTransaction.hearsay(immortal), SavedTransaction.hearsay(genuine)));
    assertThat(accepted.toSave()).isEmpty();
    assertThat(accepted.accept(immortal, "stranger", null))
        .isInstanceOf(SubmitResult.Refused.class);
    assertThat(nextNonceOf(2)).isOne();

    finalizeEmptyBlocks(1);
    assertThat(nextNonceOf(1)).isZero();
    assertThat(accepted.takeUnsaved())
        .extracting(SavedTransaction::transaction)
        .containsExactly(genuine);
  }

  @Test
  void aReplacementWhoseTipCannotBePaidHoldsBackNoRivalAndLeadsOnceItCan() {
    Transaction replacement = sentBy(1, 0, 9);
    watch(immortal);
    watch(replacement);
    chain.tooDear.add(replacement);
    finalizeEmptyBlocks(4);
    assertThat(candidates()).containsExactly(immortal);

    chain.tooDear.clear();
    extend();
    assertThat(candidates()).containsExactly(replacement);
  }

  @Test
  @KnownBug(value = "unpayable-tip-holds-back-rivals", failsWith = "what it offers")
  void norDoesItAtANodeThatKeepsOnlyTheReplacement() {
    Transaction replacement = sentBy(1, 0, 9);
    watch(replacement);
    chain.tooDear.add(replacement);
    finalizeEmptyBlocks(4);
    pool.offer(immortal);
    assertThat(candidates()).as("what it offers").containsExactly(immortal);
  }

  private void assertOutlastsAFault(
      Transaction payment, List<TransactionStatus> fates, int blocks) {
    chain.orphaned.add(payment);
    finalizeEmptyBlocks(blocks);
    assertThat(fates).doesNotContain(new TransactionStatus.Invalid());

    chain.orphaned.clear();
    pool.suspectAll();
    extend();
    assertThat(candidates()).containsExactly(payment);
  }
}
