package kestrel.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import kestrel.crypto.Key;
import kestrel.node.config.Config;
import kestrel.node.config.RealPaths;
import kestrel.node.keys.Keystore;
import kestrel.protocol.OperatorError;
import kestrel.signer.KeyMoves;
import kestrel.signer.SignerException;
import kestrel.signer.SigningHistory;
import kestrel.store.GenesisFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Moves keys and their history between the clients (S11), and accepted transactions (R5.2).
 *
 * <p>The order is what makes it safe to interrupt. The old logs are retired before a secret is
 * copied, so two nodes can never both sign. The old secrets go last, once the new node has all it
 * needs, so a key is never lost, and the command can be run again from the top until then. It takes
 * only the logs that it has retired itself, since any other may have gone to a third machine.
 */
@Command(
    name = "switch",
    description =
        "Moves a stopped node's keys, history and accepted transactions to the other client.")
public final class SwitchCommand {
  /** The flags that find the other node. */
  static final class OrdoOptions {
    @Option(
        names = "--ordo-config",
        required = true,
        paramLabel = "FILE",
        description = "Ordo's TOML file.")
    private Path file;

    @Option(
        names = "--ordo",
        paramLabel = "PROGRAM",
        description = "Runs Ordo. By default the one beside Kestrel, or else on the PATH.")
    private String program = System.getProperty("ordo.program", "ordo");

    SwitchEndpoint side() {
      return new SwitchEndpoint.Ordo(Config.readOrdos(file), file, program);
    }
  }

  @Command(name = "from-ordo", description = "From Ordo to Kestrel.")
  void fromOrdo(@Mixin ConfigOptions kestrel, @Mixin OrdoOptions ordo)
      throws IOException, SignerException {
    move(ordo.side(), new SwitchEndpoint.Kestrel(kestrel.read()));
  }

  @Command(
      name = "to-ordo",
      description = "From Kestrel to Ordo, whose seed file is not encrypted.")
  void toOrdo(@Mixin ConfigOptions kestrel, @Mixin OrdoOptions ordo)
      throws IOException, SignerException {
    move(new SwitchEndpoint.Kestrel(kestrel.read()), ordo.side());
  }

  private static void move(SwitchEndpoint from, SwitchEndpoint to)
      throws IOException, SignerException {
    requireTwoNodesOfOneChain(from.config(), to.config());
    Keystore source = new Keystore(from.config());
    Keystore destination = new Keystore(to.config());
    List<Key> keys = source.keys();
    if (keys.isEmpty()) {
      copyAccepted(from, to);
      System.out.println(from + " has no keys to move.");
      return;
    }
    source.seeds(); // A wrong password must show before any key is retired.
    destination.prepareToAdd();
    to.requireStopped();
    copyAccepted(from, to);

    String purpose = "a switch to " + RealPaths.of(to.config().data());
    SigningHistory history = retiredLogsOf(keys, from.export(purpose), purpose);
    System.out.println(from + " has retired its keys.");
    destination.add(source.seedsOf(history.keys()));
    to.takeOver(history);
    System.out.println(to + " has the keys and their history.");
    source.remove(history.keys());
    System.out.println(from + " no longer holds them. Start " + to + ".");
    for (SigningHistory.Entry entry : history.logs()) {
      System.out.println(
          entry.log().key() + (entry.log().trusted() ? "" : "  (its log was untrusted)"));
    }
  }

  /** A signer has no clients. The node that gives it keys, or takes them, keeps its own. */
  private static void copyAccepted(SwitchEndpoint from, SwitchEndpoint to) throws IOException {
    if (from.config().isSigner() || to.config().isSigner()) {
      return;
    }
    Path file = Files.createDirectories(to.config().data()).resolve("switch-accepted.txt");
    Files.deleteIfExists(file);
    from.exportAccepted(file);
    to.importAccepted(file);
    Files.delete(file);
    Files.deleteIfExists(Path.of(file + ".names"));
    System.out.println(to + " keeps the transactions that " + from + " had accepted.");
  }

  private static void requireTwoNodesOfOneChain(Config one, Config other) throws IOException {
    if (!GenesisFile.header(one.genesis()).equals(GenesisFile.header(other.genesis()))) {
      throw new OperatorError("the two configurations are for different chains");
    }
    if (isSame(one.data(), other.data())
        || isSame(one.validator().seedFile(), other.validator().seedFile())
        || isSame(one.validator().keys(), other.validator().keys())) {
      throw new OperatorError("each node needs its own data folder, and its own place for keys");
    }
  }

  private static boolean isSame(@Nullable Path one, @Nullable Path other) throws IOException {
    return one != null
        && other != null
        && (one.equals(other)
            || (Files.exists(one) && Files.exists(other) && Files.isSameFile(one, other)));
  }

  private static SigningHistory retiredLogsOf(
      List<Key> keys, SigningHistory exported, String purpose) {
    SigningHistory held = exported.only(keys);
    if (held.logs().stream().filter(SigningHistory.Entry::retired).count() != keys.size()
        || !held.moves().keySet().containsAll(keys)) {
      throw new OperatorError("the exported history does not retire every key, so none was copied");
    }
    Map<Key, KeyMoves.Move> gone = held.retiredOtherwiseThanFor(purpose);
    gone.forEach((key, move) ->
        System.out.printf("%s had left already (%s), and is not moved.%n", key, move.cause()));
    List<Key> moving = keys.stream().filter(key -> !gone.containsKey(key)).toList();
    if (moving.isEmpty()) {
      throw new OperatorError("every key had left already, so none was moved");
    }
    return held.only(moving);
  }
}
