package kestrel.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import kestrel.conformance.Json;
import kestrel.conformance.compare.TargetProcess;
import kestrel.conformance.explain.Replay;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.execution.BlockExecutor;
import kestrel.execution.ExecutionOptions;
import kestrel.execution.host.Substitutes;
import kestrel.protocol.OperatorError;
import kestrel.protocol.block.Witness;
import kestrel.wallet.Call;
import kestrel.wallet.StorageItem;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** {@code kestrel rehearse}. The node has the states, so it runs the blocks and gives witnesses. */
@Command(
    name = "rehearse",
    description = {
      "Runs the scheduled program on recent blocks, in a running Kestrel on this machine and in"
          + " another client. It changes nothing.",
      "Exits with 1 if the program aborts, is not of a higher version, or runs no payment or fails half, or"
          + " if the clients differ."
    })
public final class RehearseCommand implements Callable<Integer> {
  @Mixin private RunningNode node;

  @Option(
      names = "--against",
      paramLabel = "COMMAND",
      description = "A shell command that starts a conformance target (${DEFAULT-VALUE}).")
  private String against = "ordo conform";

  @Option(names = "--code", paramLabel = "WASM", description = "Try this program instead.")
  private @Nullable Path file;

  @Option(
      names = "--substitute",
      description = "It is to be a substitute, which needs no higher version.")
  private boolean isSubstitute;

  @Option(names = "--blocks", paramLabel = "N", description = "How many (${DEFAULT-VALUE}).")
  private int blocks = 20;

  /** By the stored program, so that the new one is compiled once. */
  private final Map<Hash, BlockExecutor> executors = new HashMap<>();

  private final FuelTiming timing = new FuelTiming();
  private long payments;
  private long spoiled;

  @Override
  public Integer call() throws IOException, InterruptedException {
    RemoteBlock last = RemoteBlock.lastFinalized(node);
    long first = Math.max(1, last.number() - blocks + 1);
    if (first > last.number()) {
      throw new OperatorError("there is no finalized block to rehearse");
    }
    byte[] code = codeAt(last);
    if (isSubstitute) {
      ProposedProgram.of(code).requireFitToSubstitute(node);
    } else {
      ProposedProgram.of(code).requireNewerThanRunning(node);
    }
    System.out.printf(
        "Rehearsing the program %s on blocks %d to %d.%n", Hash.of(code), first, last.number());
    int failed = 0;
    try (TargetProcess other = TargetProcess.start("'" + against + "'", against)) {
      // Oldest first, since that state is the next to be pruned.
      for (long number = first; number <= last.number(); number++) {
        failed += passes(RemoteBlock.numbered(node, number), code, other) ? 0 : 1;
      }
    } catch (TargetProcess.Failure e) {
      throw new OperatorError(
          e.getMessage() + ". It must speak spec/interfaces/conformance.md.", e);
    }
    timing.report().ifPresent(System.out::println);
    long epoch = last.epochBlocks();
    if (epoch > 0 && last.number() / epoch * epoch < first) {
      System.out.printf(
          "None of them held an election. Rehearse again just after block %d.%n",
          (last.number() / epoch + 1) * epoch);
    }
    if (failed == 0 && payments == 0) {
      System.out.printf(
          "FAILED: no payment went through on blocks %d to %d. If they held none, make one"
              + " from an account that is not on the council and"
              + " rehearse again, or go further back with --blocks.%n",
          first, last.number());
      return ExitCode.SOFTWARE;
    }
    if (failed == 0 && spoiled >= payments) {
      System.out.printf(
          "FAILED: %d payments now fail, and only %d go through.%n", spoiled, payments);
      return ExitCode.SOFTWARE;
    }
    System.out.println(
        failed == 0
            ? "Passed: nothing aborted, and the clients agree."
            : "FAILED on " + failed + " blocks. Any member of the council can cancel the upgrade.");
    return failed == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private byte[] codeAt(RemoteBlock block) throws IOException, InterruptedException {
    return file != null
        ? Files.readAllBytes(file)
        : block
            .read(StorageItem.NEXT_CODE.key())
            .orElseThrow(
                () -> new OperatorError("no upgrade is scheduled. Name a program with --code."));
  }

  private boolean passes(RemoteBlock block, byte[] code, TargetProcess other)
      throws InterruptedException {
    JsonNode rehearsal = node.askAsOperator("tessera_rehearse", block.hash(), Hex.encode(code));
    List<String> faults = new ArrayList<>();
    rehearsal.required("faults").forEach(fault -> faults.add(fault.asString()));
    // The council's calls are usually among recent blocks, and show nothing about payments.
    List<Key> council = block.parent().council().map(Call.SetCouncil::members).orElse(List.of());
    payments += countOutside(council, rehearsal.required("payers"));
    spoiled += countOutside(council, rehearsal.required("spoiled"));
    BlockExecutor executor =
        executors.computeIfAbsent(
            Hash.fromHex(rehearsal.required("replaces").asString()),
            stored ->
                new BlockExecutor(
                    new ExecutionOptions(1, true), Substitutes.everywhere(stored, code)));
    for (JsonNode encoded : rehearsal.required("witnesses")) {
      Witness witness = Witness.decode(Json.bytes(encoded));
      faults.addAll(new Replay(witness, executor).differencesFrom(other::ask));
      timing.add(witness, executor);
    }
    String prefix = "Block " + block.number() + ": ";
    faults.forEach(fault -> System.out.println(prefix + fault));
    rehearsal.required("changes").forEach(change -> System.out.println(prefix + change.asString()));
    return faults.isEmpty();
  }

  private static long countOutside(List<Key> council, JsonNode senders) {
    return senders
        .valueStream()
        .filter(key -> !council.contains(Key.fromHex(key.asString())))
        .count();
  }
}
