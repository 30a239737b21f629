package kestrel.node.monitor;

import java.util.HashSet;
import java.util.Set;
import kestrel.engine.Engine;
import kestrel.engine.api.Unreached;
import kestrel.node.activity.LogAllowance;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Logs, once, why a peer that the operator named is not connected, and an identity that is shared.
 */
final class PeerWarnings {
  private static final Logger log = LoggerFactory.getLogger(PeerWarnings.class);

  private final LogAllowance allowance = new LogAllowance();
  private Set<Unreached> said = Set.of();
  private boolean wasShared;

  void look(Engine engine) {
    Set<Unreached> now = new HashSet<>();
    for (Unreached each : engine.unreached()) {
      if (each.kind() != Unreached.Kind.DISCOVERED && now.add(each) && !said.contains(each)) {
        log.atLevel(allowance.take(Level.INFO))
            .addKeyValue("peer", each.peer())
            .log("Cannot reach {}: {}", each.peer(), each.why());
      }
    }
    said = now;
    if (engine.isIdentityShared() && !wasShared) {
      log.warn(
          "Another node has the same identity as this one, so peers drop each for the other. On the one whose data folder is a copy, delete the file identity there, and restart it");
    }
    wasShared = engine.isIdentityShared();
  }
}
