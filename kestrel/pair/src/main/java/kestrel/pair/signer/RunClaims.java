package kestrel.pair.signer;

import java.util.HashSet;
import java.util.Set;
import kestrel.crypto.Key;
import kestrel.protocol.block.Header;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.wire.BoundedMap;
import org.jspecify.annotations.Nullable;

/** The claims that the signer has drawn in its present run, which no earlier block can echo. */
final class RunClaims {
  private static final int RUNS_KEPT = 4096;

  private final Set<Long> nodesRuns = BoundedMap.newSet(RUNS_KEPT);
  private final Set<Key> keys = new HashSet<>();
  private long lowestBase = Long.MAX_VALUE;

  /** Those drawn since a key last came, if one has. A node's run is older than that key (G14). */
  private @Nullable Set<Claim> sinceKeyCame;

  void add(Key key, Claim drawn) {
    keys.add(key);
    nodesRuns.add(drawn.run());
    lowestBase = Math.min(lowestBase, drawn.base());
    if (sinceKeyCame != null) {
      sinceKeyCame.add(drawn);
    }
  }

  void noteKeyCome() {
    sinceKeyCame = BoundedMap.newSet(RUNS_KEPT);
    lowestBase = Long.MAX_VALUE;
  }

  void forget(Key key) {
    keys.remove(key);
  }

  boolean hasAnyOf(Key key) {
    return keys.contains(key);
  }

  void clear() {
    keys.clear();
    nodesRuns.clear();
    sinceKeyCame = null;
    lowestBase = Long.MAX_VALUE;
  }

  boolean isAnyEchoedBy(Header block) {
    Set<Claim> whole = sinceKeyCame;
    return block.echo().stream()
        .map(Claim::of)
        .anyMatch(
            echoed -> whole == null ? nodesRuns.contains(echoed.run()) : whole.contains(echoed));
  }

  boolean mayBeEchoedBelow(Header block) {
    return block.number() - 1 > lowestBase;
  }
}
