package kestrel.execution;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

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

  public byte[] encode() {
    return new ScaleWriter()
        .bytes(specName.getBytes(UTF_8))
        .bytes(implName.getBytes(UTF_8))
        .u32(authoringVersion)
        .u32(specVersion)
        .u32(implVersion)
        .list(apis, (out, api) -> out.raw(api.id()).u32(api.version()))
        .u32(transactionVersion)
        .u8(stateVersion)
        .toBytes();
  }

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
