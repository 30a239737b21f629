package lab.up;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import kestrel.protocol.OperatorError;
import lab.Folders;
import lab.load.Endpoint;
import lab.network.NodePlan;
import lab.network.NodeProcess;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Nodes that were started together on a new chain. */
final class LocalNetwork implements AutoCloseable {
  record Member(NodePlan plan, NodeProcess process, Endpoint endpoint) {
    /** Null if the node does not answer. */
    @Nullable JsonNode status() {
      return endpoint.rpc().call("tessera_status").exceptionally(_ -> null).join();
    }
  }

  private static final long POLL_MILLIS = 200;

  private final List<Member> members = new ArrayList<>();

  LocalNetwork(List<NodePlan> plans, Path folder, Path genesis) throws IOException {
    for (NodePlan plan : plans) {
      Path home = folder.resolve(plan.name());
      deleteEarlierNode(home);
      plan.writeTo(home, genesis);
      NodeProcess process = NodeProcess.start(plan.client(), home, NodeProcess.SHARING, "run");
      members.add(new Member(plan, process, Endpoint.of(plan)));
    }
  }

  List<Member> members() {
    return members;
  }

  /** Waits until every node answers, and says whether all started in time to vote at once (S2). */
  boolean awaitStart() throws InterruptedException {
    boolean inTime = true;
    for (Member member : members) {
      JsonNode status;
      while ((status = member.status()) == null) {
        if (!member.process().isAlive()) {
          throw new OperatorError(
              member.plan().name() + " did not start. See " + member.process().log());
        }
        Thread.sleep(POLL_MILLIS);
      }
      inTime &= status.path("keys").valueStream().allMatch(key -> key.path("voting").asBoolean());
    }
    return inTime;
  }

  @Override
  public void close() {
    members.forEach(member -> member.endpoint().rpc().close());
    NodeProcess.stopAll(members.stream().map(Member::process).toList());
  }

  private static void deleteEarlierNode(Path home) throws IOException {
    if (Files.exists(home.resolve("node.toml"))) {
      Folders.delete(home);
    }
  }
}
