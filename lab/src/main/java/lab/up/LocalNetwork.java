package lab.up;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import kestrel.protocol.OperatorError;
import lab.Folders;
import lab.load.Endpoint;
import lab.network.NodePlan;
import lab.network.NodeProcess;
import lab.network.SignerPlan;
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

  record Pair(SignerPlan signer, List<NodePlan> nodes) {}

  private static final long POLL_MILLIS = 200;

  private final List<Member> members = new ArrayList<>();

  private final List<NodeProcess> signers = new ArrayList<>();
  private final Path folder;
  private final Path genesis;

  LocalNetwork(List<NodePlan> singles, List<Pair> pairs, Path folder, Path genesis)
      throws IOException {
    this.folder = folder;
    this.genesis = genesis;
    List<NodePlan> plans = new ArrayList<>(singles);
    for (NodePlan plan : singles) {
      write(plan);
    }
    for (Pair pair : pairs) {
      plans.addAll(introduce(pair));
      signers.add(pair.signer().start());
    }
    plans.sort(Comparator.comparingInt(plan -> plan.rpc().port()));
    for (NodePlan plan : plans) {
      members.add(new Member(plan, launch(plan, "run"), Endpoint.of(plan)));
    }
  }

  private List<NodePlan> introduce(Pair pair) throws IOException {
    SignerPlan signer = pair.signer();
    deleteEarlierNode(signer.folder());
    Map<String, Object> settings = signer.settingsOfNode(signer.listen());
    List<NodePlan> plans = pair.nodes().stream().map(plan -> plan.withSigner(settings)).toList();
    for (NodePlan plan : plans) {
      write(plan);
    }
    signer.write(genesis, plans.stream().map(plan -> launch(plan, "identity")).toList());
    return plans;
  }

  private void write(NodePlan plan) throws IOException {
    deleteEarlierNode(folder.resolve(plan.name()));
    plan.writeTo(folder.resolve(plan.name()), genesis);
  }

  private NodeProcess launch(NodePlan plan, String command) {
    return NodeProcess.start(
        plan.client(), folder.resolve(plan.name()), NodeProcess.SHARING, command);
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
      inTime &=
          member.plan().seeds().isEmpty()
              || status.path("keys").valueStream().allMatch(key -> key.path("voting").asBoolean());
    }
    return inTime;
  }

  @Override
  public void close() {
    members.forEach(member -> member.endpoint().rpc().close());
    NodeProcess.stopAll(members.stream().map(Member::process).toList());
    NodeProcess.stopAll(signers);
  }

  private static void deleteEarlierNode(Path home) throws IOException {
    if (Files.exists(home.resolve("node.toml"))) {
      Folders.delete(home);
    }
  }
}
