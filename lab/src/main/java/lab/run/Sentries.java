package lab.run;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import kestrel.protocol.OperatorError;
import lab.scenario.Member;

/** Has hidden nodes and their sentries pin each other, as docs/sentries.md tells an operator to. */
final class Sentries {
  private Sentries() {}

  static void introduce(Site site, List<LiveNode> nodes) throws IOException, InterruptedException {
    Map<Integer, String> identities = new ConcurrentHashMap<>();
    List<LiveNode> pinning =
        nodes.stream().filter(node -> !site.plan().pinnedBy(node.member()).isEmpty()).toList();
    Activities.onAll(
        pinning, node -> identities.put(node.member().index(), node.home().identity()));
    for (LiveNode node : pinning) {
      boolean isHidden = node.member().isHidden();
      List<String> pins =
          site.plan().pinnedBy(node.member()).stream()
              .map(peer ->
                  identityOf(peer, identities)
                      + (isHidden ? "@" + site.venue().advertised(peer) : ""))
              .toList();
      node.home()
          .configure(
              node.home().client(),
              Map.of("network.pinned", pins, "network.pinned_only", isHidden));
    }
  }

  private static String identityOf(Member node, Map<Integer, String> identities) {
    if (!(identities.get(node.index()) instanceof String identity)) {
      throw new OperatorError(node.name() + " must be on the host of the nodes that pin it");
    }
    return identity;
  }
}
