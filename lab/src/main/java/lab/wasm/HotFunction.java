package lab.wasm;

import static lab.wasm.Op.I32;
import static lab.wasm.Op.I64;

import java.util.ArrayList;
import java.util.List;
import lab.Dice;

/** A random function of four numbers, which folds all that it computes into its result. */
final class HotFunction {
  static final Type TYPE = new Type(List.of(I32, I32, I64, I64), I64);

  /** After the parameters come two variables and two counters, then two variables and the sum. */
  private static final byte[] LOCALS = Code.of(2, 4, I32, 3, I64).toBytes();

  private static final int FIRST_COUNTER = 6;
  private static final int SUM = 10;
  private static final int MAX_NESTING = 2;
  private static final int STATEMENTS_TRIED = 14;
  private static final int MAX_BYTES = 1000;

  private final Dice dice;
  private final HotValues values;
  private final boolean hasLoops;

  HotFunction(Dice dice) {
    this.dice = dice;
    this.values = new HotValues(dice);
    this.hasLoops = dice.oneIn(3);
  }

  static List<Integer> readable(int type) {
    return type == I32 ? List.of(0, 0, 1, 4, 5, 6, 7) : List.of(2, 2, 3, 8, 9);
  }

  Body draw() {
    List<byte[]> statements = new ArrayList<>();
    int bytes = 0;
    for (int i = 0; i < STATEMENTS_TRIED; i++) {
      Code statement = statement(0);
      if (bytes + statement.size() <= MAX_BYTES) {
        bytes += statement.size();
        statements.add(statement.toBytes());
      }
    }
    return new Body(LOCALS, statements, Code.of(Op.LOCAL_GET, SUM).toBytes());
  }

  private Code statement(int nesting) {
    boolean mayNest = nesting < MAX_NESTING;
    return switch (dice.nextInt(12)) {
      case 0, 1 -> hasLoops && mayNest ? loop(nesting) : summand();
      case 2 -> mayNest ? conditional(nesting) : summand();
      case 3, 4 -> assignment();
      case 5 -> dice.oneIn(3) ? storesOfEachByte() : store();
      default -> summand();
    };
  }

  private Code summand() {
    int type = values.anyType();
    Code code = Code.of(Op.LOCAL_GET, SUM).i64(1_000_003).op(Op.I64_MUL);
    int depth = 1 + dice.nextInt(4);
    code.raw(
        type == I32 && dice.nextBoolean()
            ? values.condition(depth - 1)
            : values.value(type, depth));
    if (type == I32) {
      code.op(Op.I64_EXTEND_S);
    }
    return code.op(Op.I64_ADD, Op.LOCAL_SET, SUM);
  }

  private Code assignment() {
    int type = values.anyType();
    int variable = type == I32 ? dice.oneOf(4, 5) : dice.oneOf(8, 9);
    return new Code().raw(values.value(type, 1 + dice.nextInt(3))).op(Op.LOCAL_SET, variable);
  }

  private Code store() {
    MemoryAccess store = dice.oneOf(MemoryAccess.STORES);
    Code code = new Code().raw(values.address()).raw(values.value(store.type(), 2));
    return code.access(store.opcode(), dice.nextInt(9));
  }

  /** An optimizer merges these into one. */
  private Code storesOfEachByte() {
    byte[] address = values.address();
    byte[] value = values.value(I32, 0);
    int count = dice.oneOf(2, 4, 8);
    boolean isReversed = dice.nextBoolean();
    Code code = new Code();
    for (int i = 0; i < count; i++) {
      code.raw(address).raw(value).i32(8 * (isReversed ? count - 1 - i : i));
      code.op(Integers.binary(I32, dice.oneOf(Integers.SHR_S, Integers.SHR_U)));
      code.access(Op.I32_STORE8, i);
    }
    return code;
  }

  private Code conditional(int nesting) {
    return nested(new Code().raw(values.condition(1)).op(Op.IF, Op.VOID), nesting).op(Op.END);
  }

  /** A few turns, often at an end of the counter's range. The counter never wraps. */
  private Code loop(int nesting) {
    int counter = FIRST_COUNTER + nesting;
    int step = dice.oneOf(1, 1, 1, 2, 3, 7, 1 << 20, 1 << 27);
    int span = step * (2 + dice.nextInt(nesting == 0 ? 9 : 4));
    int low =
        dice.oneOf(0, 0, 1, -5, Integer.MIN_VALUE + dice.nextInt(12), Integer.MAX_VALUE - span);
    boolean rises = !dice.oneIn(3);
    Code code = new Code().i32(rises ? low : low + span).op(Op.LOCAL_SET, counter);
    nested(code.op(Op.LOOP, Op.VOID), nesting);
    code.op(Op.LOCAL_GET, counter).i32(rises ? step : -step).op(Op.I32_ADD, Op.LOCAL_TEE, counter);
    code.i32(rises ? low + span : low);
    if (dice.nextBoolean()) {
      code.op(Op.LOCAL_GET, 1).i32(1).op(Op.I32_AND, rises ? Op.I32_SUB : Op.I32_ADD);
    }
    code.op(Integers.comparison(I32, rises ? Integers.LESS : Integers.GREATER));
    return code.op(Op.BR_IF, 0, Op.END);
  }

  private Code nested(Code code, int nesting) {
    for (int left = 1 + dice.nextInt(3); left > 0; left--) {
      code.raw(statement(nesting + 1).toBytes());
    }
    return code;
  }
}
