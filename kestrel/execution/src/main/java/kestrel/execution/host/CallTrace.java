package kestrel.execution.host;

import java.util.List;
import kestrel.sandbox.CallResult;
import kestrel.sandbox.HostFunction;
import kestrel.trie.Changes;
import org.jspecify.annotations.Nullable;

/**
 * One call, as seen by someone who looks for the place where two nodes part.
 *
 * @param transaction its index; null for begin and end
 * @param writes the last write to each key, even if a failed dispatch then lost it; none after an
 *     abort
 * @param host null unless host calls were recorded
 */
public record CallTrace(
    String entry,
    @Nullable Integer transaction,
    byte[] input,
    long fuelLimit,
    CallResult result,
    Changes writes,
    @Nullable List<HostCall> host) {

  /** How much to record. */
  public enum Detail {
    NOTHING,
    CALLS,
    /** A costly block makes millions of host calls, so a running node should not ask for this. */
    HOST_CALLS
  }

  /**
   * A host function that completed, with the call's fuel so far (C2).
   *
   * @param found the value that {@code get} gave, or the key that {@code next_key} did
   */
  public record HostCall(
      HostFunction function, long fuel, List<byte[]> arguments, byte @Nullable [] found) {}
}
