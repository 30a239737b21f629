package kestrel.cli;

import java.util.concurrent.Callable;
import kestrel.crypto.Key;
import kestrel.node.monitor.PeerReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.json.JsonMapper;

@Command(
    name = "peers",
    description = "Lists a running node's peers, and says why others are not connected.")
final class PeersCommand implements Callable<Integer> {
  @Mixin private RunningNode node;

  @Override
  public Integer call() throws InterruptedException {
    PeerReport report =
        JsonMapper.shared().treeToValue(node.askAsOperator("tessera_peers"), PeerReport.class);
    say("This node is " + report.identity());
    if (report.sharedIdentity()) {
      say(
          "Another node has the same identity. Delete the file identity in the copied data folder.");
    }
    say("Connected: " + report.connected().size());
    report.connected().forEach(peer -> say(line(peer)));
    say("Not connected: " + report.unreached().size());
    report
        .unreached()
        .forEach(peer -> say("  %s (%s): %s".formatted(peer.peer(), peer.kind(), peer.why())));
    return 0;
  }

  @Command(
      description =
          "Keeps a peer connected until the node restarts. One with an identity is pinned.")
  void add(
      @Mixin RunningNode running,
      @Parameters(
              paramLabel = "PEER",
              description = "HOST:PORT, 0xIDENTITY, or 0xIDENTITY@HOST:PORT.")
          String peer)
      throws InterruptedException {
    running.askAsOperator("tessera_addPeer", peer);
    say(
        "Added until the node restarts. To keep it, put it in network.pinned or network.boot_nodes.");
  }

  @Command(
      description = "Disconnects a peer, and refuses it until it is added or the node restarts.")
  void drop(
      @Mixin RunningNode running,
      @Parameters(paramLabel = "0xIDENTITY", description = "As the list shows it.") Key identity)
      throws InterruptedException {
    running.askAsOperator("tessera_dropPeer", identity.toString());
    say("Dropped until it is added again, or the node restarts.");
  }

  private static String line(PeerReport.Present peer) {
    return "  %s  %-4s %-21s  head %d, finalized %d  %s%s%s"
        .formatted(
            peer.identity(),
            peer.dialled() ? "to" : "from",
            peer.address(),
            peer.head(),
            peer.finalized(),
            peer.pinned() ? "pinned  " : "",
            peer.member() ? "validator  " : "",
            peer.client());
  }

  private static void say(String line) {
    System.out.println(PlainErrors.printable(line));
  }
}
