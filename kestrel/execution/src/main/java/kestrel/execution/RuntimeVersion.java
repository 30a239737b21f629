package kestrel.execution;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import kestrel.protocol.scale.ScaleReader;

/** How a program describes itself to clients (P12). */
public record RuntimeVersion(
    String specName,
    String implName,
    long authoringVersion,
    long specVersion,
    long implVersion,
    List<Api> apis,
    long transactionVersion,
    int stateVersion) {

  public record Api(byte[] id, long version) {}

  /** More bytes may follow. */
  public static RuntimeVersion read(ScaleReader in) {
    return new RuntimeVersion(
        new String(in.bytes(), UTF_8),
        new String(in.bytes(), UTF_8),
        in.u32(),
        in.u32(),
        in.u32(),
        in.list(api -> new Api(api.raw(8), api.u32())),
        in.u32(),
        in.u8());
  }
}
