package lab.operating;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import kestrel.crypto.Hex;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import lab.ledger.Accounts;
import lab.ledger.Genesis;
import lab.ledger.Program;
import lab.ledger.Terms;
import lab.network.Client;
import lab.wasm.Assembly;
import lab.wasm.Boundaries;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * What the council's commands, a rehearsal and joining refuse, beside an Ordo node with the first
 * set's keys. The guides' own steps are run by checks/clients/guides.test.ts.
 */
class StakingTest {
  private static final int FIRST_SET = 7;
  private static final String ORDO = Client.ORDO.conformCommand();

  @TempDir private Path root;

  /** The lock is shorter than a slow start. */
  private Map<String, Object> trusting = Map.of();

  @BeforeEach
  void launch() throws IOException {
    Header genesis =
        new Genesis(1, ChainParams.preset(System.currentTimeMillis(), 600), FIRST_SET, 10)
            .elections(new Terms(4, 12), FIRST_SET + 1)
            .notice(5)
            .launch(root.resolve("genesis.bin"));
    trusting = Map.of("checkpoint", Terms.lastingCheckpoint(genesis));
  }

  @Test
  void anUpgradeNeedsTwoMembersAndIsRehearsedInBothClients() throws Exception {
    try (Site network = network();
        Site node = fullNode("node", network)) {
      List.of(network, node).forEach(Site::start);
      node.awaitFinality();
      Path code = Program.NEXT.path();
      assertThat(node.refusalOf("rehearse", "--against", ORDO, "--code", code.toString()))
          .contains("no payment went through");
      String schedule = "council schedule " + code + " --at 100000" + member(0);
      assertThat(node.refusalOf(words(schedule))).contains("too few members");
      node.run(words("council approve " + code + member(1)));
      node.run(words(schedule));
      assertThat(node.run("council", "status")).contains("after block 100000");
      assertThat(node.page("/metrics")).contains("kestrel_program_scheduled 1");
      assertThat(node.refusalOf("rehearse", "--against", ORDO, "--blocks", "200"))
          .contains("no payment went through");

      Path payer = secret("payer", Hex.encode(Accounts.users(1, 10).secret(0)));
      node.run(words("validator transfer " + Accounts.council(1).key(0) + " 1 --account " + payer));
      assertThat(node.run("rehearse", "--against", ORDO, "--blocks", "200")).contains("Passed");
      assertThat(node.refusalOf("rehearse", "--against", ORDO + " --plant wrong-root@1"))
          .contains("Tessera_", "FAILED");
      Path useless =
          Files.write(
              root.resolve("useless.wasm"), Assembly.stamped(Boundaries.smallest().encode(), 9));
      assertThat(node.refusalOf("rehearse", "--against", ORDO, "--code", useless.toString()))
          .contains("allows no first block");

      Path same = Program.CURRENT.path();
      Path bare = Files.write(root.resolve("bare.wasm"), Boundaries.smallest().encode());
      assertThat(node.refusalOf("rehearse", "--against", ORDO, "--code", same.toString()))
          .contains("spec_version is 6");
      assertThat(node.refusalOf(words("council approve " + same + member(1))))
          .contains("spec_version is 6");
      assertThat(node.refusalOf(words("council schedule " + bare + " --at 100000" + member(0))))
          .contains("no section tessera_metadata");

      node.run(words("council cancel" + member(2)));
      String two =
          "council replace --threshold 2 "
              + Accounts.council(1).key(0)
              + " "
              + Accounts.council(1).key(1);
      node.run(words(two + " --approve" + member(1)));
      node.run(words(two + member(0)));
      assertThat(node.run("council", "status"))
          .contains("No upgrade")
          .doesNotContain(Accounts.council(1).key(2).toString());
    }
  }

  @Test
  void joiningRefusesACheckpointOnceItsLockHasPassed() throws Exception {
    try (Site network = network();
        Site trusted = fullNode("trusted", network);
        Site joiner = fullNode("joiner", trusted)) {
      List.of(network, trusted).forEach(Site::start);
      trusted.awaitFinality();
      String checkpoint = trusted.run("checkpoint").strip();
      long number =
          trusted.await("tessera_status", _ -> true).at("/progress/finalized/number").asLong();
      trusted.await(
          "tessera_status",
          status -> status.at("/progress/finalized/number").asLong() >= number + 12);

      assertThat(joiner.refusalOf("join", "--checkpoint", checkpoint)).contains("has expired");
      assertThat(joiner.run("join", "--checkpoint", checkpoint, "--allow-expired"))
          .contains("Ready to run");
    }
  }

  private Site network() throws IOException {
    List<byte[]> seeds =
        IntStream.range(0, FIRST_SET).mapToObj(Accounts.validators(1, FIRST_SET)::secret).toList();
    return new Site(root, "network", Client.ORDO, seeds, List.of(), trusting);
  }

  private Site fullNode(String name, Site boot) throws IOException {
    return new Site(root, name, Client.KESTREL, List.of(), List.of(boot), trusting);
  }

  private String member(int index) throws IOException {
    return " --account " + secret("member" + index, Hex.encode(Accounts.council(1).secret(index)));
  }

  private Path secret(String name, String text) throws IOException {
    Path file = Files.writeString(root.resolve(name), text + "\n");
    return Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
  }

  private static String[] words(String line) {
    return line.split(" ");
  }
}
