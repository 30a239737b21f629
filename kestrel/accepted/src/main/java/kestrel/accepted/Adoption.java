package kestrel.accepted;

import java.util.List;
import java.util.Set;
import kestrel.protocol.wire.CopyName;

/**
 * Makes the copies of nodes that have gone this node's own, so that each gets a second copy again
 * (N15.5). The pool's lock guards it.
 */
record Adoption(Records records) {
  void ofAllBut(Set<CopyName> present) {
    List<KeptTransaction> orphans = records.all().filter(kept -> isOrphan(kept, present)).toList();
    orphans.forEach(orphan -> records.addOwner(orphan, CopyName.SELF));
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
}
