package kestrel.accepted;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import kestrel.accepted.SavedTransaction.SenderNonce;
import kestrel.txpool.Tips;
import org.jspecify.annotations.Nullable;

/** All that this node has taken for one sender and nonce. Only finality closes it (R5). */
final class NonceRecord {
  static final long NEVER = -1;

  final SenderNonce senderNonce;

  /** Oldest first. */
  final List<KeptTransaction> rivals = new ArrayList<>(1);

  /** The one that an unfinalized block of the head's chain holds. */
  @Nullable KeptTransaction included;

  /** The F at which it was last judged. Only {@link Resubmitter} uses it. */
  long judgedAt = NEVER;

  NonceRecord(SenderNonce senderNonce) {
    this.senderNonce = senderNonce;
  }

  List<KeptTransaction> setAside() {
    return rivals.stream().filter(kept -> kept.isSetAside && kept.death == null).toList();
  }

  /** The one to offer. Null if all are dead or set aside. */
  @Nullable KeptTransaction leader() {
    return leaderWithout(Set.of());
  }

  @Nullable KeptTransaction leaderWithout(Set<KeptTransaction> passed) {
    return leaderAfter(leaderAfter(null, true, passed), false, passed);
  }

  /** The node's own come first, and only one that can replace the leader so far takes over. */
  private @Nullable KeptTransaction leaderAfter(
      @Nullable KeptTransaction first, boolean areOwn, Set<KeptTransaction> passed) {
    KeptTransaction leader = first;
    for (KeptTransaction rival : rivals) {
      if (rival.mayLead()
          && !passed.contains(rival)
          && rival.isOwn() == areOwn
          && (leader == null || Tips.refusal(rival.tip, leader.tip) == null)) {
        leader = rival;
      }
    }
    return leader;
  }
}
