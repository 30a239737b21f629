package kestrel.codec;

/** A value with a SCALE encoding. Each has a static {@code read(Reader)} to match. */
public interface Encodable {
  void write(Writer out);

  default byte[] encode() {
    Writer out = new Writer();
    write(out);
    return out.toBytes();
  }
}
