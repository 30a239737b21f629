package kestrel.cli;

import static java.util.Objects.requireNonNullElseGet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import kestrel.cli.genesis.Fields;
import kestrel.cli.genesis.FirstState;
import kestrel.cli.genesis.FoundersEntry;
import kestrel.cli.genesis.GenesisCheck;
import kestrel.cli.genesis.GenesisText;
import kestrel.cli.genesis.NetworkFile;
import kestrel.crypto.Key;
import kestrel.node.Launch;
import kestrel.node.keys.Keystore;
import kestrel.protocol.OperatorError;
import kestrel.protocol.block.Header;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.wire.Address;
import kestrel.signer.Signer;
import kestrel.store.GenesisFile;
import kestrel.store.Store;
import kestrel.store.api.StoreOptions;
import kestrel.trie.State;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code kestrel genesis}. It serves the founders of a network, whichever client they run. */
@Command(name = "genesis", description = "Founds a new network. See docs/launching.md.")
public final class GenesisCommand {
  @Command(name = "entry", description = "Prints a voting key's signed request for a first seat.")
  void entry(
      @Option(
              names = "--network",
              required = true,
              paramLabel = "NAME",
              description = "The network's agreed name.")
          String network,
      @Option(
              names = "--name",
              required = true,
              paramLabel = "NAME",
              description = "Your organisation's.")
          String name,
      @Option(
              names = "--owner",
              required = true,
              paramLabel = "ACCOUNT",
              description = "The account that owns the stake, and gets the rewards.")
          Key owner,
      @Option(
              names = "--address",
              paramLabel = "HOST:PORT",
              description = "Where the other founders may dial your node, or its sentry.")
          @Nullable String address,
      @Option(names = "--key", paramLabel = "KEY", description = "Which, if the node has several.")
          @Nullable Key key,
      @Mixin ConfigOptions options) {
    String chain = nameIn("--network", network);
    String founder = nameIn("--name", name);
    Address dialled = address == null ? null : Address.parse(address);
    if (address != null && dialled == null) {
      throw new OperatorError("--address must be host:port, not " + address);
    }
    byte[] seed = new Keystore(options.readAsAnyUser()).seedOf(key);
    if (Signer.keyOf(seed).equals(owner)) {
      throw new OperatorError(
          "--owner is the voting key itself. Make an account with kestrel validator new-account");
    }
    System.out.print(FoundersEntry.signed(seed, chain, founder, owner, dialled));
  }

  @Command(name = "build", description = "Makes the genesis, with the same bytes on every machine.")
  void build(
      @Parameters(
              paramLabel = "NETWORK",
              description = "The TOML file that the founders agreed on.")
          Path source,
      @Option(
              names = "--output",
              defaultValue = "genesis.bin",
              paramLabel = "FILE",
              description = "Where to write it (${DEFAULT-VALUE}).")
          Path output)
      throws IOException {
    NetworkFile network = new NetworkFile(source);
    Path program = requireNonNullElseGet(network.program(), GenesisCommand::shippedProgram);
    FirstState first = network.firstState(ProposedProgram.read(program).code());
    State state = State.of(first.pairs());
    Header genesis = first.headerOf(state);
    if (Files.exists(output) && !GenesisFile.header(output).equals(genesis)) {
      throw new OperatorError(
          output + " is another genesis. If no network runs on it, delete it first");
    }
    List<String> lines = checked(source, genesis, state, network.entries());
    first.write(output);
    print(lines);
    String bootNodes =
        network.entries().stream()
            .flatMap(entry -> Stream.ofNullable(entry.address()))
            .distinct()
            .map(address -> "\"" + address + "\"")
            .collect(Collectors.joining(", "));
    print(
        List.of(
            "",
            "Wrote " + output + ". For each node's settings:",
            "network.boot_nodes = [" + bootNodes + "]"));
    if (genesis.params().slotStartMillis(0) < System.currentTimeMillis()) {
      System.err.println("kestrel: the time of launch in " + source + " has already passed.");
    }
  }

  @Command(name = "show", description = "Prints a genesis, and fails if it cannot work.")
  void show(
      @Parameters(paramLabel = "FILE") Path file,
      @Option(
              names = "--entry",
              paramLabel = "FILE",
              description = "Also fails unless this entry has its seat. May be repeated.")
          @Nullable List<Path> entries)
      throws IOException {
    print(
        describe(
            file,
            entries == null ? List.of() : entries.stream().map(FoundersEntry::read).toList()));
  }

  @Command(
      name = "launch",
      description =
          "Checks a genesis, and tells the nodes and signers that read that file, of either client, that its network is new. Said of any other network, it can cause double signing.")
  void launch(@Parameters(paramLabel = "FILE") Path file) throws IOException {
    describe(file, List.of());
    Header genesis = GenesisFile.header(file);
    new Launch(file).declareInTime(genesis.params());
    System.out.println("Ready to launch, with genesis " + genesis.hash());
  }

  /** Loads it as a node would, since its state may be larger than memory. */
  private static List<String> describe(Path file, List<FoundersEntry> entries) throws IOException {
    Path scratch = Files.createTempDirectory("kestrel-genesis-");
    try (Store store = Store.open(scratch, file, StoreOptions.defaults().unsynced())) {
      return checked(file, store.genesis(), store.state(store.genesis().hash()), entries);
    } finally {
      Store.delete(scratch);
      Files.delete(scratch);
    }
  }

  private static List<String> checked(
      Path file, Header genesis, State state, List<FoundersEntry> entries) {
    GenesisText text = new GenesisText(genesis, state);
    List<String> flaws = GenesisCheck.flawsOf(genesis, state);
    if (!flaws.isEmpty()) {
      print(text.opening());
      throw GenesisCheck.refusal(file, flaws);
    }
    try {
      for (FoundersEntry entry : entries) {
        if (!text.seats(entry)) {
          throw new OperatorError(
              "%s does not seat the key %s for the account %s on the network \"%s\""
                  .formatted(file, entry.key(), entry.account(), entry.network()));
        }
      }
      return Stream.concat(text.opening().stream(), text.details(entries).stream()).toList();
    } catch (DecodeException e) {
      throw GenesisCheck.refusal(file, List.of("A record is damaged: " + e.getMessage()));
    }
  }

  private static Path shippedProgram() {
    return Path.of(System.getProperty("tessera.program", "tessera.wasm"));
  }

  private static String nameIn(String option, String text) {
    try {
      return Fields.name(text);
    } catch (IllegalArgumentException e) {
      throw new OperatorError(option + " " + e.getMessage(), e);
    }
  }

  private static void print(List<String> lines) {
    lines.stream().map(PlainErrors::printable).forEach(System.out::println);
  }
}
