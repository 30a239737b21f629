package kestrel.pair.signer;

import kestrel.signer.FollowedSetFile;
import kestrel.signer.FollowedSetFile.FollowedSet;

/** Writes a frontier's set when it changes, but no oftener than a liar may keep the disk busy. */
final class SavedFrontier {
  private final Frontier frontier;
  private final FollowedSetFile file;
  private final Allowance writes;
  private FollowedSet saved;

  /** The frontier has yet to begin, and genesis's set needs no file. */
  SavedFrontier(Frontier frontier, FollowedSetFile file, long unitMillis) {
    this.frontier = frontier;
    this.file = file;
    this.saved = frontier.followed();
    this.writes = new Allowance(2, 1, unitMillis);
  }

  void saveIfChanged(long nowMillis) {
    FollowedSet set = frontier.followed();
    if (!set.equals(saved) && writes.take(nowMillis)) {
      file.save(set);
      saved = set;
    }
  }
}
