package kestrel.execution.speculation;

import java.util.ArrayList;
import java.util.List;
import kestrel.execution.host.KnownKey;
import kestrel.execution.speculation.CallRecording.Access;

/**
 * Brings speculations into this core's cache. A replay follows one reference at a time, and would
 * wait for memory at each. These loops take a level of all the speculations at once, so their waits
 * overlap.
 */
final class CacheWarming {
  private static final int LINE_BYTES = 64;

  private CacheWarming() {}

  /** The caller must store the sum, or the JIT will drop the reads. */
  static long read(List<SpeculatedTransaction> speculations) {
    long sum = 0;
    List<CallRecording> calls = new ArrayList<>(2 * speculations.size());
    for (SpeculatedTransaction speculation : speculations) {
      sum += speculation.transaction().encodedLength();
      if (speculation.admit() != null && speculation.dispatch() != null) {
        calls.add(speculation.admit());
        calls.add(speculation.dispatch());
      }
    }
    for (CallRecording call : calls) {
      sum += call.input().length + call.accesses().size() + call.result().output().length;
    }
    List<Access> accesses = new ArrayList<>(4 * calls.size());
    for (CallRecording call : calls) {
      sum += read(call.input()) + read(call.result().output());
      accesses.addAll(call.accesses());
    }
    for (Access access : accesses) {
      sum += access.key().length;
    }
    for (Access access : accesses) {
      if (access.known() instanceof KnownKey known && known.path().size() > 0) {
        sum +=
            known.key().hash() + known.path().depthOf(known.path().size() - 1) + read(access.key());
      }
    }
    return sum;
  }

  private static int read(byte[] bytes) {
    int sum = 0;
    for (int at = bytes.length - 1; at >= 0; at -= LINE_BYTES) {
      sum += bytes[at];
    }
    return sum;
  }
}
