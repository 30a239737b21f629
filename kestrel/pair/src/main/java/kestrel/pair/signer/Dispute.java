package kestrel.pair.signer;

import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.pair.Reply;
import kestrel.protocol.pair.Wish;
import kestrel.protocol.vote.Ballot;

/** What the two nodes have lately disagreed on, in words for an operator (G11). */
final class Dispute {
  private static final int LASTS_UNITS = 16;

  private final long unitMillis;
  private String text = "";
  private long wordedMillis;
  private long endsMillis;
  private long count;

  Dispute(ChainParams params) {
    this.unitMillis = params.unitMillis();
  }

  /** Empty if there is none. */
  String text(long nowMillis) {
    return nowMillis < endsMillis ? text : "";
  }

  boolean isOn(long nowMillis) {
    return nowMillis < endsMillis;
  }

  /** How many have been worded, which is at most one a slot. */
  long count() {
    return count;
  }

  void end() {
    endsMillis = 0;
  }

  void refused(Seat by, Seat wisher, Wish wish, Reply.Refusal refusal, long nowMillis) {
    String what = refusal.block().equals(wish.id()) ? "that" : "block " + refusal.block();
    raise(
        nowMillis,
        () ->
            "%s wishes %s, and %s refuses %s: %s"
                .formatted(wisher.client, describe(wish), by.client, what, refusal.rule()));
  }

  void stuck(Seat by, Seat wisher, Wish wish, Reply.Wait wait, long nowMillis) {
    String why =
        switch (wait) {
          case TIME -> "finds that its time has not come (B1)";
          case BLOCK -> "cannot get that block";
          case VOTES -> "counts the votes otherwise (F4), " + whereIs(by);
          case BETTER -> "prefers another block (B6), " + whereIs(by);
          case WORK -> "is busy";
        };
    raise(
        nowMillis,
        () -> "%s wishes %s, and %s %s".formatted(wisher.client, describe(wish), by.client, why));
  }

  void differed(Seat one, Seat other, Body body, long nowMillis) {
    List<Hash> hashes = body.transactions().stream().limit(8).map(Transaction::hash).toList();
    String what = hashes.isEmpty() ? "an empty block" : "a trial block of transactions " + hashes;
    raise(
        nowMillis,
        () ->
            "%s and %s get different state roots for %s".formatted(one.client, other.client, what));
  }

  void absent(Seat seat, String trouble, long nowMillis) {
    raise(nowMillis, () -> "%s is absent, and %s".formatted(seat.client, trouble));
  }

  /** The words change once a slot at most, since each change is logged three times over. */
  private void raise(long nowMillis, Supplier<String> words) {
    if (!isOn(nowMillis) || nowMillis - wordedMillis >= unitMillis) {
      text = words.get();
      wordedMillis = nowMillis;
      count++;
    }
    endsMillis = nowMillis + LASTS_UNITS * unitMillis;
  }

  private static String describe(Wish wish) {
    return switch (wish) {
      case Wish.ToVote(Ballot ballot, _) ->
          "a %s for %s in %s"
              .formatted(
                  ballot.kind().name().toLowerCase(Locale.ROOT),
                  ballot.target(),
                  ballot.position());
      case Wish.ToSeal seal ->
          "to seal a draft on %s in slot %d".formatted(seal.base(), seal.slot());
    };
  }

  private static String whereIs(Seat seat) {
    return seat.progress == null ? "" : "being in " + seat.progress.position();
  }
}
