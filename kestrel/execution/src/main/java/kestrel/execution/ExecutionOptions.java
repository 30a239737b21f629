package kestrel.execution;

import kestrel.sandbox.WasmEngine;

/**
 * None can change a result.
 *
 * @param threads the cores to use; with 1, no other thread runs ahead of a block
 * @param caches false to compile, check and read everything anew for each block
 */
public record ExecutionOptions(int threads, boolean caches, WasmEngine engine) {
  public ExecutionOptions(int threads, boolean caches) {
    this(threads, caches, WasmEngine.COMPILER);
  }

  public static ExecutionOptions defaults() {
    return new ExecutionOptions(Runtime.getRuntime().availableProcessors(), true);
  }
}
