package kestrel.execution.speculation;

import java.util.Arrays;
import java.util.List;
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
 */
public record CallRecording(
    Program program, Entry entry, byte[] input, List<Access> accesses, CallResult result) {
  enum Kind {
    GET,
    NEXT_KEY,
    WRITE
  }

  /** The value is the answer, or what was written. Null is absent, or clears the key. */
  record Access(Kind kind, byte[] key, byte @Nullable [] value) {
    private static final int OBJECT_BYTES = 64;

    int heapBytes() {
      return OBJECT_BYTES + key.length + (value == null ? 0 : value.length);
    }
  }

  /** Makes the writes of this call, if it would go as recorded. Otherwise it changes nothing. */
  public boolean replay(Program program, Entry entry, byte[] input, long fuel, Storage storage) {
    boolean sameCall =
        program.equals(this.program) && entry == this.entry && Arrays.equals(input, this.input);
    if (!sameCall || result.fuelUsed() > fuel) {
      return false;
    }
    int mark = storage.mark();
    for (Access access : accesses) {
      if (!repeat(access, storage)) {
        storage.undoTo(mark);
        return false;
      }
    }
    return true;
  }

  int heapBytes() {
    int bytes = input.length + result.output().length;
    for (Access access : accesses) {
      bytes += access.heapBytes();
    }
    return bytes;
  }

  private static boolean repeat(Access access, Storage storage) {
    return switch (access.kind) {
      case GET -> Arrays.equals(storage.get(access.key), access.value);
      case NEXT_KEY -> followsAtOnce(access, storage);
      case WRITE -> {
        if (access.value == null) {
          storage.clear(access.key);
        } else {
          storage.set(access.key, access.value);
        }
        yield true;
      }
    };
  }

  /** A skip costs fuel (H3), and no recording has paid for one. */
  private static boolean followsAtOnce(Access access, Storage storage) {
    try {
      byte[] next =
          storage.nextKey(
              access.key,
              () -> {
                throw new Skipped();
              });
      return Arrays.equals(next, access.value);
    } catch (Skipped _) {
      return false;
    }
  }

  /** It ends the search, which no fuel bounds here. */
  private static final class Skipped extends RuntimeException {
    private static final long serialVersionUID = 1;

    Skipped() {
      super(null, null, false, false);
    }
  }
}
