package lab.samples;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import kestrel.conformance.Json;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.crypto.SigningKey;
import kestrel.protocol.OperatorError;
import kestrel.protocol.block.Transaction;
import kestrel.wallet.Amounts;
import kestrel.wallet.Call;
import kestrel.wallet.Draft;
import lab.Folders;
import lab.ledger.Accounts;
import lab.ledger.Program;
import lab.load.Ticket;
import lab.load.Wallet;
import lab.network.Build;
import lab.run.LiveNode;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "sample",
    description =
        "Runs a small network of an earlier commit, and packs its data folders into lab/samples, for the test of stored formats.")
public final class SampleCommand implements Callable<Integer> {
  private static final long LEAD_MILLIS = 40_000;
  private static final int NOTICE_BLOCKS = 6;
  private static final Accounts USERS = Accounts.users(SampleNetwork.SEED, 8);

  @Parameters(paramLabel = "COMMIT", description = "Its hash.")
  private String commit;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Build build = new Build(commit);
    build.ensure();
    Path folder = Files.createTempDirectory("sample");
    try (SampleNetwork network = new SampleNetwork(folder, overrides())) {
      makeHistory(network, Program.NEXT.codeIn(build.path("")));
      ObjectNode expected = Json.object().set("pending", stopWithPendingPayments(network));
      pack(folder);
      network.signer().start();
      expected.set("nodes", network.describe());
      Json.write(SampleNetwork.SAMPLES.resolve(commit + ".json"), expected);
    }
    Folders.delete(folder);
    System.out.printf("Wrote %s.tar.gz and %s.json in %s%n", commit, commit, SampleNetwork.SAMPLES);
    return 0;
  }

  private List<String> overrides() {
    long offsetMillis = SampleNetwork.GENESIS_MILLIS - LEAD_MILLIS - System.currentTimeMillis();
    List<String> all = new ArrayList<>(List.of("chain.commit='%s'".formatted(commit)));
    for (String group : List.of("kestrel", "ordo", "pair")) {
      all.add("groups.%s.commit='%s'".formatted(group, commit));
      all.add("groups.%s.settings.test.clock_offset_millis=%d".formatted(group, offsetMillis));
    }
    return all;
  }

  private static void makeHistory(SampleNetwork network, byte[] program)
      throws IOException, InterruptedException {
    System.out.println("Starting the network...");
    for (LiveNode node : network.sampled()) {
      node.start(List.of());
    }
    for (LiveNode node : network.sampled()) {
      SampleNetwork.awaitVoting(node);
    }
    System.out.println("Paying, and upgrading the program...");
    LiveNode first = network.sampled().getFirst();
    JsonNode before = SampleNetwork.call(first, "state_getRuntimeVersion");
    Accounts council = Accounts.council(SampleNetwork.SEED);
    finalize(network, USERS.signer(0), payment());
    long at =
        NOTICE_BLOCKS + finalize(network, council.signer(1), new Call.Approve(Hash.of(program)));
    finalize(network, council.signer(0), new Call.Upgrade(program, at));
    SampleNetwork.await(first, "upgrade", status -> SampleNetwork.finalizedIn(status) > at);
    finalize(network, USERS.signer(1), payment());
    if (SampleNetwork.call(first, "state_getRuntimeVersion").equals(before)) {
      throw new OperatorError("the program was not upgraded");
    }
  }

  /** Gives the payments in hex, by the name of the node that accepted each. */
  private static ObjectNode stopWithPendingPayments(SampleNetwork network) {
    network.signer().shutDown();
    network.nodes("kestrel", "ordo").forEach(LiveNode::stop);
    ObjectNode pending = Json.object();
    for (LiveNode node : network.nodes("pair")) {
      SigningKey sender = USERS.signer(2 + pending.size());
      String hex = Hex.encode(sign(network, sender, payment()).encode());
      SampleNetwork.call(node, "author_submitExtrinsic", hex);
      pending.put(node.name(), hex);
    }
    network.nodes("pair").forEach(LiveNode::stop);
    return pending;
  }

  /** The lab writes each node's configuration afresh, and logs are of no account. */
  private void pack(Path folder) throws IOException {
    SampleNetwork.tar(
        "--create",
        "--gzip",
        "--owner=0",
        "--group=0",
        "--exclude=node.*",
        "--exclude=seeds.txt",
        "--exclude=test-hooks.json",
        "--exclude=LOG*",
        "--file=" + SampleNetwork.SAMPLES.resolve(commit + ".tar.gz"),
        "--directory=" + folder,
        "genesis.bin",
        "nodes");
  }

  /** Gives the number of the last finalized block once the call is final. */
  private static long finalize(SampleNetwork network, SigningKey sender, Call call)
      throws InterruptedException {
    LiveNode node = network.sampled().getFirst();
    try (Wallet wallet = new Wallet(List.of(node.endpoint()), Wallet.Resending.NEVER)) {
      Ticket ticket = wallet.send(sign(network, sender, call), 0, 0);
      return SampleNetwork.finalizedIn(
          SampleNetwork.await(node, "finalize a call", _ -> ticket.notice() != null));
    }
  }

  /** Each sender sends once. */
  private static Transaction sign(SampleNetwork network, SigningKey sender, Call call) {
    return new Draft(network.genesisHash(), 0, call).sign(sender);
  }

  private static Call payment() {
    return new Call.Transfer(USERS.key(USERS.count() - 1), Amounts.MINIMUM_BALANCE);
  }
}
