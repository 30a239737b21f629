package lab.operating;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import kestrel.crypto.Hex;
import kestrel.files.DurableFiles;
import kestrel.signer.Signer;
import kestrel.signer.SigningHistory;
import lab.ledger.Accounts;
import lab.network.Client;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** docs/operating.md, followed with real processes. */
class OperatingTest {
  private static final Accounts VALIDATORS = Accounts.validators(1, 2);
  private static final String MOVED_SEED = Hex.encode(VALIDATORS.secret(1));
  private static final String MOVED_KEY = Signer.keyOf(VALIDATORS.secret(1)).toString();

  @TempDir Path root;

  /** With two validators each switch is a stall, which only a trusted history can end (S8). */
  @Test
  void anOperatorShadowsOrdoSwitchesToKestrelAndGoesBack() throws Exception {
    Site.writeGenesis(root);
    try (Site other = validator("other", Client.KESTREL, 0, List.of());
        Site ordo = validator("ordo", Client.ORDO, 1, List.of(other));
        Site kestrel = Site.withKeyFolder(root, "kestrel", List.of(other), List.of(MOVED_KEY))) {
      List.of(other, ordo, kestrel).forEach(Site::start);
      JsonNode totals =
          kestrel
              .await("tessera_shadow", s -> s.at("/totals/votes_same").asLong(0) > 4)
              .get("totals");
      assertThat(totals.get("roots_matched").asLong()).isPositive();
      assertThat(totals.has("blocks_rejected")).isFalse();

      kestrel.stop();
      assertThat(kestrel.refusalOf("switch", "from-ordo", "--ordo-config", ordo.config()))
          .contains("Is Ordo stopped?");
      assertThat(kestrel.run("keys", "list")).isEmpty();

      ordo.stop();
      other.await(
          "tessera_finality", f -> f.get("slot").asLong() > f.at("/finalized/slot").asLong() + 6);
      assertThat(other.unwellStatus()).contains("STALLED", "1 missing: " + MOVED_KEY);

      switchToKestrel(ordo, kestrel);
      other.awaitFinality();
      kestrel.stop();
      switchBackWithAnInterruption(ordo, kestrel);
      other.awaitFinality();
      assertThat(other.folder.resolve("data/evidence")).doesNotExist();

      assertThat(other.refusalOf("db", "verify")).isNotEmpty();
      other.stop();
      copyTheChain(other);
    }
  }

  @Test
  void aSwitchInEitherDirectionLeavesBehindWhatWasExported() throws Exception {
    Site.writeGenesis(root);
    List<byte[]> both = List.of(VALIDATORS.secret(0), VALIDATORS.secret(1));
    Site kestrel = new Site(root, "kestrel", Client.KESTREL, both, List.of(), Map.of());
    Site ordo =
        new Site(
            root,
            "ordo",
            Client.ORDO,
            List.of(),
            List.of(),
            Map.of("validator.seed_file", "seeds.txt", "validator.mirror", "mirror"));
    DurableFiles.writePrivate(ordo.folder.resolve("seeds.txt"), "");
    String history = root.resolve("history.json").toString();
    kestrel.run("history", "trust");
    for (Site site : List.of(kestrel, ordo)) {
      try (site) {
        site.start();
        site.await("tessera_status", _ -> true);
        site.stop();
      }
    }
    kestrel.run("history", "export", "--key", MOVED_KEY, "--file", history);

    assertThat(kestrel.run("switch", "to-ordo", "--ordo-config", ordo.config()))
        .contains(MOVED_KEY + " had left already", " is trusted");
    assertThat(ordo.folder.resolve("seeds.txt")).content().doesNotContain(MOVED_SEED);

    ordo.run("history", "export", "--file", history);
    assertThat(kestrel.refusalOf("switch", "from-ordo", "--ordo-config", ordo.config()))
        .contains("every key had left already");
    assertThat(kestrel.run("keys", "list")).hasLineCount(1).contains(MOVED_KEY);
  }

  @Test
  void keysRestEncryptedAndOnlyANewOneHasATrustedLog() throws Exception {
    Site.writeGenesis(root);
    Site site = Site.withKeyFolder(root, "kestrel", List.of(), List.of());
    String generated = site.run("keys", "generate").strip();
    Path seeds = Files.writeString(root.resolve("seeds"), MOVED_SEED);
    Files.setPosixFilePermissions(seeds, PosixFilePermissions.fromString("rw-r--r--"));
    assertThat(site.refusalOf("keys", "import", "--file", seeds.toString())).contains("chmod 600");
    Files.setPosixFilePermissions(seeds, PosixFilePermissions.fromString("rw-------"));
    assertThat(site.run("keys", "import", "--file", seeds.toString()).strip()).isEqualTo(MOVED_KEY);

    Path file = site.folder.resolve("keys/" + MOVED_KEY + ".pem");
    assertThat(file).content().startsWith("-----BEGIN ENCRYPTED PRIVATE KEY-----");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");

    Files.writeString(site.folder.resolve("password"), "wrong");
    assertThat(site.refusalOf("run")).contains("the password is wrong");
    assertThat(site.run("keys", "list")).contains(generated + "  encrypted", MOVED_KEY);
    Path history = root.resolve("history.json");
    site.run("history", "export", "--file", history.toString());
    assertThat(history)
        .hasBinaryContent(site.pipedOutputOf("history", "export", "--file", "/dev/stdout"));
    assertThat(SigningHistory.fromJson(Files.readString(history)).logs())
        .hasSize(2)
        .allMatch(entry -> entry.log().trusted() == entry.log().key().toString().equals(generated));

    Files.move(file.getParent(), root.resolve("keys-that-have-left"));
    assertThat(site.refusalOf("history", "export", "--file", history.toString()))
        .contains("no keys");
    assertThat(SigningHistory.fromJson(Files.readString(history)).logs()).hasSize(2);
  }

  private static void switchToKestrel(Site ordo, Site kestrel) throws IOException {
    assertThat(kestrel.run("switch", "from-ordo", "--ordo-config", ordo.config()))
        .contains(MOVED_KEY)
        .doesNotContain(MOVED_SEED);
    assertThat(ordo.folder.resolve("seeds.txt")).isEmptyFile();
    assertThat(kestrel.run("switch", "from-ordo", "--ordo-config", ordo.config()))
        .contains("no keys to move");
    kestrel.start();
  }

  private void switchBackWithAnInterruption(Site ordo, Site kestrel) throws Exception {
    String script =
        "#!/bin/sh\n[ \"$1 $2\" != \"history import\" ] && exec '%s' \"$@\"\n"
            .formatted(Client.ORDO.command());
    Path failing = Files.writeString(root.resolve("ordo-that-cannot-import"), script);
    Files.setPosixFilePermissions(failing, PosixFilePermissions.fromString("rwx------"));
    kestrel.refusalOf(
        "switch", "to-ordo", "--ordo-config", ordo.config(), "--ordo", failing.toString());
    kestrel.start();
    assertThat(kestrel.await("tessera_status", _ -> true).get("keys")).isEmpty();
    kestrel.stop();

    kestrel.run("switch", "to-ordo", "--ordo-config", ordo.config());
    assertThat(kestrel.folder.resolve("keys")).isEmptyDirectory();
    ordo.start();
  }

  private void copyTheChain(Site from) throws IOException {
    Path file = root.resolve("blocks");
    from.run("db", "export", "--file", file.toString());
    byte[] blocks = Files.readAllBytes(file);
    assertThat(from.pipedOutputOf("db", "export", "--file", "/dev/stdout")).isEqualTo(blocks);
    // The file ends with a precommit's signature, its key, and an empty ancestry.
    blocks[blocks.length - 60] ^= 1;
    Path forged = Files.write(root.resolve("forged"), blocks);

    Site copy = new Site(root, "copy", Client.KESTREL, List.of(), List.of(), Map.of());
    assertThat(copy.refusalOf("db", "import", "--file", forged.toString()))
        .contains("invalid justification");
    assertThat(copy.run("db", "import", "--file", file.toString())).contains("added 0.");
    assertThat(copy.run("db", "verify"))
        .isEqualTo(from.run("db", "verify"))
        .contains("give the root");
    assertThat(copy.run("db", "inspect")).contains("Finalized", "Diverged        no");
  }

  private Site validator(String name, Client client, int index, List<Site> boot)
      throws IOException {
    Site site = new Site(root, name, client, List.of(VALIDATORS.secret(index)), boot, Map.of());
    site.run("history", "trust");
    return site;
  }
}
