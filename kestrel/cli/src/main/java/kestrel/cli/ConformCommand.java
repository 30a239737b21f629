package kestrel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.util.concurrent.Callable;
import kestrel.conformance.ops.ConformanceTarget;
import kestrel.execution.ExecutionOptions;
import kestrel.sandbox.SandboxThread;
import kestrel.sandbox.WasmEngine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** Serves a {@link ConformanceTarget} on standard input and output. */
@Command(
    name = "conform",
    description = "Answers the requests of spec/interfaces/conformance.md, one line of JSON each.")
public final class ConformCommand implements Callable<Integer> {
  private static final int BUFFER_CHARS = 1 << 16;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Threads that run ahead of a block; 1 for none. Default: one for each core.")
  private int threads = ExecutionOptions.defaults().threads();

  // Shows that no answer depends on a cache. Off, since a node runs with them. Turn it on to
  // compare the two, as after a change to a cache: that took 58 s for 486 blocks
  // (docs/differential-testing.md). See journal/decisions/testing/differential-runs.md.
  @Option(
      names = "--no-caches",
      description = "Compile, check signatures and read hash-checked trie nodes anew every time.")
  private boolean noCaches;

  // Lets the lab compare Kestrel's two engines. Off, since the interpreter is many times slower and
  // a node runs it only for a second opinion. Turn it on after a change to either engine. See
  // journal/decisions/execution/second-opinion.md.
  @Option(names = "--interpreter", description = "Interpret programs, and do not compile them.")
  private boolean interprets;

  @Override
  public Integer call() {
    if (threads < 1) {
      System.err.println("kestrel conform: --threads must be at least 1.");
      return ExitCode.USAGE;
    }
    // A library that logs must not write into the answers.
    System.setOut(System.err);
    return SandboxThread.call(this::serve);
  }

  private int serve() {
    BufferedReader in = new BufferedReader(new InputStreamReader(System.in, UTF_8), BUFFER_CHARS);
    OutputStream out = new BufferedOutputStream(new FileOutputStream(FileDescriptor.out));
    WasmEngine engine = interprets ? WasmEngine.INTERPRETER : WasmEngine.COMPILER;
    try (ConformanceTarget target =
        new ConformanceTarget(new ExecutionOptions(threads, !noCaches, engine))) {
      for (String line = in.readLine(); line != null; line = in.readLine()) {
        out.write(target.answer(line));
        out.write('\n');
        out.flush();
      }
      return ExitCode.OK;
    } catch (IOException e) {
      System.err.println("kestrel conform: the other end has gone: " + e.getMessage());
      return ExitCode.SOFTWARE;
    }
  }
}
