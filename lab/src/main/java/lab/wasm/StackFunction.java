package lab.wasm;

import static lab.wasm.Op.I32;
import static lab.wasm.Op.I64;
import static lab.wasm.Op.VOID;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import lab.Dice;
import lab.wasm.Scope.Callee;

/**
 * Draws a function one instruction after another, and not as a tree of expressions. So operands
 * wait on the stack under writes to locals, calls and branches, which is where a compiler that
 * defers its loads goes wrong.
 */
final class StackFunction {
  /** The label of a loop, which only that loop's own end may name, so that it ends. */
  private static final int LOOP_LABEL = 0;

  private static final int MAX_NESTING = 5;
  private static final int MAX_WAITING = 200;
  private static final int OBSERVE = 21;
  private static final int MALLOC = 0;
  private static final List<Long> FAR_OFFSETS =
      List.of(65_535L, 65_400L, 0x7fff_ffffL, 0xffff_fff0L, 0xffff_ffffL);

  private final Dice dice;
  private final Type type;
  private final List<Callee> callees;
  private final boolean isMarked;
  private final boolean isCalm;
  private final List<Integer> locals;
  private final List<byte[]> statements = new ArrayList<>();

  /** What a branch to each open block carries, outermost first. */
  private final List<Integer> labels = new ArrayList<>();

  /** The types of the innermost block's operands. */
  private Deque<Integer> stack = new ArrayDeque<>();

  private Code code = new Code();
  private int stepsLeft;

  /**
   * @param callees each one's place in the list is also its slot in the table
   * @param isCalm whether to keep from most traps, so that a long program gets to its end
   */
  StackFunction(Dice dice, Type type, List<Callee> callees, boolean isMarked, boolean isCalm) {
    this.isMarked = isMarked;
    this.isCalm = isCalm;
    this.dice = dice;
    this.type = type;
    this.callees = callees;
    locals = new ArrayList<>(type.parameters());
  }

  /** A long one is more than one JVM method holds. */
  Body draw(boolean isLong) {
    stepsLeft = isLong ? 5000 : 300;
    int declared = 1 + dice.nextInt(dice.oneOf(5, isLong ? 1000 : 40));
    Code declarations = new Code().number(declared);
    for (int i = 0; i < declared; i++) {
      locals.add(anyType());
      declarations.op(1, locals.getLast());
    }
    labels.add(type.result());
    for (int left = isLong ? 3000 : dice.nextInt(120); left > 0 && stepsLeft-- > 0; left--) {
      step();
      if (stack.isEmpty()) {
        statements.add(code.toBytes());
        code = new Code();
      }
    }
    observeAllBut(type.result());
    for (int local = 0; local < locals.size(); local++) {
      Scope.digest(code.with(Op.LOCAL_GET, local), locals.get(local));
    }
    take(type.result());
    return new Body(declarations.toBytes(), statements, code.toBytes());
  }

  private void step() {
    int top = stack.isEmpty() ? anyType() : stack.peek();
    switch (stack.size() > MAX_WAITING ? OBSERVE : dice.nextInt(isMarked ? 26 : 24)) {
      case 0, 1, 2, 3, 4 -> stack.push(leaf(anyType()));
      case 5, 6, 7, 8, 9 -> binary(top);
      case 10 -> unary(top);
      case 11, 12 -> write(Op.LOCAL_SET);
      case 13, 14 -> stack.push(write(Op.LOCAL_TEE));
      case 15 -> load();
      case 16 -> store();
      case 17 -> select(top);
      case 18 -> nest();
      case 19 -> branch();
      case 20 -> call();
      case OBSERVE -> observe();
      case 24 -> extendSign(top);
      case 25 -> bulk();
      case 22 -> useMemory();
      default -> {
        int local = anyLocal();
        code.with(Op.LOCAL_GET, local);
        stack.push(locals.get(local));
      }
    }
  }

  private void binary(int of) {
    take(of);
    if (!stack.isEmpty() && stack.peek() == of && !dice.oneIn(3)) {
      stack.pop();
    } else {
      leaf(of);
    }
    int number = dice.nextInt(Integers.BINARY + Integers.COMPARISONS);
    if (Integers.divides(number) && !dares(20)) {
      code.constant(of, 1).op(Integers.binary(of, Integers.OR));
    }
    if (number < Integers.BINARY) {
      code.op(Integers.binary(of, number));
      stack.push(of);
    } else {
      code.op(Integers.comparison(of, 1 + number - Integers.BINARY));
      stack.push(I32);
    }
  }

  private void unary(int of) {
    take(of);
    int number = dice.nextInt(Integers.UNARY + 2);
    code.op(number < Integers.UNARY ? Integers.unary(of, number) : Integers.comparison(of, 0));
    stack.push(number < Integers.UNARY ? of : I32);
  }

  private void extendSign(int of) {
    take(of);
    code.op(of == I32 ? Op.I32_EXTEND8 + dice.nextInt(2) : Op.I64_EXTEND8 + dice.nextInt(3));
    stack.push(of);
  }

  private void bulk() {
    address();
    boolean copies = dice.nextBoolean();
    value(I32);
    if (copies) {
      code.i32(255).op(Op.I32_AND);
    }
    value(I32);
    code.i32(dares(100) ? -1 : 127).op(Op.I32_AND, Op.BULK);
    code.raw((copies ? Code.of(10, 0, 0) : Code.of(11, 0)).toBytes());
  }

  /** Whether to make a choice that is likely to end the call. */
  private boolean dares(int odds) {
    return dice.oneIn(odds) && !isCalm;
  }

  private int write(int opcode) {
    int local = anyLocal();
    take(locals.get(local));
    code.with(opcode, local);
    return locals.get(local);
  }

  private void load() {
    MemoryAccess load = dice.oneOf(MemoryAccess.loadsOf(anyType()));
    address();
    code.access(load.opcode(), offset());
    stack.push(load.type());
  }

  private void store() {
    MemoryAccess store = dice.oneOf(MemoryAccess.STORES);
    address();
    value(store.type());
    code.access(store.opcode(), offset());
  }

  private void select(int of) {
    take(of);
    value(of);
    condition();
    code.op(Op.SELECT);
    stack.push(of);
  }

  private void nest() {
    if (labels.size() > MAX_NESTING) {
      return;
    }
    int result = dice.nextBoolean() ? VOID : anyType();
    int opener = dice.oneOf(Op.BLOCK, Op.LOOP, Op.IF);
    if (opener == Op.IF) {
      take(I32);
    }
    code.op(opener, result);
    arm(opener == Op.LOOP ? LOOP_LABEL : result, result);
    if (opener == Op.LOOP) {
      int laps = StackProgram.LAPS_GLOBAL;
      code.op(Op.GLOBAL_GET, laps).i32(1).op(Op.I32_ADD, Op.GLOBAL_SET, laps);
      code.op(Op.GLOBAL_GET, laps).i32(3).op(Op.I32_REM_U, Op.BR_IF, 0);
    } else if (opener == Op.IF && (result != VOID || dice.nextBoolean())) {
      code.op(Op.ELSE);
      arm(result, result);
    }
    code.op(Op.END);
    push(result);
  }

  private void arm(int label, int result) {
    Deque<Integer> outer = stack;
    stack = new ArrayDeque<>();
    labels.add(label);
    for (int left = dice.nextInt(25); left > 0 && stepsLeft-- > 0; left--) {
      step();
    }
    observeAllBut(result);
    take(result);
    labels.removeLast();
    stack = outer;
  }

  private void branch() {
    int depth = dice.nextInt(labels.size());
    int carried = carriedTo(depth);
    if (carried == LOOP_LABEL || (depth == labels.size() - 1 && !dares(5))) {
      return;
    }
    take(carried);
    push(carried);
    condition();
    if (!dice.oneIn(5)) {
      code.with(Op.BR_IF, depth);
      return;
    }
    int[] alike = IntStream.range(0, labels.size()).filter(d -> carriedTo(d) == carried).toArray();
    int cases = dice.nextInt(5);
    code.with(Op.BR_TABLE, cases);
    for (int i = 0; i <= cases; i++) {
      code.number(dice.oneOf(alike));
    }
  }

  private void call() {
    if (callees.isEmpty()) {
      return;
    }
    int slot = dice.nextInt(callees.size());
    Callee callee = callees.get(slot);
    List<Integer> parameters = callee.type().parameters();
    parameters.stream().limit(1).forEach(this::take);
    parameters.stream().skip(1).forEach(this::value);
    if (dice.nextBoolean()) {
      code.with(Op.CALL, callee.function());
    } else {
      code.i32(dares(50) ? dice.nextInt(8) - 1 : slot);
      code.with(Op.CALL_INDIRECT, callee.typeIndex());
      code.raw((isMarked && dice.nextBoolean() ? new Code().padded(0) : Code.of(0)).toBytes());
    }
    push(callee.type().result());
  }

  private void useMemory() {
    switch (dice.nextInt(3)) {
      case 0 -> code.op(Op.MEMORY_SIZE, 0);
      case 1 -> code.i32(dares(2) ? 1 : 0).op(Op.MEMORY_GROW, 0);
      default -> code.i32(dice.nextInt(3000)).with(Op.CALL, MALLOC);
    }
    stack.push(I32);
  }

  /** Leaves one operand, if the block has a result. */
  private void observeAllBut(int result) {
    while (stack.size() > (result == VOID ? 0 : 1)) {
      observe();
    }
  }

  private void observe() {
    take(I64);
    Scope.digest(code, I64);
  }

  /** Gives the top operand this type, or adds one if there is none, for the next instruction. */
  private void take(int wanted) {
    if (wanted == VOID) {
      return;
    }
    if (stack.isEmpty()) {
      leaf(wanted);
    } else if (stack.pop() != wanted) {
      code.op(wanted == I32 ? Op.I32_WRAP : dice.oneOf(Op.I64_EXTEND_S, Op.I64_EXTEND_U));
    }
  }

  private void push(int result) {
    if (result != VOID) {
      stack.push(result);
    }
  }

  private void address() {
    take(I32);
    if (!dares(300)) {
      code.i32(dice.oneIn(9) ? 0x7fff : 255).op(Op.I32_AND);
    }
  }

  private long offset() {
    return dares(200) ? dice.oneOf(FAR_OFFSETS) : dice.nextInt(200);
  }

  private void condition() {
    int of = anyType();
    value(of);
    if (of == I64 || dice.nextBoolean()) {
      value(of);
      code.op(Integers.comparison(of, 1 + dice.nextInt(Integers.COMPARISONS)));
    }
    if (dice.oneIn(4)) {
      code.op(Op.I32_EQZ);
    }
  }

  /** It may write a local whose old value still waits below it. */
  private void value(int of) {
    leaf(of);
    int local = anyLocal();
    if (locals.get(local) == of && dice.nextBoolean()) {
      code.with(Op.LOCAL_TEE, local);
    }
  }

  private int leaf(int of) {
    int local = anyLocal();
    if (locals.get(local) == of && !dice.oneIn(4)) {
      code.with(Op.LOCAL_GET, local);
    } else {
      code.constant(of, Integers.edge(of, dice));
    }
    return of;
  }

  private int carriedTo(int depth) {
    return labels.get(labels.size() - 1 - depth);
  }

  /** Mostly one of the first three, so that reads and writes meet. */
  private int anyLocal() {
    return dice.nextInt(dice.oneIn(3) ? locals.size() : Math.min(3, locals.size()));
  }

  private int anyType() {
    return dice.oneOf(I32, I64);
  }
}
