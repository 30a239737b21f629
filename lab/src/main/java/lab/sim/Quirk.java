package lab.sim;

import kestrel.protocol.block.Body;
import kestrel.protocol.block.Transaction;
import lab.Dice;

/** The one bug that a client has, in a run with pairs. Some show only on a marked transaction. */
enum Quirk {
  NONE(Row.NOISE),
  /** It sends its signer wishes and requests at random, beside the true ones. */
  FLOODS(Row.NOISE),
  /** It says everything many times. */
  REPEATS(Row.NOISE),
  /** It refuses wishes that were never made, and bans blocks that do not exist. */
  BANS_AT_RANDOM(Row.NOISE),
  /** It refuses one in eight of the wishes that it should consent to. */
  REFUSES_AT_RANDOM(Row.NOISE),

  CRASHES(Row.FALLS_BEHIND),
  /** It executes nothing more, but goes on gossiping and talking to its signer. */
  HANGS(Row.FALLS_BEHIND),
  /** Each block takes it from a tenth of a slot to several slots. */
  SLOW(Row.FALLS_BEHIND),
  /** It hears nothing from its peers. */
  DEAF(Row.FALLS_BEHIND),

  EMPTY_POOL(Row.BUILDS_BADLY),
  /** It puts one transaction in a block. */
  SHORT_BLOCKS(Row.BUILDS_BADLY),
  /** What it builds has the wrong root, unless it is empty. */
  INVALID_DRAFTS(Row.BUILDS_BADLY),

  /** Its trie gives another root, so each client rejects the other's blocks with a marked one. */
  MISCOUNTS(Row.MISJUDGES_SOME),
  /** It leaves a marked one out, and rejects blocks with it. */
  REFUSES(Row.MISJUDGES_SOME),

  WRONG_ROOTS(Row.MISJUDGES_ALL),
  /** It takes other keys for the authors. */
  WRONG_SCHEDULE(Row.MISJUDGES_ALL),
  /** Its ghost is always F. */
  WRONG_GHOST(Row.MISJUDGES_ALL);

  /** The rows of the promise in docs/pairs.md. */
  enum Row {
    NOISE,
    FALLS_BEHIND,
    BUILDS_BADLY,
    MISJUDGES_SOME,
    MISJUDGES_ALL
  }

  private static final int MARKED_BYTES = 40;

  final Row row;

  Quirk(Row row) {
    this.row = row;
  }

  /** Whether a node that has it cannot be expected to follow the chain. */
  boolean isFatal() {
    return row == Row.FALLS_BEHIND || row == Row.MISJUDGES_ALL;
  }

  /** Whether a node that has it may rightly be found absent. */
  boolean makesLate() {
    return this == CRASHES || this == HANGS || this == SLOW;
  }

  /** Whether one node of its pair refuses something, or finds another root. */
  boolean causesDispute() {
    return row == Row.MISJUDGES_SOME || this == INVALID_DRAFTS || this == REFUSES_AT_RANDOM;
  }

  /** Whether a marked transaction sets it off. */
  boolean needsMark() {
    return this == CRASHES || this == HANGS || row == Row.MISJUDGES_SOME;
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
