package lab.wasm;

import java.util.ArrayList;
import java.util.List;

/**
 * A function's code. Each statement leaves the stack as it found it, so any of them can be taken
 * out to shrink a case.
 *
 * @param locals the encoded declarations
 * @param result the instructions that end the function
 */
record Body(byte[] locals, List<byte[]> statements, byte[] result) {
  /** A body with so many {@code i32} locals. */
  static Body of(int locals, Code code) {
    Code declarations = locals == 0 ? Code.of(0) : Code.of(1).number(locals).op(Op.I32);
    return new Body(declarations.toBytes(), new ArrayList<>(), code.toBytes());
  }

  byte[] encode() {
    Code code = new Code().raw(locals);
    statements.forEach(code::raw);
    return code.raw(result).op(Op.END).toBytes();
  }
}
