package kestrel.node.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import kestrel.chain.Blockchain;
import kestrel.crypto.Key;
import kestrel.protocol.OperatorError;
import kestrel.protocol.vote.OperatorCheckpoint;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.PinnedPeer;
import kestrel.rpc.json.RpcAccess;
import kestrel.rpc.json.RpcLimits;
import kestrel.rpc.json.TrustedProxies;
import kestrel.store.Store;
import kestrel.store.api.StoreOptions;
import kestrel.transport.Identity;
import kestrel.txpool.PoolLimits;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.toml.TomlMapper;

/** Every setting, checked, with paths made absolute. */
public record Config(
    String name,
    Path genesis,
    Path data,
    @Nullable OperatorCheckpoint checkpoint,
    SubstituteFiles substitutes,
    Network network,
    Rpc rpc,
    Address http,
    Validator validator,
    Serving serving,
    List<Key> shadowed,
    @Nullable Path keyNames,
    Storage storage,
    PoolLimits pool,
    int threads) {

  private static final TomlMapper TOML = new TomlMapper();

  public record Network(
      Address listen,
      @Nullable Address advertise,
      List<Address> bootNodes,
      List<PinnedPeer> pinned,
      boolean pinnedOnly,
      int maxPeers,
      int validatorPeers,
      boolean discovery,
      boolean trees,
      boolean followVotes) {

    /** Where a node that knows nothing yet can begin. */
    public List<Address> firstPeers() {
      return Stream.concat(
              bootNodes.stream(),
              pinned.stream().flatMap(peer -> Stream.ofNullable(peer.address())))
          .toList();
    }

    static Network from(TomlTable table) {
      List<PinnedPeer> pinned = table.pinnedPeers("pinned");
      // On, nobody else can reach the node or learn where it is. Off, since the node then depends
      // on those peers alone. Turn it on for a validator behind sentries of your own. See
      // journal/decisions/users/pinned-peers.md.
      boolean pinnedOnly = table.flag("pinned_only", false);
      if (pinnedOnly && (pinned.isEmpty() || !table.addresses("boot_nodes").isEmpty())) {
        throw table.wrong(
            "pinned_only", "needs its peers in network.pinned, and no network.boot_nodes");
      }
      return new Network(
          table.address("listen", "0.0.0.0:30333"),
          table.optionalAddress("advertise"),
          table.addresses("boot_nodes"),
          pinned,
          pinnedOnly,
          table.number("max_peers", 25, 1, 1_000),
          table.number("validator_peers", 10, 1, 100),
          table.flag("discovery", true) && !pinnedOnly,
          table.flag("trees", true),
          // On, a full node always receives votes, so `status` can say whose are missing. Off,
          // since that costs it a validator's traffic of votes, and justifications are enough for
          // it to finalize. Neither gain nor cost was measured on a full node. Turn it on for a
          // node that is there to watch the validators. See
          // journal/decisions/finality/vote-gossip.md.
          table.flag("follow_votes", false));
    }
  }

  public record Rpc(
      Address listen,
      Address operatorListen,
      List<Address> keepers,
      RpcAccess access,
      TrustedProxies proxies,
      int callsPerSecond,
      RpcLimits limits) {
    private static TrustedProxies proxies(TomlTable table) {
      try {
        return new TrustedProxies(table.texts("proxies"));
      } catch (IllegalArgumentException _) {
        throw table.wrong("proxies", "must list IP addresses or subnets, such as \"10.0.0.0/24\"");
      }
    }

    static Rpc from(TomlTable table) {
      RpcLimits fallback = RpcLimits.DEFAULT;
      return new Rpc(
          table.address("listen", "127.0.0.1:9944"),
          table.address("operator_listen", "127.0.0.1:0"),
          // With keepers named, a node gets back what it had accepted even if its whole machine is
          // lost. None by default, since only the operator knows which nodes will last, and the
          // node then accepts nothing while all of them are away. Name two or three of your own for
          // a node that takes payments for others. See
          // journal/bugs/fixed/lost-disk-gives-out-nonce.md.
          table.addresses("keepers"),
          new RpcAccess(table.texts("origins"), table.texts("hosts")),
          // With proxies named, each client behind one has its own shares and limits. None by
          // default, since whoever is trusted can pose as any address. Name yours on a public node.
          // See journal/decisions/users/public-rpc.md.
          proxies(table),
          // With a limit, a client cannot keep the node busy. None by default, since addresses
          // share
          // the node's time anyway, and a limit would only slow its operator's own programs. Set
          // one
          // on a public node. See journal/decisions/users/public-rpc.md.
          table.number("calls_per_second", 0, 0, 1 << 24),
          new RpcLimits(
              table.number("connections", fallback.connections(), 1, 1 << 16),
              table.number("connections_per_address", fallback.connectionsPerAddress(), 1, 1 << 16),
              table.number("subscriptions", fallback.subscriptions(), 0, 1 << 24),
              table.number(
                  "subscriptions_per_connection",
                  fallback.subscriptionsPerConnection(),
                  0,
                  1 << 24),
              table.number("request_kib", fallback.requestBytes() >> 10, 1, 1 << 18) << 10,
              table.number("answer_kib", fallback.answerBytes() >> 10, 1, 1 << 18) << 10,
              table.number("batch_length", fallback.batchLength(), 1, 1 << 20)));
    }
  }

  /** With no folder of keys, seed file or signer, the node is a full node. */
  public record Validator(
      @Nullable Path keys,
      @Nullable Path passwordFile,
      @Nullable Path seedFile,
      Path mirror,
      boolean autoResume,
      @Nullable SignerContact signer) {
    public boolean hasPlaceForKeys() {
      return keys != null || seedFile != null;
    }

    static Validator from(TomlTable table, Path data) {
      Path chosen = table.optionalPath("mirror");
      Path mirror = chosen != null ? chosen : defaultMirror();
      if (RealPaths.of(mirror).startsWith(RealPaths.of(data)) || mirror.startsWith(data)) {
        throw table.wrong(
            "mirror", "must be outside the data folder, or a restore takes it back too");
      }
      return new Validator(
          table.optionalPath("keys"),
          table.optionalPath("password_file"),
          table.optionalPath("seed_file"),
          mirror,
          table.flag("auto_resume", true),
          SignerContact.from(table));
    }

    private static Path defaultMirror() {
      return userFolder().resolve("mirror");
    }
  }

  /** For what must outlast a reboot, and belongs in no data folder. */
  public static Path userFolder() {
    String state = System.getenv("XDG_STATE_HOME");
    return state == null || state.isEmpty()
        ? Path.of(System.getProperty("user.home"), ".local/state/kestrel")
        : Path.of(state, "kestrel");
  }

  /** G1: the signer that holds a node's keys. */
  public record SignerContact(Address address, Key identity) {
    static @Nullable SignerContact from(TomlTable table) {
      Address address = table.optionalAddress("signer");
      Key identity = table.optionalKey("signer_identity");
      if (address == null && identity == null) {
        return null;
      }
      if (address == null || identity == null) {
        throw table.wrong("signer", "and validator.signer_identity go together");
      }
      if (table.optionalPath("keys") != null || table.optionalPath("seed_file") != null) {
        throw table.wrong("signer", "takes the place of keys and seed_file: remove those");
      }
      return new SignerContact(address, identity);
    }
  }

  /** For {@code kestrel signer}: whom it serves. A node's own file lists none. */
  public record Serving(
      Address listen, List<Key> nodes, boolean failOver, @Nullable Path identityFile) {
    static Serving from(TomlTable table) {
      List<Key> nodes = table.keys("nodes");
      if (nodes.size() > 2 || nodes.stream().distinct().count() < nodes.size()) {
        throw table.wrong("nodes", "must be one identity, or two different ones");
      }
      return new Serving(
          table.address("listen", "127.0.0.1:30444"),
          nodes,
          // On, the signer signs on the word of whichever node asks first, so losing one costs no
          // wait: when one fell silent, no block was missed and every vote was on time
          // (docs/results/pairs.md). Off, since it then checks nothing, and one client's bug is
          // signed. Turn it on only for two Kestrels, to outlive a machine. See
          // journal/decisions/signing/pairs.md
          // for the checks that it gives up.
          table.flag("fail_over", false),
          table.optionalPath("identity_file"));
    }
  }

  public record Storage(
      long cacheBytes,
      int keptBlocks,
      int keptBodies,
      long historyBytes,
      boolean archive,
      boolean directReads) {
    /** More than any disk, so that only its room decides. */
    private static final int MAX_HISTORY_GIB = 1 << 20;

    static Storage from(TomlTable table) {
      // An operator who has said how many blocks to keep has sized the disk for that.
      int historyGib = table.has("kept_bodies") ? 0 : MAX_HISTORY_GIB;
      return new Storage(
          (long)
                  table.number(
                      "cache_mib", (int) (StoreOptions.defaults().cacheBytes() >> 20), 0, 1 << 20)
              << 20,
          table.number("kept_blocks", 256, 256, Integer.MAX_VALUE),
          table.number(
              "kept_bodies",
              StoreOptions.KEPT_BODIES,
              StoreOptions.MIN_KEPT_BODIES,
              Integer.MAX_VALUE),
          (long) table.number("history_gib", historyGib, 0, MAX_HISTORY_GIB) << 30,
          // On, every state and block is kept, and can be read for ever. Off, since the disk then
          // grows without end: the states of 256 full blocks take about 2.7 GB. Turn it on for an
          // indexer that may fall behind, and on at least one node of a network, for peers that
          // must sync from the start. It gains no speed that was measured. See
          // journal/decisions/node/state-layout.md.
          table.flag("archive", false),
          // On, rows bypass the page cache, which bounds the memory that a large state takes: the
          // peak was 6.8 to 7.1 GB over 145 million accounts
          // (journal/runs/earlier-import-results.md).
          // Off, since a state that fits in memory would then be read from the disk. Turn it on if
          // the state is far larger than the memory. See
          // journal/decisions/execution/replaying-calls.md.
          table.flag("direct_reads", false));
    }
  }

  /**
   * @param overrides values from the command line, by dotted name, such as {@code rpc.listen}
   */
  public static Config read(Path file, Map<String, String> overrides) {
    ObjectNode tree = parse(file);
    overrides.forEach((name, value) -> override(tree, name, value));
    return from(file, tree);
  }

  /** Ordo's settings are a part of Kestrel's, but for its {@code [test]} table. */
  public static Config readOrdos(Path file) {
    ObjectNode tree = parse(file).without("test");
    // Ordo ignores a folder of keys, so a key that was put there would run nowhere.
    if (tree.get("validator") instanceof ObjectNode validator
        && validator.remove("keys") != null
        && !validator.has("seed_file")) {
      throw new OperatorError(file + ": Ordo reads no validator.keys. Set validator.seed_file");
    }
    // Only Ordo has a default for this.
    if (tree.get("validator") instanceof ObjectNode validator
        && !validator.has("seed_file")
        && !validator.has("signer")
        && Files.exists(file.resolveSibling("seeds.txt"))) {
      validator.put("seed_file", "seeds.txt");
    }
    return from(file, tree);
  }

  private static Config from(Path file, ObjectNode tree) {
    TomlTable root = new TomlTable(file, "", tree);
    Config config = from(root);
    root.refuseUnknown();
    return config;
  }

  /** Whether the node follows votes (N7) even when it has no key. */
  public boolean followsVotes() {
    return network.followVotes() || !shadowed.isEmpty() || validator.signer() != null;
  }

  public boolean isSigner() {
    return !serving.nodes().isEmpty();
  }

  public Path identityFile() {
    return Objects.requireNonNullElse(serving.identityFile(), data.resolve("identity"));
  }

  /** N1. If there is none, it is that of a lost data folder, or else it is made. */
  public Identity identity() throws IOException {
    Files.createDirectories(identityFile().getParent());
    return new IdentityCopy(this).load();
  }

  public Path chainFolder() {
    return data.resolve("chain");
  }

  /** Loads the genesis state if the folder is new. */
  public Blockchain openChain() {
    return openChain(storeOptions());
  }

  public Blockchain openChain(StoreOptions options) {
    var programs = substitutes.load();
    return Blockchain.of(Store.open(chainFolder(), genesis, options), data, threads, programs);
  }

  public StoreOptions storeOptions() {
    return StoreOptions.defaults()
        .withCacheBytes(storage.cacheBytes())
        .withDirectReads(storage.directReads())
        .withThreads(threads())
        .withKeptBodies(storage.keptBodies())
        .withHistoryBytes(storage.historyBytes())
        .withHistoryBlocks(storage.archive() ? StoreOptions.ARCHIVE : storage.keptBlocks());
  }

  public Path transactionsFolder() {
    return transactionsFolderIn(data);
  }

  public static Path transactionsFolderIn(Path data) {
    return data.resolve("transactions");
  }

  /** R4: where a running node says at which {@code host:port} it serves its operator. */
  public Path operatorAddressFile() {
    return data.resolve("operator-address");
  }

  /** Where a running node or signer says how its keys are changed. It holds a secret. */
  public Path keyPortFile() {
    return data.resolve("key-port");
  }

  /** R5.4. A full node has it too. */
  public Path keepersFolder() {
    return validator.mirror().resolve("keepers");
  }

  public Path signingFolder() {
    return data.resolve("signing");
  }

  private static Config from(TomlTable root) {
    Path data = root.path("data");
    TomlTable rpc = root.table("rpc");

    return new Config(
        root.text("name", "node"),
        root.path("genesis"),
        data,
        checkpoint(root),
        SubstituteFiles.from(root),
        Network.from(root.table("network")),
        Rpc.from(rpc),
        root.table("http").address("listen", "127.0.0.1:9615"),
        Validator.from(root.table("validator"), data),
        Serving.from(root.table("signer")),
        // With keys named, the node reports where it would have voted otherwise than they did, and
        // signs nothing. None by default, since only the operator knows them. Name them before
        // moving a validator to Kestrel. Its gain was not measured. See
        // journal/decisions/signing/switching-and-shadowing.md.
        root.table("shadow").keys("keys"),
        root.optionalPath("key_names"),
        Storage.from(root.table("storage")),
        poolLimits(root.table("pool"), rpc),
        root.number("threads", Runtime.getRuntime().availableProcessors(), 1, 1_024));
  }

  private static @Nullable OperatorCheckpoint checkpoint(TomlTable root) {
    String text = root.text("checkpoint", "");
    return text.isEmpty()
        ? null
        : OperatorCheckpoint.parse(text)
            .orElseThrow(() ->
                root.wrong("checkpoint", "must be as kestrel checkpoint prints it: SET:HASH:SLOT"));
  }

  private static PoolLimits poolLimits(TomlTable table, TomlTable rpc) {
    PoolLimits fallback = PoolLimits.DEFAULT;
    return new PoolLimits(
        table.number("transactions", fallback.transactions(), 1, 1 << 24),
        (long) table.number("mib", (int) (fallback.bytes() >> 20), 1, 1 << 16) << 20,
        table.number("per_sender", fallback.perSender(), 1, 1 << 24),
        rpc.flag("refuse_when_busy", fallback.boundsWait()));
  }

  private static ObjectNode parse(Path file) {
    return TomlTable.parse(file, "configuration file");
  }

  /** A value is TOML if it reads as TOML, and otherwise a string, so that it needs no quotes. */
  private static void override(ObjectNode tree, String name, String text) {
    JsonNode value;
    try {
      value = TOML.readTree("value = " + text).get("value");
    } catch (JacksonException notToml) {
      value = tree.stringNode(text);
    }
    int dot = name.indexOf('.');
    ObjectNode table = dot < 0 ? tree : tree.withObjectProperty(name.substring(0, dot));
    table.set(name.substring(dot + 1), value);
  }
}
