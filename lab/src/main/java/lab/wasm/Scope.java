package lab.wasm;

import java.util.ArrayList;
import java.util.List;

/** What a random function's code may refer to, outside itself. */
final class Scope {
  /** Global 1 gathers every observed value, so that one wrong bit anywhere reaches the output. */
  static final int DIGEST_GLOBAL = 1;

  record Callee(int function, int typeIndex, Type type) {}

  record Global(int index, int type, boolean mutable) {}

  final Assembly assembly;

  /** Only functions made earlier, so that calls end. Each one's place is also its table slot. */
  final List<Callee> callees = new ArrayList<>();

  final List<Global> globals = new ArrayList<>();

  /** One choice in so many takes an option that is likely to abort the call. */
  final int calm;

  /** The function that asks for H7's ECDSA check. */
  final int ecdsaStub;

  Scope(Assembly assembly, int calm, int ecdsaStub) {
    this.ecdsaStub = ecdsaStub;
    this.assembly = assembly;
    this.calm = calm;
  }

  /** Folds the value on the stack into the digest. */
  static Code digest(Code code, int type) {
    if (type == Op.I32) {
      code.op(Op.I64_EXTEND_U);
    }
    code.with(Op.GLOBAL_GET, DIGEST_GLOBAL).i64(1_000_003).op(Op.I64_MUL, Op.I64_ADD);
    return code.with(Op.GLOBAL_SET, DIGEST_GLOBAL);
  }
}
