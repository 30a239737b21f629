package lab.wasm;

import static lab.wasm.Op.I32;
import static lab.wasm.Op.I64;
import static lab.wasm.Op.VOID;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import lab.Dice;

/** Writes one valid function at random: its statements and control flow. */
final class RandomFunction {
  private static final int MAX_DEPTH = 7;
  private static final int MAX_STATEMENT_BYTES = 3000;
  private static final int MAX_RESULT_DEPTH = 2;

  /** What a branch must carry to a label, and whether it jumps backwards. */
  private record Label(int type, boolean loop) {}

  final Scope scope;
  private final Dice dice;
  private final Type type;
  private final List<Integer> locals;
  private final List<Label> labels = new ArrayList<>();
  private final RandomValues values;
  private final HostCalls host;
  private Code code = new Code();
  private int depth;

  RandomFunction(Scope scope, Type type, Dice dice) {
    this.scope = scope;
    this.type = type;
    this.dice = dice;
    this.values = new RandomValues(this, dice);
    this.host = new HostCalls(this, dice);
    locals = new ArrayList<>(type.parameters());
    locals.addAll(List.of(I32, I64));
    for (int more = dice.nextInt(dice.oneIn(10) ? 100 : 6); more > 0; more--) {
      locals.add(anyType());
    }
    labels.add(new Label(type.result(), false));
  }

  Body generate() {
    List<byte[]> statements = new ArrayList<>();
    int room = MAX_STATEMENT_BYTES;
    for (int left = 1 + dice.nextInt(10); left > 0; left--) {
      code = new Code();
      statement();
      if (code.size() <= room) {
        statements.add(code.toBytes());
        room -= code.size();
      }
    }
    code = new Code();
    depth = MAX_DEPTH - MAX_RESULT_DEPTH;
    value(type.result());
    return new Body(declarations(), statements, code.toBytes());
  }

  /** After the locals that code may set comes one loop counter for each depth. */
  private byte[] declarations() {
    List<byte[]> groups = new ArrayList<>();
    for (int local : locals.subList(type.parameters().size(), locals.size())) {
      groups.add(Code.of(1, local).toBytes());
    }
    groups.add(Code.of(MAX_DEPTH + 1, I32).toBytes());
    return new Code().vector(groups).toBytes();
  }

  Code code() {
    return code;
  }

  boolean risks() {
    return dice.oneIn(scope.calm);
  }

  int anyType() {
    return dice.nextBoolean() ? I32 : I64;
  }

  int local(int wanted) {
    return dice.oneOf(
        IntStream.range(0, locals.size()).filter(i -> locals.get(i) == wanted).boxed().toList());
  }

  /** An instruction with an index, which is now and then padded. */
  void indexed(int opcode, int index) {
    if (dice.oneIn(30)) {
      code.op(opcode).padded(index);
    } else {
      code.with(opcode, index);
    }
  }

  /** Code that leaves one value of the type on the stack, or none for {@link Op#VOID}. */
  void value(int wanted) {
    if (wanted == VOID) {
      return;
    }
    if (depth >= MAX_DEPTH || dice.oneIn(3)) {
      values.leaf(wanted);
      return;
    }
    depth++;
    switch (dice.nextInt(20)) {
      case 0, 1 -> block(dice.oneIn(4) ? Op.LOOP : Op.BLOCK, wanted);
      case 2 -> conditional(wanted);
      case 3, 4 -> call(wanted);
      case 5 -> host.value(wanted);
      default -> values.computed(wanted);
    }
    depth--;
  }

  private void statement() {
    if (depth >= MAX_DEPTH) {
      code.op(Op.NOP);
      return;
    }
    depth++;
    switch (dice.nextInt(20)) {
      case 0, 1, 2, 3 -> observe();
      case 4, 5, 6 -> setLocal();
      case 7 -> values.setGlobal();
      case 8, 9 -> values.store();
      case 10 -> block(Op.BLOCK, VOID);
      case 11 -> conditional(VOID);
      case 12 -> countedLoop();
      case 13 -> dispatchTable();
      case 14 -> call(VOID);
      case 15 -> branchIf();
      default -> host.statement();
    }
    depth--;
  }

  private void statements() {
    for (int left = dice.nextInt(3); left > 0; left--) {
      statement();
    }
  }

  private void observe() {
    int observed = anyType();
    value(observed);
    Scope.digest(code, observed);
  }

  private void setLocal() {
    int localType = anyType();
    value(localType);
    indexed(Op.LOCAL_SET, local(localType));
  }

  private void open(int opcode, int result) {
    code.op(opcode, result);
    labels.add(opcode == Op.LOOP ? new Label(VOID, true) : new Label(result, false));
  }

  private void close() {
    code.op(Op.END);
    labels.removeLast();
  }

  private void block(int opcode, int result) {
    open(opcode, result);
    arm(result);
    close();
  }

  private void conditional(int result) {
    condition();
    open(Op.IF, result);
    arm(result);
    if (result != VOID || dice.nextBoolean()) {
      code.op(Op.ELSE);
      arm(result);
    }
    close();
  }

  /** Most values are not zero, so a bare one would nearly always take the same arm. */
  void condition() {
    value(I32);
    if (!dice.oneIn(3)) {
      code.i32(1 << dice.nextInt(3)).op(Op.I32_AND);
    }
  }

  private void arm(int result) {
    statements();
    if (dice.oneIn(6)) {
      leave();
      deadCode(result);
    } else {
      value(result);
    }
  }

  /** Jumps away for good, often with operands left under the one that it carries. */
  private void leave() {
    for (int stray = dice.nextInt(3); stray > 0; stray--) {
      values.leaf(anyType());
    }
    int target = target();
    if (risks()) {
      code.op(Op.UNREACHABLE);
    } else if (dice.oneIn(8)) {
      value(type.result());
      code.op(Op.RETURN);
    } else if (dice.oneIn(3)) {
      branchByTable(target);
    } else {
      value(label(target).type());
      indexed(Op.BR, target);
    }
  }

  private void branchByTable(int fallback) {
    Label like = label(fallback);
    List<Integer> targets =
        IntStream.range(0, labels.size()).filter(i -> label(i).equals(like)).boxed().toList();
    value(like.type());
    values.masked(7);
    int count = dice.nextInt(6);
    code.with(Op.BR_TABLE, count);
    for (int i = 0; i < count; i++) {
      code.number(dice.oneOf(targets));
    }
    code.number(fallback);
  }

  /** After a jump the stack is polymorphic: code may pop what was never pushed. */
  private void deadCode(int result) {
    switch (dice.nextInt(6)) {
      case 0 -> code.op(Op.SELECT, Op.DROP);
      case 1 -> code.op(Op.I64_ADD, Op.I32_WRAP, Op.DROP);
      case 2 -> statement();
      case 3 -> value(result);
      default -> {}
    }
  }

  private void branchIf() {
    int target = target();
    int carried = label(target).type();
    value(carried);
    condition();
    indexed(Op.BR_IF, target);
    if (carried != VOID) {
      Scope.digest(code, carried);
    }
  }

  /** Near labels are likelier, and a loop is rarely chosen, since it may then never end. */
  private int target() {
    int target = dice.nextInt(1 + dice.nextInt(labels.size()));
    while (label(target).loop() && !risks()) {
      target++;
    }
    return target;
  }

  private Label label(int distance) {
    return labels.get(labels.size() - 1 - distance);
  }

  private void countedLoop() {
    int counter = locals.size() + depth;
    code.i32(1 + dice.nextInt(5)).with(Op.LOCAL_SET, counter);
    open(Op.LOOP, VOID);
    statement();
    statements();
    code.with(Op.LOCAL_GET, counter).i32(1).op(Op.I32_SUB).with(Op.LOCAL_TEE, counter);
    code.with(Op.BR_IF, 0);
    close();
  }

  /** A switch whose cases fall through. */
  private void dispatchTable() {
    int cases = 1 + dice.nextInt(4);
    for (int i = 0; i < cases; i++) {
      open(Op.BLOCK, VOID);
    }
    values.masked(dice.oneIn(4) ? -1 : 3);
    code.with(Op.BR_TABLE, cases);
    for (int i = 0; i <= cases; i++) {
      code.number(dice.nextInt(cases));
    }
    for (int i = 0; i < cases; i++) {
      close();
      statements();
    }
  }

  private void call(int result) {
    List<Scope.Callee> fitting =
        scope.callees.stream().filter(callee -> callee.type().result() == result).toList();
    if (fitting.isEmpty()) {
      value(result);
      return;
    }
    Scope.Callee callee = dice.oneOf(fitting);
    for (int parameter : callee.type().parameters()) {
      if (callee.type().parameters().size() > 3) {
        values.leaf(parameter);
      } else {
        value(parameter);
      }
    }
    if (dice.oneIn(3)) {
      code.i32(risks() ? dice.nextInt(-1, 16) : scope.callees.indexOf(callee));
      indexed(
          Op.CALL_INDIRECT,
          dice.oneIn(2) ? callee.typeIndex() : scope.assembly.type(callee.type()));
      code.op(0);
    } else {
      indexed(Op.CALL, callee.function());
    }
  }

  RandomValues values() {
    return values;
  }
}
