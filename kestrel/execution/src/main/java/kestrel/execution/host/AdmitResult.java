package kestrel.execution.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import kestrel.sandbox.CallResult;
import org.jspecify.annotations.Nullable;

/**
 * Admit's yes (X3).
 *
 * @param fuelLimit unsigned
 */
public record AdmitResult(long fuelLimit, byte[] note) {
  private static final int MAX_BYTES = 256;

  /** Null for a refusal. */
  public static @Nullable AdmitResult of(CallResult admit) {
    byte[] output = admit.output();
    if (output.length == 0 || output[0] != 0 || output.length > MAX_BYTES) {
      return null;
    }
    try {
      return ScaleReader.decode(
          output,
          in -> {
            in.u8();
            return new AdmitResult(in.u64(), in.bytes());
          });
    } catch (DecodeException _) {
      return null;
    }
  }

  /** Why admit or validate refused, as far as its output says. */
  public static String refusal(CallResult call) {
    if (call.aborted()) {
      return "aborted";
    }
    try {
      ScaleReader in = new ScaleReader(call.output());
      in.expect(new byte[] {1}, "a refusal");
      return new String(in.bytes(MAX_BYTES), UTF_8);
    } catch (DecodeException _) {
      return "the program's answer is malformed";
    }
  }
}
