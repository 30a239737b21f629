package lab.wasm;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.List;

/** Writes WebAssembly's binary format. */
final class Code {
  private final ByteArrayOutputStream out = new ByteArrayOutputStream();

  static Code of(int... bytes) {
    return new Code().op(bytes);
  }

  Code op(int... bytes) {
    for (int value : bytes) {
      out.write(value);
    }
    return this;
  }

  Code raw(byte[] bytes) {
    out.writeBytes(bytes);
    return this;
  }

  Code repeat(int times, int... bytes) {
    for (int i = 0; i < times; i++) {
      op(bytes);
    }
    return this;
  }

  /** Unsigned LEB128, in its shortest form. */
  Code number(long value) {
    return value < 0x80 ? op((int) value) : op(((int) value & 0x7f) | 0x80).number(value >>> 7);
  }

  /** Unsigned LEB128, padded to the five bytes that P1 allows. */
  Code padded(long value) {
    for (int shift = 0; shift < 28; shift += 7) {
      op(((int) (value >>> shift) & 0x7f) | 0x80);
    }
    return op((int) (value >>> 28));
  }

  /** An instruction with one unsigned immediate. */
  Code with(int opcode, long immediate) {
    return op(opcode).number(immediate);
  }

  Code i32(int value) {
    return op(Op.I32_CONST).signed(value);
  }

  Code i64(long value) {
    return op(Op.I64_CONST).signed(value);
  }

  Code constant(int type, long value) {
    return type == Op.I32 ? i32((int) value) : i64(value);
  }

  /** A load or store, unaligned. */
  Code access(int opcode, long offset) {
    return op(opcode, 0).number(offset);
  }

  /** A constant span (H1). */
  Code span(long address, long length) {
    return i64(length << 32 | address);
  }

  /** Joins the address and length on the stack, an {@code i64} each, into a span. */
  Code joinSpan() {
    return i64(32).op(Op.I64_SHL, Op.I64_OR);
  }

  Code sized(byte[] bytes) {
    return number(bytes.length).raw(bytes);
  }

  Code name(String name) {
    return sized(name.getBytes(UTF_8));
  }

  Code vector(List<byte[]> entries) {
    number(entries.size());
    entries.forEach(this::raw);
    return this;
  }

  int size() {
    return out.size();
  }

  byte[] toBytes() {
    return out.toByteArray();
  }

  private Code signed(long value) {
    boolean last = value >= -64 && value < 64;
    return last ? op((int) value & 0x7f) : op(((int) value & 0x7f) | 0x80).signed(value >> 7);
  }
}
