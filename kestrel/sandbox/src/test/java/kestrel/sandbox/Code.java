package kestrel.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.List;

/** Writes WebAssembly by hand: instructions, or any other part of a module. */
public final class Code {
  static final int VOID = 0x40;
  static final int I32 = 0x7f;
  static final int I64 = 0x7e;

  private final ByteArrayOutputStream out = new ByteArrayOutputStream();

  public static Code code() {
    return new Code();
  }

  public Code i32(int value) {
    return op(Op.I32_CONST).signed(value);
  }

  public Code i64(long value) {
    return op(Op.I64_CONST).signed(value);
  }

  public Code call(int function) {
    return op(Op.CALL, function);
  }

  public Code drop() {
    return op(Op.DROP);
  }

  public Code trap() {
    return op(Op.UNREACHABLE);
  }

  /** Pushes the span of an entry's input. */
  public Code input() {
    op(Op.LOCAL_GET, 0).op(Op.I64_EXTEND_I32_U).op(Op.LOCAL_GET, 1).op(Op.I64_EXTEND_I32_U);
    return i64(32).op(Op.I64_SHL).op(Op.I64_OR);
  }

  /** Returns what the given code leaves, if the entry's input is longer than this. */
  public Code returnIfInputOver(int length, Code result) {
    op(Op.LOCAL_GET, 1).i32(length).op(Op.I32_GT_U);
    return op(Op.IF, VOID).then(result).op(Op.RETURN).end();
  }

  Code op(Op op, long... immediates) {
    return raw(op.code).unsigned(immediates);
  }

  Code end() {
    return op(Op.END);
  }

  Code raw(int... bytes) {
    for (int value : bytes) {
      out.write(value);
    }
    return this;
  }

  Code raw(byte[] bytes) {
    out.writeBytes(bytes);
    return this;
  }

  Code unsigned(long... values) {
    for (long value : values) {
      long rest = value;
      for (; rest >= 0x80; rest >>>= 7) {
        out.write((int) rest | 0x80);
      }
      out.write((int) rest);
    }
    return this;
  }

  Code signed(long value) {
    long rest = value;
    for (; rest < -0x40 || rest >= 0x40; rest >>= 7) {
      out.write((int) rest | 0x80);
    }
    return raw((int) rest & 0x7f);
  }

  Code name(String name) {
    return sized(name.getBytes(UTF_8));
  }

  Code sized(byte[] bytes) {
    return unsigned(bytes.length).raw(bytes);
  }

  Code then(Code more) {
    return times(1, more);
  }

  Code times(int count, Code more) {
    for (int i = 0; i < count; i++) {
      out.writeBytes(more.toBytes());
    }
    return this;
  }

  Code vector(List<Code> items) {
    unsigned(items.size());
    items.forEach(this::then);
    return this;
  }

  int size() {
    return out.size();
  }

  public byte[] toBytes() {
    return out.toByteArray();
  }
}
