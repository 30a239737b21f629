package kestrel.execution.speculation;

import java.util.Arrays;
import java.util.List;
import kestrel.execution.host.KnownKey;
import kestrel.execution.host.Storage;
import kestrel.sandbox.CallResult;
import kestrel.sandbox.Entry;
import kestrel.sandbox.Program;
import org.jspecify.annotations.Nullable;

/**
 * A call that returned, with all that it did to storage and every answer that it got.
 *
 * <p>A program starts afresh, and sees nothing but its input and those answers, not even its limits
 * (P7). So wherever the same questions get the same answers, the call would end the same way, and
 * need not be run. It does not matter when or where it was recorded, or whether the answers were
 * true then: a recording that is stale or mistaken can only fail to replay.
 *
 * <p>The recorded fuel has no tolls (H5) and no skips (H3). Those depend on the state in which the
 * call is made, and a program cannot see them, so a replay adds them as it meets them.
 */
public record CallRecording(
    Program program, Entry entry, byte[] input, List<Access> accesses, CallResult result) {
  enum Kind {
    GET,
    NEXT_KEY,
    WRITE
  }

  /**
   * @param value the answer, or what was written. Null is absent, or clears the key.
   * @param known what the speculation's walk to the key found, which saves a replay from looking it
   *     up
   */
  record Access(Kind kind, byte[] key, byte @Nullable [] value, @Nullable KnownKey known) {
    private static final int OBJECT_BYTES = 64;

    int heapBytes() {
      return OBJECT_BYTES + key.length + (value == null ? 0 : value.length);
    }
  }

  /**
   * Makes the writes of this call and gives its result, if it would go as recorded. Otherwise it
   * changes nothing, and gives null.
   */
  public @Nullable CallResult replay(
      Program program, Entry entry, byte[] input, long fuel, Storage storage) {
    boolean sameCall =
        program.equals(this.program) && entry == this.entry && Arrays.equals(input, this.input);
    if (!sameCall || result.fuelUsed() > fuel) {
      return null;
    }
    int mark = storage.mark();
    SpareFuel spare = new SpareFuel(fuel - result.fuelUsed());
    if (!repeatAll(storage, spare)) {
      storage.undoTo(mark);
      return null;
    }
    return new CallResult(false, fuel - spare.left, result.output());
  }

  int heapBytes() {
    int bytes = input.length + result.output().length;
    for (Access access : accesses) {
      bytes += access.heapBytes();
    }
    return bytes;
  }

  private boolean repeatAll(Storage storage, SpareFuel spare) {
    try {
      for (Access access : accesses) {
        if (!repeat(access, storage, spare)) {
          return false;
        }
      }
      return true;
    } catch (OutOfFuel _) {
      return false;
    }
  }

  private static boolean repeat(Access access, Storage storage, SpareFuel spare) {
    if (access.known != null) {
      storage.expect(access.known);
    }
    return switch (access.kind) {
      case GET -> Arrays.equals(storage.get(access.key, spare), access.value);
      case NEXT_KEY -> Arrays.equals(storage.nextKey(access.key, spare), access.value);
      case WRITE -> {
        if (access.value == null) {
          storage.clear(access.key, spare);
        } else {
          storage.set(access.key, access.value, spare);
        }
        yield true;
      }
    };
  }

  /** What the call's limit leaves for tolls and skips. */
  private static final class SpareFuel implements Storage.Meter {
    long left;

    SpareFuel(long left) {
      this.left = left;
    }

    @Override
    public void charge(long fuel) {
      left -= fuel;
      if (left < 0) {
        throw new OutOfFuel();
      }
    }
  }

  private static final class OutOfFuel extends RuntimeException {
    private static final long serialVersionUID = 1;

    OutOfFuel() {
      super(null, null, false, false);
    }
  }
}
