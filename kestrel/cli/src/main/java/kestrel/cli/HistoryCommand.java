package kestrel.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import kestrel.chain.HighestFinalized;
import kestrel.crypto.Key;
import kestrel.files.DurableFiles;
import kestrel.files.FileDisk;
import kestrel.node.config.Config;
import kestrel.node.keys.ValidatorKeys;
import kestrel.protocol.OperatorError;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.signing.SavedRounds;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.Position;
import kestrel.signer.HeightFile;
import kestrel.signer.KeyMoves;
import kestrel.signer.RoundsLog;
import kestrel.signer.SignerException;
import kestrel.signer.SigningHistory;
import kestrel.signer.SlashingProtection;
import kestrel.store.Store;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "history",
    description = "Moves, trusts or skips ahead the signing history of a node or signer.")
final class HistoryCommand {
  /** Rounds end at 2^48, and the set must not run out of them. */
  private static final long MAX_SKIP = 1L << 47;

  /** So that a round which is suggested now still serves an operator who comes days later. */
  private static final long SPARE_ROUNDS = 1_000_000;

  @Command(name = "export", description = "Retires this node's keys and writes their history.")
  void export(
      @Mixin ConfigOptions options,
      @Option(names = "--file", required = true, paramLabel = "FILE") Path file,
      @Option(names = "--key", paramLabel = "KEY", description = "Only these. It may be repeated.")
          @Nullable List<Key> named,
      @Option(
              names = "--for",
              paramLabel = "TEXT",
              description =
                  "Its purpose. Only an export for the same one gives these logs as trusted again.")
          @Nullable String stated)
      throws IOException, SignerException {
    Config config = options.read();
    String purpose =
        stated != null ? stated : named == null ? KeyMoves.Move.PLAIN : "history export --key";
    // All the keys go only from a node that is stopped, so that no slip can stop them all.
    SigningHistory history =
        named == null ? exportAll(config, purpose) : new NodeLogs(config).export(named, purpose);
    if (history.logs().isEmpty()) {
      throw new OperatorError("this node has no keys, so " + file + " was left as it is");
    }
    DurableFiles.write(file, history.toJson());
    warnOfOtherMoves(history, purpose);
    Exports.reportOn(file)
        .printf(
            "Wrote %s. This node no longer signs with those %d keys.%n",
            file, history.logs().size());
  }

  static SigningHistory exportAll(Config config, String purpose) throws SignerException {
    try (SlashingProtection logs = ValidatorKeys.openLogs(config)) {
      return logs.export(logs.history().keys(), purpose);
    }
  }

  static void warnOfOtherMoves(SigningHistory exported, String purpose) {
    exported
        .retiredOtherwiseThanFor(purpose)
        .forEach((key, move) ->
            System.err.printf(
                "kestrel: %s had left already (%s), and may be at work elsewhere. So this history of it is not trusted.%n",
                key.brief(), move.cause()));
  }

  @Command(name = "import", description = "Takes over the history that another node exported.")
  void takeOver(
      @Mixin ConfigOptions config,
      @Option(names = "--file", required = true, paramLabel = "FILE") Path file)
      throws IOException, SignerException {
    SigningHistory history = read(file);
    describeImport(history, new NodeLogs(config.read()).add(history.keys(), history));
  }

  static void describeImport(SigningHistory imported, SigningHistory now) {
    describe(now);
    for (SigningHistory.Entry entry : now.only(imported.keys()).logs()) {
      if (entry.retired()) {
        System.out.println(
            entry.log().key() + " stays retired: it has left again since that history was written");
      }
    }
  }

  static SigningHistory read(Path file) throws IOException {
    try {
      return SigningHistory.fromJson(Files.readString(file));
    } catch (SignerException e) {
      throw new OperatorError(file + ": " + e.getMessage(), e);
    }
  }

  @Command(
      name = "trust",
      description = "Marks the logs trusted. If they lack any vote, this can cause double signing.")
  void trust(@Mixin ConfigOptions options) throws IOException, SignerException {
    Config config = options.read();
    try (SlashingProtection logs = ValidatorKeys.openLogs(config)) {
      if (logs.active().isEmpty() && !ValidatorKeys.keys(config).isEmpty()) {
        throw new OperatorError(
            "this node's keys were exported, so it signs nothing. If this data folder is from before they came back, and no other node has them, run history export, history import with that file, and this command again");
      }
      logs.trust(ValidatorKeys.keys(config), highestBlockNumber(config));
      describe(logs);
    }
  }

  @Command(
      name = "skip",
      description =
          "Gives up a round that cannot end. Two thirds of the validators must skip to the same round.")
  void skip(
      @Mixin ConfigOptions options,
      @Option(names = "--round", required = true, paramLabel = "N") long round,
      @Option(
              names = "--give-up-above",
              paramLabel = "NUMBER",
              description =
                  "Gives up the blocks above this finalized one, even if they are final elsewhere.")
          @Nullable Long givenUpAbove)
      throws IOException, SignerException {
    Config config = options.read();
    if (config.isSigner()) {
      throw new OperatorError(
          "a signer has no rounds to skip. Stop each of its nodes, and run this on that node's file");
    }
    try (Store store = DbCommand.openExisting(config)) {
      RoundsLog rounds = RoundsLog.open(new FileDisk(config.signingFolder()), _ -> {});
      long finalized = store.finalized().number();
      SkipChecks checks =
          new SkipChecks(
              store.blocks().setId(),
              store.blocks().setAfterFinalized(finalized).threshold(),
              finalized,
              activeLogs(config),
              rounds.rounds());
      requireUnusedRound(round, store, checks);
      Position target = new Position(store.blocks().setId(), round);
      Position last =
          rounds.rounds() instanceof SavedRounds saved ? saved.position() : Position.ZERO;
      if (!target.isAfter(last) || round >= MAX_SKIP) {
        throw new OperatorError(
            "cannot skip to %s. This node has voted at %s: let it catch up, and choose a later round below %d"
                .formatted(target, last, MAX_SKIP));
      }
      if (givenUpAbove == null) {
        requireNothingFinal(config, store, checks);
      } else if (givenUpAbove != finalized) {
        throw new OperatorError(
            "--give-up-above says %d, but this node's finalized block is %s"
                .formatted(givenUpAbove, store.finalized()));
      }
      rounds.save(
          new SavedRounds(
              store.finalized().number(), target, List.of(), store.blocks().finalityProof()),
          List.of(),
          List.of(),
          _ -> null);
      if (givenUpAbove != null) {
        new HighestFinalized(config.data(), store).giveUp();
      }
      System.out.printf("This node will go on from %s, at %s.%n", store.finalized(), target);
    }
  }

  private static void requireUnusedRound(long round, Store store, SkipChecks checks) {
    ChainParams params = store.genesis().params();
    long known = Math.max(finalizingRound(store), checks.loggedRound());
    long elapsedMillis =
        System.currentTimeMillis() - params.slotStartMillis(store.finalized().slot());
    long margin = SkipChecks.marginRounds(params, elapsedMillis);
    if (round < known + margin) {
      throw new OperatorError(
          ("cannot skip to round %d. This set has been in round %d at least, and has had time for %d more, so its keys could vote"
                  + " twice. Agree with the other operators on a later one, such as %d")
              .formatted(round, known, margin, known + margin + SPARE_ROUNDS));
    }
  }

  private static void requireNothingFinal(Config config, Store store, SkipChecks checks) {
    String sign =
        store.divergence() != null
            ? "this node has diverged at one"
            : new HighestFinalized(config.data(), store).loss().orElseGet(checks::signOfFinality);
    if (sign != null) {
      throw new OperatorError(
          ("a skip gives up every block above %d, and one of those may be final: %s. Let this node"
                  + " catch up. If no node has finalized such a block, or all accept its loss, add --give-up-above %d")
              .formatted(checks.finalized(), sign, checks.finalized()));
    }
  }

  /** A node that has never run has no chain. A signer has none either, and goes by its nodes'. */
  private static long highestBlockNumber(Config config) throws IOException {
    if (config.isSigner()) {
      return new HeightFile(new FileDisk(config.signingFolder()))
          .read()
          .orElseThrow(() ->
              new OperatorError(
                  "this signer does not know how high the chain is, so the trust would not last."
                      + " Run it with its nodes for five slots, stop it, and try again"));
    }
    if (!Store.exists(config.chainFolder())) {
      return 0;
    }
    try (Store store = DbCommand.openExisting(config)) {
      return store.blocks().unfinalized().stream()
          .mapToLong(Header::number)
          .reduce(store.finalized().number(), Math::max);
    }
  }

  /** S12: the round in which the current set finalized F, or 0 if it did not. */
  private static long finalizingRound(Store store) {
    return store.blocks().finalized().announcement() == null
            && store.blocks().finalityProof().latest() instanceof Justification latest
        ? latest.round()
        : 0;
  }

  private static List<SigningLog> activeLogs(Config config) throws SignerException {
    if (ValidatorKeys.keys(config).isEmpty()) {
      return List.of();
    }
    try (SlashingProtection logs = ValidatorKeys.openLogs(config)) {
      return logs.active();
    }
  }

  static void describe(SlashingProtection logs) {
    describe(logs.history());
  }

  static void describe(SigningHistory history) {
    for (SigningHistory.Entry entry : history.logs()) {
      if (!entry.retired()) {
        SigningLog log = entry.log();
        System.out.println(log.key() + (log.trusted() ? " is trusted" : " is not trusted"));
      }
    }
  }
}
