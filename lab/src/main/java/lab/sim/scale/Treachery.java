package lab.sim.scale;

import java.util.BitSet;
import java.util.List;
import kestrel.protocol.wire.HaveTransactions;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.Transactions;
import kestrel.protocol.wire.Votes;
import org.jspecify.annotations.Nullable;

/**
 * What a root or a hub does to all that it passes along the trees (N17). It goes on saying that all
 * is well.
 */
enum Treachery {
  /** It passes on no vote and no transaction. */
  STALL,
  /** It holds each for 300 ms. */
  SLOW,
  /** It leaves out two members' votes in five, which is enough to stop a quorum. */
  CENSOR_VOTES,
  /** It leaves out one transaction in ten, which is too few for a child to notice. */
  CENSOR_PAYMENTS,
  /** It shows every vote that it has, and sends none. */
  LIE;

  long delayMicros(Message message) {
    return this == SLOW && isCarried(message) ? 300_000 : 0;
  }

  @Nullable Message spoil(Message message, int members) {
    return switch (message) {
      case Message any when this == STALL && isCarried(any) -> null;
      case Votes votes when this == LIE ->
          Votes.of(votes.ballot(), members, BitSet.valueOf(votes.have()), new BitSet(), List.of());
      case Votes votes when this == CENSOR_VOTES -> censored(votes, members);
      case Transactions batch when this == CENSOR_PAYMENTS ->
          new Transactions(
              batch.transactions().stream().filter(each -> isPassed(each.shortId())).toList());
      case HaveTransactions offer when this == CENSOR_PAYMENTS ->
          new HaveTransactions(offer.shortIds().stream().filter(Treachery::isPassed).toList());
      default -> message;
    };
  }

  private static boolean isCarried(Message message) {
    return message instanceof Votes
        || message instanceof Transactions
        || message instanceof HaveTransactions;
  }

  private static boolean isPassed(long shortId) {
    return shortId % 10 != 0;
  }

  private static Votes censored(Votes votes, int members) {
    BitSet all = BitSet.valueOf(votes.included());
    BitSet have = BitSet.valueOf(votes.have());
    BitSet included = (BitSet) all.clone();
    for (int member = 0; member < members; member += 5) {
      have.clear(member, member + 2);
      included.clear(member, member + 2);
    }
    return Votes.of(
        votes.ballot(),
        members,
        have,
        included,
        included.stream()
            .mapToObj(member -> votes.signatures().get(all.get(0, member).cardinality()))
            .toList());
  }
}
