package lab.diff;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Gatherers;
import kestrel.conformance.Json;
import kestrel.conformance.compare.ClientAnswer;
import kestrel.conformance.compare.TargetProcess;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.scale.ScaleReader;
import kestrel.wallet.AccountState;
import kestrel.wallet.StorageItem;
import lab.Dice;
import lab.wasm.HotProgram;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** One chain on two targets: it plays episodes, finalizes behind them, and keeps its place. */
final class Run {
  private static final int EPISODES_PER_REOPEN = 20;
  private static final long MAX_TAIL_BYTES = 256 << 20;
  private static final int ACCOUNTS_PER_READ = 5000;

  /** C4 keeps 256 finalized blocks readable. */
  private static final int RECENT_BLOCKS = 250;

  private static final int MAX_UNFINALIZED = 40;

  private final Settings settings;
  private final Targets targets;
  private final Logbook logbook;
  private final Cast cast;
  private final Header genesis;
  private final Coverage coverage;
  private final long startMillis;
  private final List<Block> recent = new ArrayList<>();
  private Branch branch;
  private long episodes;
  private long finalized;

  /** Starts the chain, or carries on with the one that the folder holds. */
  Run(Settings settings, Targets targets, Path dir) throws IOException {
    this.settings = settings;
    this.targets = targets;
    this.logbook = new Logbook(dir);
    Logbook.Progress saved = logbook.load().orElse(null);
    if (saved != null && !saved.settings().equals(settings)) {
      throw new IOException(dir + " holds a run with other settings: " + saved.settings());
    }
    startMillis = System.currentTimeMillis() - (saved == null ? 0 : saved.millis());
    coverage = new Coverage(saved == null ? Map.of() : saved.coverage());
    episodes = saved == null ? 0 : saved.episodes();
    cast = new Cast(settings);
    Files.deleteIfExists(dir.resolve("genesis"));
    genesis = cast.writeGenesis(dir.resolve("genesis"));
    open(dir);
    branch = startingBranch(saved);
    finalized = branch.head().number();
  }

  Header head() {
    return branch.head();
  }

  long episodes() {
    return episodes;
  }

  Episode next() {
    return Episode.numbered(settings.seed(), episodes);
  }

  Coverage coverage() {
    return coverage;
  }

  /** Over all sittings. */
  Duration elapsed() {
    return Duration.ofMillis(System.currentTimeMillis() - startMillis);
  }

  void playNext() throws IOException {
    Stage stage = new Stage(settings, episodes, targets, genesis, cast, coverage);
    Branch winner = next().play(stage, branch);
    targets.settle();
    coverage.count("episodes: " + next());
    episodes++;
    branch = winner.prevail();
    winner
        .blocks()
        .forEach(block -> coverage.add(Coverage.CHAIN_TRANSACTIONS, block.body().size()));
    coverage.atLeast("chain: blocks", head().number());
    coverage.atLeast("chain: accounts that have sent", branch.senders());
    recent.addAll(winner.blocks());
    recent.subList(0, Math.max(0, recent.size() - RECENT_BLOCKS)).clear();
    logbook.append(winner.blocks());
    save();
    finalizeBehind(stage);
  }

  /** Runs one random program for long enough that a just-in-time compiler optimizes it. */
  void playHotProgram() throws IOException {
    Dice dice = new Dice(settings.seed(), "hot", coverage.get(Coverage.HOT_PROGRAMS));
    JsonNode answer =
        targets.agree(HotProgram.draw(dice), ProgramChecks.withFuel(HotProgram.AMPLE_FUEL));
    coverage.count(Coverage.HOT_PROGRAMS);
    boolean aborted = answer.path("aborted").asBoolean(true);
    coverage.count(Coverage.HOT_PROGRAMS + (aborted ? ", ended early" : ", returned"));
    save();
  }

  /** Each has dice of its own, so a run that resumes meets the same programs. */
  void playStackPrograms(long count) throws IOException {
    for (long i = 0; i < count; i++) {
      Dice dice = new Dice(settings.seed(), "stack", coverage.get(Coverage.STACK_PROGRAMS));
      ProgramChecks.playStackProgram(targets, dice, coverage);
    }
    save();
  }

  /** Finalizes some way behind the head, which prunes the episode's forks, and looks back. */
  private void finalizeBehind(Stage stage) throws IOException {
    Dice dice = new Dice(settings.seed(), "finality", episodes);
    boolean reopening = episodes % EPISODES_PER_REOPEN == 0 || logbook.tailBytes() > MAX_TAIL_BYTES;
    int lag = reopening ? 0 : dice.nextInt(MAX_UNFINALIZED);
    if (head().number() - lag > finalized && lag < recent.size()) {
      finalizeAt(recent.get(recent.size() - 1 - lag).header());
    }
    if (reopening) {
      targets.agree(Json.request("reopen"));
      coverage.count("database: reopened");
      logbook.forgetTail();
      save();
    }
    stage.probes.anyOf(recent);
    targets.settle();
  }

  private void finalizeAt(Header block) {
    targets.agree(Json.request("finalize").put("hash", block.hash().toString()));
    coverage.count("database: finalized");
    finalized = block.number();
  }

  private void save() throws IOException {
    List<String> authors = branch.authors().members().stream().map(Key::toString).toList();
    logbook.save(
        new Logbook.Progress(
            settings,
            episodes,
            elapsed().toMillis(),
            Hex.encode(head().encode()),
            authors,
            logbook.tailBytes(),
            coverage.counts()));
  }

  private void open(Path dir) {
    ClientAnswer expected =
        new ClientAnswer(
            "the genesis file",
            Json.object()
                .put("hash", genesis.hash().toString())
                .put("root", genesis.stateRoot().toString()));
    for (TargetProcess target : targets.both()) {
      ObjectNode init =
          Json.request("init")
              .put("genesis_file", dir.resolve("genesis").toString())
              .put(
                  "dir",
                  dir.resolve(target.equals(targets.first()) ? "first" : "second").toString())
              .set("seeds", Json.hexArray(cast.authorSeeds()));
      targets.expect(target, init, new Subject.Whole(), expected);
    }
    targets.settle();
  }

  private Branch startingBranch(Logbook.@Nullable Progress saved) throws IOException {
    if (saved == null) {
      return new Branch(genesis, Objects.requireNonNull(genesis.announcement()), new HashMap<>());
    }
    // The targets may have got to different places, so these answers need not agree.
    for (Block block : logbook.tail()) {
      ObjectNode importing = Requests.importing(block.encode());
      targets.both().stream()
          .map(target -> target.send(importing))
          .toList()
          .forEach(TargetProcess.Reply::get);
    }
    Header head = Header.decode(Hex.decode(saved.head()));
    finalizeAt(head);
    coverage.count("database: resumed");
    return new Branch(
        head,
        new ValidatorSet(saved.authors().stream().map(Key::fromHex).toList()),
        readNonces(head));
  }

  private Map<Key, Integer> readNonces(Header head) {
    Map<Key, Integer> nonces = new HashMap<>();
    for (List<Key> accounts :
        cast.everyone().stream().gather(Gatherers.windowFixed(ACCOUNTS_PER_READ)).toList()) {
      JsonNode values =
          targets
              .ask(
                  targets.first(),
                  Requests.read(head, accounts.stream().map(StorageItem::account).toList()),
                  new Subject.Whole())
              .path("values");
      for (int i = 0; i < accounts.size(); i++) {
        JsonNode value = values.path(i);
        long nonce =
            value.isNull()
                ? reapedNonce(head, accounts.get(i))
                : AccountState.decode(Json.bytes(value)).nonce();
        if (nonce > 0) {
          nonces.put(accounts.get(i), (int) nonce);
        }
      }
    }
    return nonces;
  }

  private long reapedNonce(Header head, Key account) {
    JsonNode value =
        targets
            .agree(Requests.read(head, List.of(StorageItem.reapedNonce(account))))
            .at("/values/0");
    return value.isNull() ? 0 : ScaleReader.decode(Json.bytes(value), ScaleReader::u32);
  }
}
