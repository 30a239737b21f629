package kestrel.execution.host;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import kestrel.crypto.Hash;
import kestrel.protocol.LocalFault;
import kestrel.sandbox.InvalidProgramException;
import kestrel.sandbox.Program;
import kestrel.sandbox.SandboxThread;
import kestrel.sandbox.WasmEngine;
import kestrel.trie.State;
import org.jspecify.annotations.Nullable;

/**
 * Compiled programs, by the hash of their code. There is no current program that an upgrade or a
 * reorg could leave stale: each state is asked for its own (X2).
 */
public final class ProgramCache {
  public static final byte[] CODE = ":code".getBytes(US_ASCII);
  static final byte[] NEXT_CODE = ":code:next".getBytes(US_ASCII);

  /**
   * A larger one would hold up its first call for seconds, and is left to {@link #compileAhead}.
   */
  private static final int PREPARED_BYTES = 262_144;

  /** It drops no task, since a program is compiled ahead only once. */
  private static final Executor COMPILER =
      Executors.newCachedThreadPool(SandboxThread.factory("compile"));

  private final int capacity;
  private final Substitutes substitutes;
  private final WasmEngine engine;

  /** By recent use, oldest first: a new program must never lose its place to a retired one. */
  private final LinkedHashMap<Hash, Slot> slots = new LinkedHashMap<>(16, 0.75f, true);

  /** Lets threads that want the same program wait for one compilation, and nobody else. */
  private final class Slot {
    private @Nullable Program program;

    /** Guarded by the cache. */
    private boolean isCompiledAhead;

    synchronized Program fill(Supplier<byte[]> code) {
      if (program == null) {
        byte[] bytes = code.get();
        Program parsed = Program.onDemand(bytes, engine);
        program = capacity > 0 && bytes.length <= PREPARED_BYTES ? parsed.prepared() : parsed;
      }
      return program;
    }
  }

  public ProgramCache(int capacity, Substitutes substitutes, WasmEngine engine) {
    this.engine = engine;
    this.substitutes = substitutes;
    this.capacity = capacity;
  }

  /**
   * @throws InvalidProgramException unless the code is a valid program
   */
  public Program of(byte[] code) {
    return slot(Hash.of(code)).fill(() -> code);
  }

  /** The program that runs on this parent. */
  public Program of(BlockContext context) {
    State state = context.state();
    Hash hash = state.valueHash(CODE);
    if (hash == null) {
      throw new LocalFault("the state with root " + state.root() + " has no :code");
    }
    if (substitutes.at(context.parent().number(), hash) instanceof Substitutes.Substitute other) {
      return slot(other.hash()).fill(other::code);
    }
    try {
      return slot(hash).fill(() -> requireNonNull(state.get(CODE)));
    } catch (InvalidProgramException e) {
      throw new LocalFault("the state with root " + state.root() + " has invalid :code", e);
    }
  }

  /** Starts on what this state's children, or an upgrade that it has scheduled, will run (H4). */
  public void compileAhead(State state) {
    for (byte[] key : List.of(CODE, NEXT_CODE)) {
      Hash hash = state.valueHash(key);
      if (hash != null && reserve(hash) instanceof Slot slot) {
        byte[] code = requireNonNull(state.get(key));
        // A failure is left for the block that needs the program, which tries again and reports it.
        CompletableFuture.runAsync(() -> slot.fill(() -> code).prepared(), COMPILER);
      }
    }
  }

  /** The program's slot, for the first to ask. */
  private synchronized @Nullable Slot reserve(Hash hash) {
    Slot slot = slot(hash);
    if (capacity == 0 || slot.isCompiledAhead) {
      return null;
    }
    slot.isCompiledAhead = true;
    return slot;
  }

  private synchronized Slot slot(Hash hash) {
    Slot slot = slots.computeIfAbsent(hash, _ -> new Slot());
    if (slots.size() > capacity) {
      slots.pollFirstEntry();
    }
    return slot;
  }
}
