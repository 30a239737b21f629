package kestrel.pair.signer;

import java.util.HashSet;
import java.util.Set;
import kestrel.crypto.Key;
import kestrel.protocol.block.Header;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.wire.BoundedMap;

/** The claims that the signer has drawn in its present run, which no earlier block can echo. */
final class RunClaims {
  private static final int RUNS_KEPT = 4096;

  private final Set<Long> nodesRuns = BoundedMap.newSet(RUNS_KEPT);
  private final Set<Key> keys = new HashSet<>();
  private long lowestBase = Long.MAX_VALUE;

  void add(Key key, Claim drawn) {
    keys.add(key);
    nodesRuns.add(drawn.run());
    lowestBase = Math.min(lowestBase, drawn.base());
  }

  boolean hasAnyOf(Key key) {
    return keys.contains(key);
  }

  void clear() {
    keys.clear();
    nodesRuns.clear();
    lowestBase = Long.MAX_VALUE;
  }

  boolean isAnyEchoedBy(Header block) {
    return block.echo().stream().anyMatch(value -> nodesRuns.contains(Claim.of(value).run()));
  }

  boolean mayBeEchoedBelow(Header block) {
    return block.number() - 1 > lowestBase;
  }
}
