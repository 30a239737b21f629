package kestrel.accepted;

import java.util.List;
import java.util.Set;
import kestrel.protocol.block.Header;
import kestrel.protocol.wire.CopyName;
import kestrel.protocol.wire.KeptPage;

/**
 * Makes the copies of nodes that have gone this node's own, so that each gets a second copy again
 * (N15.5). The pool's lock guards it.
 */
record Adoption(Records records, Header head) {
  /** One that never expires could go from keeper to keeper, and in the end fill every room. */
  private static final long MAX_LASTING_BYTES = KeptPage.PAGE_BYTES;

  void ofAllBut(Set<CopyName> present) {
    List<KeptTransaction> orphans = records.all().filter(kept -> isOrphan(kept, present)).toList();
    if (orphans.isEmpty()) {
      return;
    }
    long lastingBytes =
        records.all().filter(KeptTransaction::isOwn).mapToLong(this::lastingBytesOf).sum();
    for (KeptTransaction orphan : orphans) {
      if (lastingBytesOf(orphan) == 0 || lastingBytes < MAX_LASTING_BYTES) {
        lastingBytes += lastingBytesOf(orphan);
        records.addOwner(orphan, CopyName.SELF);
      }
    }
  }

  /** Own ones lead first, so adopting a rival that does not lead would put it ahead. */
  private static boolean isOrphan(KeptTransaction kept, Set<CopyName> present) {
    for (CopyName owner : kept.owners) {
      if (owner.equals(CopyName.SELF) || present.contains(owner)) {
        return false;
      }
    }
    return !kept.isHearsay && kept.record.leader() == kept;
  }

  private long lastingBytesOf(KeptTransaction kept) {
    return kept.hasExpiredAt(head.number() + AcceptedRoom.LIFETIME_BLOCKS)
        ? 0
        : kept.transaction.encodedLength();
  }
}
