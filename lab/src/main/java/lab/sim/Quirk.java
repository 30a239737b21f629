package lab.sim;

import kestrel.protocol.block.Body;
import kestrel.protocol.block.Transaction;
import lab.Dice;

/** What the second client of a run with pairs does on meeting a marked transaction. */
enum Quirk {
  NONE,
  /** It computes another root, so each client rejects the other's blocks with one. */
  MISCOUNTS,
  /** It leaves it out, and rejects blocks with it. */
  REFUSES,
  CRASHES,
  /** It executes nothing more, but goes on gossiping and talking to its signer. */
  HANGS;

  private static final int MARKED_BYTES = 40;

  boolean isFatal() {
    return this == CRASHES || this == HANGS;
  }

  static Transaction marked(Dice dice) {
    return Transaction.ofContent(dice.bytes(MARKED_BYTES));
  }

  static boolean isMarked(Transaction transaction) {
    return transaction.encodedLength() == MARKED_BYTES + 1;
  }

  static boolean hasMarked(Body body) {
    return body.transactions().stream().anyMatch(Quirk::isMarked);
  }
}
