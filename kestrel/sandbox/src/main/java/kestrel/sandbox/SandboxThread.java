package kestrel.sandbox;

import java.lang.ref.SoftReference;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * A thread on which a program meets P10's limit before the JVM's.
 *
 * <p>A function with L locals and B bytes of body holds at most B/2 operands. Its JVM frame has two
 * words for each local and four for each operand (see {@link Operands}), so 16L + 16B bytes and
 * some 200 more, against a P10 frame of 32 + L + B/8. That is under 128 bytes for each unit, or 16
 * MiB for all 131,072 (P13). The stack is four times that, to leave room for what the JIT inlines
 * and for the host; pages that are never touched cost nothing.
 */
public final class SandboxThread extends Thread {
  private static final long STACK_BYTES = 64L << 20;

  /** A caller waits for its task, and a program compiles few parts ahead, so these are few. */
  private static final Executor STAND_INS = Executors.newCachedThreadPool(factory("sandbox"));

  /** Soft, because one greedy call would otherwise pin 16 MiB to this thread for good. */
  private SoftReference<byte[]> memory = new SoftReference<>(null);

  final SharedLocals sharedLocals = new SharedLocals();

  private SandboxThread(Runnable task, String name) {
    super(null, task, name, STACK_BYTES);
    setDaemon(true);
  }

  /** For executors that call programs often, and should not change threads each time. */
  public static ThreadFactory factory(String name) {
    AtomicInteger count = new AtomicInteger();
    return task -> new SandboxThread(task, name + "-" + count.incrementAndGet());
  }

  /** Runs the task here if this is a sandbox thread, and otherwise waits for one to run it. */
  public static <T> T call(Supplier<T> task) {
    if (Thread.currentThread() instanceof SandboxThread) {
      return task.get();
    }
    return await(begin(task));
  }

  static <T> CompletableFuture<T> begin(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, STAND_INS);
  }

  /** Throws what the task threw. */
  static <T> T await(CompletableFuture<T> begun) {
    try {
      return begun.join();
    } catch (CompletionException failed) {
      switch (failed.getCause()) {
        case RuntimeException cause -> throw cause;
        case Error cause -> throw cause;
        case null, default -> throw failed;
      }
    }
  }

  /** The array that the last call used as its memory, as that call left it. */
  byte[] usedMemory() {
    byte[] used = memory.get();
    return used == null ? new byte[0] : used;
  }

  void keepMemory(byte[] used) {
    if (!memory.refersTo(used)) {
      memory = new SoftReference<>(used);
    }
  }
}
