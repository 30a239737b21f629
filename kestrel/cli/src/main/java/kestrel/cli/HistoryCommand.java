package kestrel.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import kestrel.node.config.Config;
import kestrel.node.keys.ValidatorKeys;
import kestrel.protocol.OperatorError;
import kestrel.protocol.block.Header;
import kestrel.protocol.signing.SavedRounds;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.Position;
import kestrel.signer.FileDisk;
import kestrel.signer.RoundsLog;
import kestrel.signer.SignerException;
import kestrel.signer.SigningHistory;
import kestrel.signer.SlashingProtection;
import kestrel.store.Store;
import kestrel.store.disk.DurableFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "history",
    description = "Moves, trusts or skips ahead the signing history of a stopped node or signer.")
final class HistoryCommand {
  /** Rounds end at 2^48, and the set must not run out of them. */
  private static final long MAX_SKIP = 1L << 47;

  /** S12: rounds may have gone on past the last that this node has a record of. */
  private static final long SKIP_MARGIN_ROUNDS = 500;

  @Command(name = "export", description = "Retires this node's keys and writes their history.")
  void export(
      @Mixin ConfigOptions config,
      @Option(names = "--file", required = true, paramLabel = "FILE") Path file)
      throws IOException, SignerException {
    try (SlashingProtection logs = ValidatorKeys.openLogs(config.read())) {
      SigningHistory history = logs.export();
      if (history.logs().isEmpty()) {
        throw new OperatorError("this node has no keys, so " + file + " was left as it is");
      }
      DurableFiles.write(file, history.toJson());
      System.out.printf(
          "Wrote %s. This node no longer signs with those %d keys.%n", file, history.logs().size());
    }
  }

  @Command(name = "import", description = "Takes over the history that another node exported.")
  void takeOver(
      @Mixin ConfigOptions config,
      @Option(names = "--file", required = true, paramLabel = "FILE") Path file)
      throws IOException, SignerException {
    SigningHistory history = SigningHistory.fromJson(Files.readString(file));
    try (SlashingProtection logs = ValidatorKeys.openLogs(config.read())) {
      logs.importHistory(history);
      describe(logs);
    }
  }

  @Command(
      name = "trust",
      description = "Marks the logs trusted. If they lack any vote, this can cause double signing.")
  void trust(@Mixin ConfigOptions options) throws SignerException {
    Config config = options.read();
    try (SlashingProtection logs = ValidatorKeys.openLogs(config)) {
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
      @Option(names = "--round", required = true, paramLabel = "N") long round)
      throws IOException, SignerException {
    Config config = options.read();
    if (config.isSigner()) {
      throw new OperatorError(
          "a signer has no rounds to skip. Stop each of its nodes, and run this on that node's file");
    }
    try (Store store = DbCommand.openExisting(config)) {
      long known = Math.max(finalizingRound(store), loggedRound(config, store.blocks().setId()));
      if (round < known + SKIP_MARGIN_ROUNDS) {
        throw new OperatorError(
            ("cannot skip to round %d. This set has been in round %d at least, so its keys could vote"
                    + " twice. Agree with the other operators on a later one, such as %d")
                .formatted(round, known, known + 2 * SKIP_MARGIN_ROUNDS));
      }
      RoundsLog rounds = RoundsLog.open(new FileDisk(config.signingFolder()), _ -> {});
      Position target = new Position(store.blocks().setId(), round);
      Position last =
          rounds.rounds() instanceof SavedRounds saved ? saved.position() : Position.ZERO;
      if (!target.isAfter(last) || round >= MAX_SKIP) {
        throw new OperatorError(
            "cannot skip to %s. This node has voted at %s: let it catch up, and choose a later round below %d"
                .formatted(target, last, MAX_SKIP));
      }
      rounds.save(
          new SavedRounds(
              store.finalized().number(), target, List.of(), store.blocks().finalityProof()),
          List.of(),
          List.of(),
          _ -> null);
      System.out.printf("This node will go on from %s, at %s.%n", store.finalized(), target);
    }
  }

  /** A signer has no chain, and nor has a node that has never run. */
  private static long highestBlockNumber(Config config) {
    if (!Files.isDirectory(config.chainFolder())) {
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

  /** S12: the highest round of this set in the logs, which may have it from their mirror. */
  private static long loggedRound(Config config, long setId) throws SignerException {
    if (ValidatorKeys.keys(config).isEmpty()) {
      return 0;
    }
    try (SlashingProtection logs = ValidatorKeys.openLogs(config)) {
      return logs.active().stream()
          .flatMap(log ->
              Stream.concat(Stream.of(log.floor()), log.votes().stream().map(Ballot::position)))
          .filter(position -> position.setId() == setId)
          .mapToLong(Position::round)
          .max()
          .orElse(0);
    }
  }

  private static void describe(SlashingProtection logs) {
    for (SigningLog log : logs.active()) {
      System.out.println(log.key() + (log.trusted() ? " is trusted" : " is not trusted"));
    }
  }
}
