package kestrel.execution;

import java.util.ArrayList;
import java.util.List;
import kestrel.execution.CallTrace.Detail;
import kestrel.sandbox.CallResult;
import kestrel.sandbox.Entry;
import kestrel.sandbox.Program;
import org.jspecify.annotations.Nullable;

/** A series of calls to one program, each seeing the writes of those before. For one thread. */
final class Session {
  private static final int MAX_DISPATCH_OUTPUT_BYTES = 4096;

  final Overlay storage;

  private final Program program;
  private final Signatures signatures;
  private final Detail detail;
  private final List<CallTrace> calls = new ArrayList<>();

  Session(Program program, Signatures signatures, Overlay storage, Detail detail) {
    this.program = program;
    this.signatures = signatures;
    this.storage = storage;
    this.detail = detail;
  }

  List<CallTrace> calls() {
    return calls;
  }

  CallResult call(Entry entry, @Nullable Integer transaction, byte[] input, long fuel) {
    int maxOutputBytes = entry == Entry.DISPATCH ? MAX_DISPATCH_OUTPUT_BYTES : Integer.MAX_VALUE;
    return call(entry.exportName(), transaction, input, fuel, maxOutputBytes);
  }

  /** P8, where a longer output counts as an abort too (X4). */
  CallResult call(
      String entry, @Nullable Integer transaction, byte[] input, long fuel, int maxOutputBytes) {
    int mark = storage.mark();
    HostFunctions host = new HostFunctions(storage, signatures, detail == Detail.HOST_CALLS);
    CallResult result = program.call(entry, input, fuel, host);
    if (result.aborted() || result.output().length > maxOutputBytes) {
      result = CallResult.abortedAt(fuel);
      storage.undoTo(mark);
    }
    if (detail != Detail.NOTHING) {
      calls.add(
          new CallTrace(
              entry, transaction, input, fuel, result, storage.changesSince(mark), host.trace()));
    }
    return result;
  }
}
