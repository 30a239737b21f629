package lab.operating;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import kestrel.crypto.Hash;
import lab.Folders;
import lab.ledger.Accounts;
import lab.network.Client;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What real nodes say when their disk, their files or their network cannot be relied on. */
class TroubleTest {
  private static final Accounts VALIDATORS = Accounts.validators(1, 2);
  private static final List<byte[]> ALL_KEYS = List.of(VALIDATORS.secret(0), VALIDATORS.secret(1));

  @TempDir Path root;

  @Test
  void aJoinStopsAtAFinalizedBlockOnWhichAKestrelHasDiverged() throws Exception {
    Site.writeGenesis(root);
    try (Site ordo =
            new Site(
                root,
                "ordo",
                Client.ORDO,
                ALL_KEYS,
                List.of(),
                Map.of("test.plant", "wrong-root@3"));
        Site halted = fullNode("halted", ordo)) {
      ordo.run("history", "trust");
      List.of(ordo, halted).forEach(Site::start);
      halted.await("tessera_status", status -> status.get("divergence").isObject());
      ordo.awaitFinality();

      for (String joiner : List.of("before-restart", "after-restart")) {
        halted.await("tessera_status", status -> status.get("divergence").isObject());
        assertThat(halted.refusalOf("checkpoint")).contains("do not join now");
        assertThat(fullNode(joiner, ordo, halted).refusalOf("join", "--from-genesis"))
            .contains("a quorum finalized #3", "rejects by rule", halted.plan.listen().toString());
        halted.stop();
        halted.start();
      }
      Map<String, Object> alone = Map.of("network.discovery", false);
      Site unwarned = new Site(root, "unwarned", Client.KESTREL, List.of(), List.of(ordo), alone);
      assertThat(unwarned.refusalOf("join", "--from-genesis"))
          .containsAnyOf("a quorum finalized #3", "--trust-quorum");
    }
  }

  @Test
  void aJoinNeedsAChoiceOfWhatToTrustAndSaysWhatItDidNotExecute() throws Exception {
    Site.writeGenesis(root);
    try (Site trusted = validator("trusted", Map.of());
        Site joiner = fullNode("joiner", trusted)) {
      trusted.start();
      trusted.awaitFinality();
      String checkpoint = trusted.run("checkpoint").strip();
      String other = checkpoint.replaceFirst(":.*:", ":" + Hash.ZERO + ":");
      String cutOff = checkpoint.replace(":never", "");

      assertThat(joiner.refusalOf("join")).contains("--checkpoint", "--from-genesis");
      assertThat(joiner.refusalOf("join", "--checkpoint", other)).contains("is not on the chain");
      assertThat(joiner.refusalOf("join", "--checkpoint", cutOff)).contains("SET:HASH:SLOT");
      assertThat(joiner.run("join", "--checkpoint", checkpoint)).contains("Not executed: #1 to #");
      assertThat(joiner.run("db", "verify")).contains("Not executed: #1 to #");
      joiner.start();
      joiner.awaitFinality();
      assertThat(joiner.run("status")).contains("Unexecuted #1 to #");
    }
  }

  @Test
  void aJoinDeletesAnArchiveOnlyIfToldTo() throws Exception {
    Site.writeGenesis(root);
    Map<String, Object> keepsAll = Map.of("storage.archive", true);
    try (Site trusted = validator("trusted", Map.of());
        Site archive =
            new Site(root, "archive", Client.KESTREL, List.of(), List.of(trusted), keepsAll)) {
      List.of(trusted, archive).forEach(Site::start);
      archive.awaitFinality();
      archive.stop();
      trusted.awaitFinality();

      assertThat(archive.refusalOf("join", "--from-genesis")).contains("--discard-history");
      assertThat(archive.run("db", "verify")).doesNotContain("Not executed");
      String old = root.resolve("old-blocks").toString();
      archive.run("db", "export", "--file", old);
      assertThat(archive.run("join", "--from-genesis", "--discard-history")).contains("Ready");
      assertThat(archive.refusalOf("db", "import", "--file", old)).contains("were left out");
    }
  }

  @Test
  void aLostWriteAheadLogFailsVerificationUntilTheNodeHasCaughtUp() throws Exception {
    Site.writeGenesis(root);
    try (Site validator = validator("validator", Map.of());
        Site node = fullNode("node", validator)) {
      List.of(validator, node).forEach(Site::start);
      node.awaitFinality();
      node.stop();
      try (var logs = Files.newDirectoryStream(node.folder.resolve("data/chain/chain"), "*.log")) {
        for (Path log : logs) {
          Files.delete(log);
        }
      }
      assertThat(node.refusalOf("db", "verify")).contains("has gone back");

      node.start();
      node.awaitFinality();
      node.stop();
      assertThat(node.folder.resolve("node.log")).content().contains("DATA LOST");
      assertThat(node.run("db", "verify")).contains("give the root");
    }
  }

  /**
   * The same keys run on two nodes that do not know each other, so each finalizes its own chain.
   */
  @Test
  void conflictingFinalityRaisesAnAlarmThatOutlastsARestartAndStopsAJoin() throws Exception {
    Site.writeGenesis(root);
    Map<String, Object> alone = Map.of("network.discovery", false);
    try (Site first = validator("first", alone);
        Site second = validator("second", alone);
        Site node =
            new Site(root, "node", Client.KESTREL, List.of(), List.of(first, second), alone)) {
      for (Site side : List.of(first, second)) {
        side.start();
        side.awaitFinality();
      }
      assertThat(node.refusalOf("join", "--from-genesis")).contains("finalized two chains");

      node.start();
      node.await("tessera_status", status -> status.get("alarm").asBoolean());
      List.of(first, second, node).forEach(Site::stop);
      assertThat(node.folder.resolve("data/evidence/conflicting-finality.json"))
          .content()
          .contains("justification");
      node.start();
      assertThat(node.await("tessera_status", _ -> true).get("alarm").asBoolean()).isTrue();
      assertThat(node.page("/health")).contains("conflicting-finality.json");
      assertThat(node.page("/metrics")).contains("kestrel_conflicting_finality 1");
    }
  }

  @Test
  void aLaunchNeedsTheOperatorsWordAndIsNotRepeatedWhenAnImageBringsThatBack() throws Exception {
    Site.writeGenesis(root);
    Path word = root.resolve("genesis.bin.launch");
    Files.delete(word);
    try (Site site = new Site(root, "only", Client.KESTREL, ALL_KEYS, List.of(), Map.of())) {
      site.run("init", "--launch");
      site.start();
      site.awaitFinality();
      site.stop();
      assertThat(word).doesNotExist();
      assertThat(site.refusalOf("init", "--launch")).contains("cannot be launched");

      Folders.delete(site.folder.resolve("data"));
      Files.createDirectory(word);
      site.start();
      JsonNode keys = site.await("tessera_status", _ -> true).get("keys");
      assertThat(keys.findValuesAsString("trusted")).containsOnly("false");
    }
  }

  @Test
  void aFirstStartThatFailsOnABusyPortDoesNotUseUpTheLaunch() throws Exception {
    Site.writeGenesis(root);
    try (Site site = new Site(root, "only", Client.KESTREL, ALL_KEYS, List.of(), Map.of())) {
      try (ServerSocket _ = new ServerSocket(site.plan.rpcUri().getPort())) {
        site.refusalOf("run");
      }
      site.start();
      site.awaitFinality();
    }
  }

  /** The Kestrel votes alone for a block of its own, and then loses both copies of that block. */
  @Test
  void operatorsGetPastARoundThatCannotEndBySkippingIt() throws Exception {
    Site.writeGenesis(root);
    try (Site kestrel =
            new Site(root, "kestrel", Client.KESTREL, ALL_KEYS.subList(0, 1), List.of(), Map.of());
        Site ordo =
            new Site(
                root, "ordo", Client.ORDO, ALL_KEYS.subList(1, 2), List.of(kestrel), Map.of())) {
      List<Site> both = List.of(kestrel, ordo);
      both.forEach(Site::start);
      kestrel.awaitFinality();
      ordo.stop();
      kestrel.await(
          "tessera_status",
          status ->
              status.at("/progress/head/number").asLong()
                  > status.at("/progress/finalized/number").asLong() + 3);
      kestrel.stop();
      Folders.delete(kestrel.folder.resolve("data/chain"));
      Files.delete(kestrel.folder.resolve("data/highest-finalized"));
      try (var saved =
          Files.newDirectoryStream(kestrel.folder.resolve("data/signing"), "rounds-*")) {
        for (Path file : saved) {
          Files.delete(file);
        }
      }
      both.forEach(Site::start);
      JsonNode stalled =
          kestrel.await(
              "tessera_status",
              status ->
                  status.at("/progress/head/number").asLong()
                      > status.at("/progress/finalized/number").asLong() + 15);
      assertThat(stalled.get("caughtUp").asBoolean()).isFalse();

      both.forEach(Site::stop);
      for (Site site : both) {
        site.run("history", "skip", "--round", "1000");
        site.refusalOf("history", "skip", "--round", "1000");
      }
      both.forEach(Site::start);
      kestrel.awaitFinality();
    }
  }

  @Test
  void aNodeThatHasLostItsSavedRoundsSkipsOnlyFarPastThoseThatItKnowsOf() throws Exception {
    Site.writeGenesis(root);
    try (Site site = validator("validator", Map.of())) {
      site.start();
      site.awaitFinality();
      JsonNode log = site.signingHistory();
      site.stop();
      Folders.delete(site.folder.resolve("data/signing"));
      Folders.delete(site.folder.resolve("mirror"));

      assertThat(site.refusalOf("history", "skip", "--round", "500")).contains("vote twice");

      JsonNode later = log.at("/logs/0");
      ((ObjectNode) later.get("floor")).put("round", 2000).set("set", later.at("/votes/0/set"));
      Path file = Files.writeString(root.resolve("history.json"), log.toString());
      site.run("history", "import", "--file", file.toString());
      Folders.delete(site.folder.resolve("data/signing"));

      assertThat(site.refusalOf("history", "skip", "--round", "2499")).contains("round 2000");
      site.run("history", "skip", "--round", "2500");
    }
  }

  @Test
  void aSkipGivesUpAFinalizedBlockOnlyIfToldTo() throws Exception {
    Site.writeGenesis(root);
    try (Site site = validator("validator", Map.of())) {
      site.start();
      site.awaitFinality();
      site.stop();
      Folders.delete(site.folder.resolve("data"));
      site.run("init");

      assertThat(site.refusalOf("history", "skip", "--round", "1000000")).contains("may be final");
      assertThat(site.refusalOf("history", "skip", "--round", "1000000", "--give-up-above", "1"))
          .contains("says 1");
      site.run("history", "skip", "--round", "1000000", "--give-up-above", "0");
    }
  }

  @Test
  void aNodeThatHasGivenUpItsFinalizedBlocksAnswersAgain() throws Exception {
    Site.writeGenesis(root);
    try (Site site = validator("validator", Map.of())) {
      site.start();
      site.awaitFinality();
      site.stop();
      Folders.delete(site.folder.resolve("data/chain"));
      site.run("init");
      site.run("history", "skip", "--round", "1000000", "--give-up-above", "0");

      site.start();

      site.await("chain_getFinalizedHead", JsonNode::isString);
    }
  }

  @Test
  void aCommandIsNoStartSoItKeepsALogTrustedWithoutAutoResume() throws Exception {
    Site.writeGenesis(root);
    try (Site site = validator("validator", Map.of("validator.auto_resume", false))) {
      Path file = root.resolve("history.json");

      site.run("history", "export", "--file", file.toString());

      assertThat(file).content().contains("\"trusted\" : true").doesNotContain("false");
      assertThat(site.refusalOf("history", "trust")).contains("were exported");
    }
  }

  @Test
  void aWrongClockAndAKeyInUseElsewhereAreLoggedAndShownByHealth() throws Exception {
    Site.writeGenesis(root);
    Path offset = Files.writeString(root.resolve("offset"), "0");
    try (Site first = validator("first", Map.of());
        Site node =
            new Site(
                root,
                "node",
                Client.KESTREL,
                List.of(),
                List.of(first),
                Map.of("test.clock_offset_file", offset.toString()));
        Site twin = new Site(root, "twin", Client.KESTREL, ALL_KEYS, List.of(first), Map.of())) {
      List.of(first, node).forEach(Site::start);
      node.awaitFinality();
      Files.writeString(offset, "-3600000");
      node.awaitLog("The clock jumped by -", "behind most peers'", "keeps the old time");
      assertThat(node.page("/health")).contains("wrong_clock");
      node.awaitFinality();
      node.awaitLog("ms ahead of the clock"); // Its patience has ended, and the chain leads it.
      node.awaitFinality();

      twin.start();
      twin.awaitLog("KEY IN USE ELSEWHERE");
      twin.await("tessera_status", _ -> true);
      assertThat(twin.page("/health")).contains("\"ready\":false", "\"condition\":\"contested\"");
    }
  }

  @Test
  void aSeedFileThatOthersCanReadIsRefused() throws Exception {
    Site.writeGenesis(root);
    Site site = validator("validator", Map.of());
    Path seeds = site.folder.resolve("seeds.txt");
    for (String mode : List.of("rw-r-----", "rw----r--")) {
      Files.setPosixFilePermissions(seeds, PosixFilePermissions.fromString(mode));
      assertThat(site.refusalOf("keys", "list")).contains("chmod 600 " + seeds);
    }
  }

  private Site validator(String name, Map<String, Object> settings) throws IOException {
    Site site = new Site(root, name, Client.KESTREL, ALL_KEYS, List.of(), settings);
    Files.createDirectories(site.folder.resolve("data/chain"));
    site.run("history", "trust");
    return site;
  }

  private Site fullNode(String name, Site... boot) throws IOException {
    return new Site(root, name, Client.KESTREL, List.of(), List.of(boot), Map.of());
  }
}
