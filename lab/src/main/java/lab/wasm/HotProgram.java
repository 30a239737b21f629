package lab.wasm;

import static lab.wasm.Op.I32;
import static lab.wasm.Op.I64;

import java.util.ArrayList;
import java.util.List;
import lab.Dice;

/**
 * A program that calls a few random functions until an engine has optimized them, and returns a
 * digest of each one's results. Its first arguments are tame, so that the later ones take branches
 * that the optimizer has never seen taken.
 */
public final class HotProgram {
  public static final long AMPLE_FUEL = 20_000_000_000L;

  private static final int FUNCTIONS = 6;
  private static final int TAME_CALLS = 8_000;
  private static final int CALLS = 30_000;

  /** Past every address that the functions reach. */
  private static final int DIGESTS = 512;

  /** After the entry's parameters come the count of calls and a generator's state. */
  private static final byte[] LOCALS = Code.of(2, 1, I32, 1, I64).toBytes();

  private static final int COUNT = 2;
  private static final int STATE = 3;

  private HotProgram() {}

  public static Assembly draw(Dice dice) {
    Assembly assembly = new Assembly(List.of(), 1, Layout.HEAP);
    int tameCalls = dice.oneOf(0, TAME_CALLS);
    Code code = new Code().i64(dice.nextLong()).op(Op.LOCAL_SET, STATE, Op.LOOP, Op.VOID);
    for (int i = 0; i < FUNCTIONS; i++) {
      int function =
          assembly.function(assembly.type(HotFunction.TYPE), new HotFunction(dice).draw());
      int digest = DIGESTS + Long.BYTES * i;
      code.i32(digest).i32(digest).access(Op.I64_LOAD, 0).i64(31).op(Op.I64_MUL);
      HotFunction.TYPE.parameters().forEach(type -> argument(code, type, tameCalls));
      code.with(Op.CALL, function).op(Op.I64_ADD).access(Op.I64_STORE, 0);
    }
    code.op(Op.LOCAL_GET, COUNT).i32(1).op(Op.I32_ADD, Op.LOCAL_TEE, COUNT).i32(CALLS);
    code.op(Integers.comparison(I32, Integers.LESS), Op.BR_IF, 0, Op.END);
    code.span(DIGESTS, (long) Long.BYTES * FUNCTIONS);
    Body body = new Body(LOCALS, new ArrayList<>(), code.toBytes());
    int entry = assembly.function(assembly.type(Type.ENTRY), body);
    Assembly.ENTRIES.forEach(name -> assembly.export(name, entry));
    return assembly;
  }

  /** Shifting right and then left, each by a random count, often gives 0, -1 or an extreme. */
  private static void argument(Code code, int type, int tameCalls) {
    int shiftRight = Integers.binary(I64, Integers.SHR_S);
    int and = Integers.binary(I64, Integers.AND);
    code.op(Op.LOCAL_GET, STATE).i64(6_364_136_223_846_793_005L).op(Op.I64_MUL);
    code.i64(1).op(Op.I64_ADD, Op.LOCAL_TEE, STATE);
    code.op(Op.LOCAL_GET, STATE).i64(40).op(shiftRight, shiftRight);
    code.op(Op.LOCAL_GET, STATE).i64(47).op(shiftRight);
    code.op(Op.LOCAL_GET, STATE).i64(9).op(Op.I64_SHL).i64(63).op(shiftRight, and, Op.I64_SHL);
    code.i64(1023).i64(-1).op(Op.LOCAL_GET, COUNT).i32(tameCalls);
    code.op(Integers.comparison(I32, Integers.LESS), Op.SELECT, and);
    if (type == I32) {
      code.op(Op.I32_WRAP);
    }
  }
}
