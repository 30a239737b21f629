package kestrel.execution;

import static java.nio.charset.StandardCharsets.UTF_8;

import kestrel.codec.DecodeException;
import kestrel.codec.Reader;
import kestrel.sandbox.CallResult;
import org.jspecify.annotations.Nullable;

/**
 * Admit's yes (X3).
 *
 * @param fuelLimit unsigned
 */
record Admission(long fuelLimit, byte[] note) {
  private static final int MAX_BYTES = 256;

  /** Null for a refusal. */
  static @Nullable Admission of(CallResult admit) {
    byte[] output = admit.output();
    if (output.length == 0 || output[0] != 0 || output.length > MAX_BYTES) {
      return null;
    }
    try {
      return Reader.decode(
          output,
          in -> {
            in.u8();
            return new Admission(in.u64(), in.bytes());
          });
    } catch (DecodeException _) {
      return null;
    }
  }

  /** Why admit or validate refused, as far as its output says. */
  static String refusal(CallResult call) {
    if (call.aborted()) {
      return "aborted";
    }
    try {
      Reader in = new Reader(call.output());
      in.expect(new byte[] {1}, "a refusal");
      return new String(in.bytes(MAX_BYTES), UTF_8);
    } catch (DecodeException _) {
      return "the program's answer is malformed";
    }
  }
}
