package lab.network;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import kestrel.protocol.OperatorError;
import kestrel.protocol.wire.Address;
import kestrel.transport.Identity;

/** A {@code kestrel signer} in a folder of its own, laid out like a node's. */
public record SignerPlan(
    Path folder, Address listen, Address http, List<byte[]> seeds, boolean failsOver) {
  private static final Map<String, String> SMALL =
      Map.of("KESTREL_OPTS", "-Xmx128m -XX:+UseSerialGC");

  /** What a node's configuration needs in place of keys, if it dials this address. */
  public Map<String, Object> settingsOfNode(Address dialled) throws IOException {
    Identity identity = Identity.loadOrCreate(Files.createDirectories(folder).resolve("identity"));
    return Map.of(
        "validator.signer", dialled.toString(),
        "validator.signer_identity", identity.key().toString());
  }

  /**
   * @param askings a run of {@code identity} for each of its nodes
   */
  public void write(Path genesis, List<NodeProcess> askings) throws IOException {
    List<String> nodes = new ArrayList<>();
    for (NodeProcess asking : askings) {
      if (asking.exit().join() != 0) {
        throw new OperatorError("a node did not print its identity; see " + asking.log());
      }
      nodes.add(Files.readAllLines(asking.log()).getLast());
    }
    Map<String, Object> all = new TreeMap<>();
    all.put("genesis", genesis.toAbsolutePath().toString());
    all.put("data", "data");
    all.put("http.listen", http.toString());
    all.put("signer.listen", listen.toString());
    all.put("signer.nodes", nodes);
    all.put("signer.fail_over", failsOver);
    all.put("signer.identity_file", "identity");
    NodePlan.writeSeeds(folder, seeds, all);
    NodePlan.writeToml(folder, all);
  }

  public NodeProcess choose(String client) {
    return NodeProcess.start(Client.KESTREL, folder, SMALL, "signer", "--choose", client);
  }

  /** Retires the keys of the stopped signer in that folder, and writes their history. */
  public static NodeProcess export(Path folder, Path file) {
    return NodeProcess.start(
        Client.KESTREL, folder, SMALL, "history", "export", "--file", file.toString());
  }

  public NodeProcess start() {
    return start(Build.CURRENT);
  }

  public NodeProcess start(Build build) {
    return NodeProcess.startUnder(List.of(), build, Client.KESTREL, folder, SMALL, "signer");
  }
}
