package lab.diff;

import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import kestrel.crypto.Hash;
import kestrel.crypto.Signature;
import kestrel.crypto.SigningKey;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.ScaleReader;
import kestrel.wallet.Call;
import kestrel.wallet.Draft;
import lab.Dice;
import lab.ledger.OddSigners;
import lab.ledger.Sender;
import lab.wasm.Mutations;

/** Transactions that admit must refuse, leaving no trace in the block being built (X5). */
final class Noise {
  private final Dice dice;

  Noise(Dice dice) {
    this.dice = dice;
  }

  void add(Offer offer, Sender sender, Call call) {
    long seed = dice.nextLong();
    switch (dice.nextInt(8)) {
      case 0 ->
          offer.addDoomed(
              "damaged bytes", sender, call, draft -> damaged(sender.sign(draft), seed));
      case 1 ->
          offer.addDoomed("unreduced signature", sender, call, draft -> unreduced(sender, draft));
      case 2 -> offer.addDoomed("future nonce", sender, call, withNonce(sender, 1));
      case 3 ->
          offer
              .add(Traffic.EVERYDAY, sender, call)
              .addDoomed("replayed", sender, call, withNonce(sender, -1));
      case 4 ->
          offer.addDoomed(
              "another chain's",
              sender,
              call,
              draft -> sender.sign(new Draft(Hash.ZERO, draft.nonce(), call)));
      case 5 -> offer.addDoomed("call out of bounds", sender, outOfBounds(), sender::sign);
      case 6 -> {
        Sender stranger = Sender.of(SigningKey.fromSeed(dice.bytes(SigningKey.SEED_BYTES)));
        offer.addDoomed("no account", stranger, call, stranger::sign);
      }
      default -> {
        Transaction junk = Transaction.ofContent(dice.bytes(dice.oneOf(0, 1, 63, 64, 200)));
        offer.addDoomed("junk", sender, call, _ -> junk);
      }
    }
  }

  private Call outOfBounds() {
    Call small = new Call.Delete(new byte[0]);
    return dice.oneOf(
        List.of(
            new Call.Delete(new byte[Call.MAX_KEY_BYTES + 1]),
            new Call.ClearFrom(new byte[0], Call.MAX_CLEARED + 1),
            new Call.Compute(0, 0, 0, 0, 1_000_000_001),
            new Call.Batch(List.of(new Call.Batch(List.of(small)))),
            new Call.Batch(Collections.nCopies(Call.MAX_BATCH + 1, small))));
  }

  private static Function<Draft, Transaction> withNonce(Sender sender, int shift) {
    return draft -> sender.sign(new Draft(draft.genesis(), draft.nonce() + shift, draft.call()));
  }

  private static Transaction unreduced(Sender sender, Draft draft) {
    return draft.withSignature(
        sender.key(),
        OddSigners.unreduced(Signature.fromBytes(sender.signer().apply(draft.message()))));
  }

  private static Transaction damaged(Transaction transaction, long seed) {
    byte[] content = ScaleReader.decode(transaction.encode(), ScaleReader::bytes);
    return Transaction.ofContent(Mutations.damaged(content, new SplittableRandom(seed)));
  }
}
