package kestrel.signer.pair;

import kestrel.signer.FollowedSetFile;
import kestrel.signer.FollowedSetFile.FollowedSet;
import org.jspecify.annotations.Nullable;

/** Writes a frontier's set when it changes, but no oftener than a liar may keep the disk busy. */
final class SavedFrontier {
  final Frontier frontier;
  private final FollowedSetFile file;
  private final Allowance writes;
  private @Nullable FollowedSet saved;

  SavedFrontier(Frontier frontier, FollowedSetFile file, long slotMillis) {
    this.frontier = frontier;
    this.file = file;
    this.writes = new Allowance(2, 1, slotMillis);
  }

  void saveIfChanged(long nowMillis) {
    if (frontier.followed() instanceof FollowedSet set
        && !set.equals(saved)
        && writes.take(nowMillis)) {
      file.save(set);
      saved = set;
    }
  }
}
