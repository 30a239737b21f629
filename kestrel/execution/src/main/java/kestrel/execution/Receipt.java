package kestrel.execution;

import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.sandbox.CallResult;

/** What became of one transaction (X4). */
public record Receipt(
    byte[] note, Outcome outcome, byte[] output, long admitFuel, long dispatchFuel)
    implements Encodable {

  /** In the order of their numbers in X4. */
  public enum Outcome {
    SUCCEEDED,
    FAILED,
    ABORTED;

    static Outcome of(CallResult dispatch) {
      if (dispatch.aborted()) {
        return ABORTED;
      }
      return dispatch.output().length > 0 && dispatch.output()[0] == 0 ? SUCCEEDED : FAILED;
    }
  }

  @Override
  public void write(ScaleWriter out) {
    out.bytes(note).u8(outcome.ordinal()).bytes(output).u64(admitFuel).u64(dispatchFuel);
  }
}
