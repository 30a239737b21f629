package kestrel.store.disk;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import kestrel.protocol.LocalFault;
import org.jspecify.annotations.Nullable;

/**
 * The system calls for reading ahead, which the JDK does not offer. They are Linux's older
 * asynchronous reads, since containers forbid io_uring. On any other system each of them fails.
 */
public final class LinuxAio {
  public static final int NO_DESCRIPTOR = -1;

  // These numbers are x86-64's.
  private static final long OPEN = 2;
  private static final long CLOSE = 3;
  private static final long IO_SETUP = 206;
  private static final long IO_DESTROY = 207;
  private static final long IO_GETEVENTS = 208;
  private static final long IO_SUBMIT = 209;
  private static final long FADVISE = 221;
  private static final long PREADV2 = 327;
  private static final long RWF_NOWAIT = 8;
  private static final long FADV_RANDOM = 1;
  private static final long O_DIRECT = 0x4000;
  private static final long O_CLOEXEC = 0x8_0000;
  private static final long FADV_WILLNEED = 3;

  /** Only a signal should make a wait fail, and never so many times running. */
  private static final int MAX_FAILED_WAITS = 10_000;

  private static final @Nullable MethodHandle SYSCALL = link();

  private LinuxAio() {}

  /** Opens a file for reading, or gives {@link #NO_DESCRIPTOR}. */
  static int open(Path path, boolean direct) {
    try (Arena arena = Arena.ofConfined()) {
      long name = arena.allocateFrom(path.toString()).address();
      int descriptor = (int) call(OPEN, name, O_CLOEXEC | (direct ? O_DIRECT : 0), 0, 0);
      call(FADVISE, descriptor, 0, 0, FADV_RANDOM);
      return descriptor;
    }
  }

  static void close(int descriptor) {
    call(CLOSE, descriptor, 0, 0, 0);
  }

  /** Starts to bring part of a file into the page cache. */
  public static void willNeed(int descriptor, long position, int length) {
    call(FADVISE, descriptor, position, length, FADV_WILLNEED);
  }

  /** Gives how many bytes came, or -1. */
  static long read(int descriptor, MemorySegment target, long position, boolean mayWait) {
    return call(PREADV2, descriptor, target.address(), 1, position, mayWait ? 0 : RWF_NOWAIT);
  }

  /** Zero if there is none to be had. */
  static long createReadContext(int maxReads) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment context = arena.allocate(JAVA_LONG);
      return call(IO_SETUP, maxReads, context.address(), 0, 0) < 0 ? 0 : context.get(JAVA_LONG, 0);
    }
  }

  static void destroyReadContext(long context) {
    call(IO_DESTROY, context, 0, 0, 0);
  }

  /** Gives how many of the first reads were taken, or -1. */
  static int submitReads(long context, int count, MemorySegment pointers) {
    return (int) call(IO_SUBMIT, context, count, pointers.address(), 0);
  }

  /** Gives how many of them are done, which is fewer than all only after a signal. */
  static int awaitReads(long context, int count, MemorySegment events) {
    for (int failures = 0; failures < MAX_FAILED_WAITS; failures++) {
      long done = call(IO_GETEVENTS, context, count, count, events.address());
      if (done >= 0) {
        return (int) done;
      }
    }
    throw new LocalFault("Linux took some reads, but will not say how they ended");
  }

  private static long call(long number, long a, long b, long c, long d) {
    return call(number, a, b, c, d, 0);
  }

  /** No call here has a use for its fifth argument. */
  private static long call(long number, long a, long b, long c, long d, long sixth) {
    if (SYSCALL == null) {
      return -1;
    }
    try {
      return (long) SYSCALL.invokeExact(number, a, b, c, d, 0L, sixth);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("C code has no checked exceptions", e);
    }
  }

  private static @Nullable MethodHandle link() {
    if (!System.getProperty("os.name").equals("Linux")
        || !System.getProperty("os.arch").equals("amd64")) {
      return null;
    }
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("syscall"),
        FunctionDescriptor.of(
            JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
        Linker.Option.firstVariadicArg(1));
  }
}
