package kestrel.protocol.scale;

/** A value with a SCALE encoding. Each has a static {@code read(Reader)} to match. */
public interface Encodable {
  void write(ScaleWriter out);

  default byte[] encode() {
    ScaleWriter out = new ScaleWriter();
    write(out);
    return out.toBytes();
  }
}
