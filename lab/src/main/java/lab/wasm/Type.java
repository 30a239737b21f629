package lab.wasm;

import java.util.List;

/** A function's type. The result is {@link Op#VOID} if it has none. */
record Type(List<Integer> parameters, int result) {
  /** P7's type of an entry. */
  static final Type ENTRY = new Type(List.of(Op.I32, Op.I32), Op.I64);

  static final Type EMPTY = new Type(List.of(), Op.VOID);

  Code encode() {
    Code code = Code.of(0x60).number(parameters.size());
    parameters.forEach(code::op);
    return result == Op.VOID ? code.op(0) : code.op(1, result);
  }
}
