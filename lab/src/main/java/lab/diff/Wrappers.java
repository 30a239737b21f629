package lab.diff;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.scale.ScaleReader;
import kestrel.wallet.Amounts;
import kestrel.wallet.Call;
import kestrel.wallet.Multisig;
import kestrel.wallet.StorageItem;
import lab.Dice;
import lab.ledger.Sender;

/** Remarks, and the calls that hold others: large batches, multisig and sponsored calls. */
final class Wrappers {
  private static final int SIGNATORIES = 3;

  /** An operation that some block may have opened. */
  private record Pending(Multisig multisig, List<Sender> members, long opened, Call call) {}

  private static final int MOST_PENDING = 4;

  private final Chain chain;
  private final Cast cast;
  private final Dice dice;
  private final Supplier<Sender> users;
  private final Supplier<Call> calls;
  private final List<Pending> pending = new ArrayList<>();

  Wrappers(Chain chain, Cast cast, Dice dice, Supplier<Sender> users, Supplier<Call> calls) {
    this.chain = chain;
    this.cast = cast;
    this.dice = dice;
    this.users = users;
    this.calls = calls;
  }

  void add(Offer offer) {
    switch (dice.nextInt(8)) {
      case 0 -> offer.add("remark", users.get(), remark());
      case 1, 2 -> offer.add("batch of payments", payer(), payments());
      case 3 -> open(offer);
      case 4, 5 -> goOn(offer);
      default -> sponsor(offer);
    }
  }

  private Sender payer() {
    return dice.oneIn(4) ? dice.oneOf(cast.mayflies) : users.get();
  }

  private Call remark() {
    int size = dice.oneIn(30) ? Call.MAX_REMARK_BYTES : dice.oneOf(0, 1, 16, 64, 65);
    return new Call.Remark(dice.bytes(size), dice.nextBoolean());
  }

  /**
   * Some create an account, and some are too small to. They leave no user too poor for its fees.
   */
  private Call payment(boolean mayFail) {
    Key to = dice.oneIn(3) ? Key.fromBytes(dice.bytes(Key.BYTES)) : users.get().key();
    long value = Amounts.MINIMUM_BALANCE - (mayFail && dice.oneIn(5) ? 1 : 0);
    return new Call.Transfer(to, BigInteger.valueOf(value), dice.nextBoolean());
  }

  /** From about 40 on, their events no longer fit a dispatch's output (X4). */
  private Call payments() {
    int size =
        dice.oneIn(8) ? Call.MAX_BATCH : dice.oneIn(3) ? dice.nextInt(30, 60) : dice.nextInt(5);
    boolean mayFail = dice.nextBoolean();
    Supplier<Call> item =
        () ->
            dice.oneIn(3)
                ? new Call.Remark(dice.bytes(dice.nextInt(70)), dice.nextBoolean())
                : payment(mayFail);
    List<Call> items = Stream.generate(item).limit(size).toList();
    return dice.oneIn(3) ? new Call.Batch(items) : new Call.Payments(items, dice.nextBoolean());
  }

  private Call anyCall() {
    return dice.oneIn(3) ? payments() : dice.nextBoolean() ? payment(false) : calls.get();
  }

  private void open(Offer offer) {
    List<Sender> members = Stream.generate(users).limit(SIGNATORIES).toList();
    Multisig multisig =
        new Multisig(dice.nextInt(1, 4), members.stream().map(Sender::key).toList());
    Sender first = members.getFirst();
    List<Key> others = multisig.others(first.key());
    Call call = anyCall();
    long funds = dice.oneOf(1, 1000, 1000) * Amounts.MINIMUM_BALANCE;
    offer.add("funding a multisig", first, new Call.Transfer(multisig.account(), funds));
    if (multisig.threshold() == 1) {
      offer.add("multisig of one", first, new Multisig.RunAlone(others, call));
      return;
    }
    offer.add("multisig opened", first, new Multisig.Run(multisig.threshold(), others, null, call));
    if (pending.size() == MOST_PENDING) {
      pending.removeFirst();
    }
    pending.add(new Pending(multisig, members, offer.branch().head().number() + 1, call));
  }

  private void goOn(Offer offer) {
    if (pending.isEmpty()) {
      open(offer);
      return;
    }
    Pending operation = dice.oneOf(pending);
    Sender member = dice.oneOf(operation.members());
    int threshold = operation.multisig().threshold();
    List<Key> others = operation.multisig().others(member.key());
    long opened = operation.opened() + (dice.oneIn(10) ? 1 : 0);
    Hash hash = Hash.of(operation.call().encode());
    offer.add(
        "multisig approved",
        member,
        switch (dice.nextInt(4)) {
          case 0 -> new Multisig.Withdraw(threshold, others, opened, hash);
          case 1 -> new Multisig.Consent(threshold, others, opened, hash);
          default -> new Multisig.Run(threshold, others, opened, operation.call());
        });
  }

  private void sponsor(Offer offer) {
    Sender sponsor = users.get();
    Sender signer =
        dice.oneOf(
            dice.oneOf(
                List.of(cast.hoarders, cast.mayflies, cast.sr25519Signers, cast.ecdsaSigners)));
    long next =
        chain
            .read(offer.branch(), StorageItem.sponsoredNonce(signer.key()))
            .map(record -> new ScaleReader(record).u32())
            .orElse(0L);
    long nonce = dice.oneIn(5) ? Math.max(0, next + dice.oneOf(-1, 1)) : next;
    long lastBlock = offer.branch().head().number() + dice.oneOf(0, 1, 1, 100, 100);
    Call.Consented consented = new Call.Consented(signer.key(), nonce, lastBlock, anyCall());
    boolean isForAnother = dice.oneIn(8);
    byte[] message =
        consented.message(chain.genesis().hash(), isForAnother ? signer.key() : sponsor.key());
    Call call = new Call.Sponsored(signer.scheme(), signer.signer().apply(message), consented);
    if (isForAnother) {
      offer.addDoomed("signed for another sponsor", sponsor, call, sponsor::sign);
    } else {
      offer.add("sponsored", sponsor, call);
    }
  }
}
