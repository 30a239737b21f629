package lab.ledger;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import kestrel.cli.genesis.Preset;
import kestrel.conformance.Json;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.wallet.StorageItem;
import lab.AnySeed;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code lab genesis}. */
@Command(
    name = "genesis",
    description =
        "Writes a genesis file, and beside it the folder that lets nodes launch it. All of its keys follow from the seed, so none is secret.",
    showDefaultValues = true,
    sortOptions = false)
public final class GenesisCommand implements Callable<Integer> {
  private static final int USERS_REPORTED = 100;

  @Parameters(paramLabel = "FILE", description = "Where to write it.")
  private Path file;

  @Option(names = "--seed", converter = AnySeed.class, description = "Decides every key and value.")
  private long seed = 1;

  @Option(names = "--validators", description = "Members of the first set.")
  private int validators = 4;

  @Option(names = "--accounts", description = "Funded accounts that have keys.")
  private int users = 1000;

  @Option(names = "--fillers", description = "Further accounts, with no keys.")
  private int fillers = 0;

  @Option(names = "--owners", description = "Accounts that start with stored items.")
  private int owners = 0;

  @Option(names = "--items", description = "Items of each owner, at most 256.")
  private int items = 4;

  @Option(names = "--item-bytes", description = "The mean length of an item.")
  private int itemBytes = 128;

  @Option(
      names = "--preset",
      description = "full, or fast, whose timings suit slots of under a second.")
  private Preset preset = Preset.FULL;

  @Option(
      names = "--slot-millis",
      description = "The length of a slot. Default: 6000, or 400 if fast.")
  private @Nullable Long slotMillis;

  @Option(names = "--genesis-millis", description = "Unix time of slot 0. Default: now.")
  private @Nullable Long genesisMillis;

  @Option(names = "--epoch-blocks", description = "Blocks between elections; 0 for none.")
  private int epochBlocks = 0;

  @Option(names = "--seats", description = "Seats that elections fill. Default: the validators.")
  private @Nullable Integer seats;

  @Option(
      names = "--lock-slots",
      description =
          "How long stake stays locked after its last term. Default: 403200, or 28 days if fast.")
  private @Nullable Long lockSlots;

  @Option(names = "--notice-blocks", description = "The least notice of an upgrade.")
  private int noticeBlocks = 2;

  @Option(
      names = "--program",
      paramLabel = "FILE",
      description = "The program to begin on. Default: runtime/build/tessera-test.wasm.")
  private @Nullable Path program;

  @Option(
      names = "--report",
      description =
          "Writes the header, and the seeds of the validators, first accounts and council, as JSON.")
  private @Nullable Path report;

  @Override
  public Integer call() throws IOException {
    long start = genesisMillis == null ? System.currentTimeMillis() : genesisMillis;
    ChainParams params = preset.params(start, slotMillis);
    Genesis genesis =
        new Genesis(seed, params, validators, users)
            .fillers(fillers)
            .userStorage(owners, items, itemBytes)
            .elections(
                Terms.of(epochBlocks, lockSlots, params), requireNonNullElse(seats, validators))
            .notice(noticeBlocks);
    if (program != null) {
      genesis.put(StorageItem.CODE.key(), Files.readAllBytes(program));
    }
    System.out.printf("Writing %,d accounts to %s...%n", (long) users + fillers, file);
    Header header = genesis.launch(file);
    System.out.printf(
        "genesis %s%nroot    %s%nbytes   %,d%n",
        header.hash(), header.stateRoot(), Files.size(file));
    if (report != null) {
      Json.write(report, describe(genesis, header));
    }
    return 0;
  }

  private ObjectNode describe(Genesis genesis, Header header) {
    ObjectNode description =
        Json.object()
            .put("hash", header.hash().toString())
            .put("root", header.stateRoot().toString())
            .put("header", Hex.encode(header.encode()));
    ArrayNode members = describe(genesis.validators(), validators);
    for (int i = 0; i < validators; i++) {
      Key voter = genesis.validators().key(i);
      members
          .get(i)
          .asObject()
          .put("account_seed", Hex.encode(Accounts.ownerSecret(seed, voter)))
          .put("account", Accounts.owner(seed, voter).key().toString());
    }
    description.set("validators", members);
    description.set("accounts", describe(genesis.users(), Math.min(users, USERS_REPORTED)));
    ArrayNode council = describe(Accounts.council(seed), Accounts.council(seed).count());
    return description.set("council", council).set("authority", council.get(0));
  }

  private static ArrayNode describe(Accounts accounts, int count) {
    ArrayNode list = Json.array();
    for (int i = 0; i < count; i++) {
      list.addObject()
          .put("seed", Hex.encode(accounts.secret(i)))
          .put("key", accounts.key(i).toString());
    }
    return list;
  }
}
