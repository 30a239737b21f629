package kestrel.sandbox;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.instruction.SwitchCase;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns WebAssembly's nested blocks into jumps. A value that a branch carries travels in one local,
 * the carry, from which the block's end picks it up.
 */
final class ControlFlow {
  private static final class Scope {
    final boolean isLoop;
    final @Nullable ValueType result;
    final int height;
    final Label label;
    @Nullable Label otherwise;
    boolean targeted;

    Scope(boolean isLoop, @Nullable ValueType result, int height, Label label) {
      this.isLoop = isLoop;
      this.result = result;
      this.height = height;
      this.label = label;
    }
  }

  private static final int TABLE_CASES = 16;

  private final CodeBuilder code;
  private final Operands operands;
  private final int carrySlot;
  private final List<Scope> scopes = new ArrayList<>();
  private boolean reachable = true;

  /** Blocks that opened in unreachable code, and are passed over whole. */
  private int skippedDepth;

  ControlFlow(CodeBuilder code, Operands operands, int carrySlot) {
    this.code = code;
    this.operands = operands;
    this.carrySlot = carrySlot;
    code.lconst_0().lstore(carrySlot);
  }

  boolean reachable() {
    return reachable;
  }

  /** Whether to leave out the next instruction, because nothing leads to it. */
  boolean skips(Op op) {
    if (reachable || (skippedDepth == 0 && (op == Op.ELSE || op == Op.END))) {
      return false;
    }
    if (op == Op.BLOCK || op == Op.LOOP || op == Op.IF) {
      skippedDepth++;
    } else if (op == Op.END) {
      skippedDepth--;
    }
    return true;
  }

  void block(@Nullable ValueType result) {
    open(false, result);
  }

  void loop(@Nullable ValueType result) {
    code.labelBinding(open(true, result).label);
  }

  void ifThen(@Nullable ValueType result) {
    operands.takeAlone();
    Label otherwise = code.newLabel();
    code.ifeq(otherwise);
    open(false, result).otherwise = otherwise;
  }

  void orElse() {
    if (reachable) {
      branch(0);
    }
    bindOtherwise(scopes.getLast());
  }

  void end() {
    Scope scope = scopes.removeLast();
    if (!scope.isLoop && scope.targeted) {
      join(scope);
    } else if (!reachable) {
      operands.truncate(scope.height);
    }
    if (scope.otherwise != null) {
      bindOtherwise(scope);
    }
  }

  void branch(int depth) {
    carry(depth, 0);
    operands.spill();
    code.goto_(target(depth));
    reachable = false;
  }

  void branchIf(int depth) {
    carry(depth, 1);
    operands.takeAlone();
    code.ifne(target(depth));
  }

  /**
   * A case that repeats a loop does so by a {@code goto}, since the JIT does not count a table's
   * jumps.
   */
  void branchTable(List<Integer> depths) {
    carry(depths.getLast(), 1);
    operands.spill();
    SortedMap<Integer, Label> repeats = new TreeMap<>();
    List<Label> labels = new ArrayList<>();
    for (int depth : depths) {
      labels.add(
          scope(depth).isLoop
              ? repeats.computeIfAbsent(depth, _ -> code.newLabel())
              : target(depth));
    }
    choose(labels, 0, labels.size());
    repeats.forEach((depth, label) -> code.labelBinding(label).goto_(target(depth)));
    operands.truncate(operands.height() - 1);
    reachable = false;
  }

  /** The JIT tries a table's cases one by one, so a long one is first halved. */
  private void choose(List<Label> labels, int from, int until) {
    operands.loadSpilled(0);
    if (until - from > TABLE_CASES) {
      int middle = (from + until) / 2;
      Label upper = code.newLabel();
      code.loadConstant(middle).if_icmpge(upper);
      choose(labels, from, middle);
      code.labelBinding(upper);
      choose(labels, middle, until);
      return;
    }
    // The default is listed as a case too, because the JVM allows no empty table.
    code.tableswitch(
        labels.getLast(),
        IntStream.range(from, until).mapToObj(i -> SwitchCase.of(i, labels.get(i))).toList());
  }

  void leaveFunction() {
    branch(scopes.size() - 1);
  }

  /** Notes that the last instruction emitted was a throw. */
  void thrown() {
    reachable = false;
  }

  private Scope open(boolean isLoop, @Nullable ValueType result) {
    operands.spill();
    scopes.add(new Scope(isLoop, result, operands.height(), code.newLabel()));
    return scopes.getLast();
  }

  /** Merges the branches to a block's end with the path that falls into it. */
  private void join(Scope scope) {
    if (reachable && scope.result != null) {
      operands.take(1);
      operands.widen(scope.result);
      code.lstore(carrySlot);
    }
    operands.truncate(scope.height);
    code.labelBinding(scope.label);
    reachable = true;
    if (scope.result != null) {
      code.lload(carrySlot);
      operands.narrow(scope.result);
      operands.push(scope.result);
    }
  }

  private void bindOtherwise(Scope scope) {
    operands.truncate(scope.height);
    code.labelBinding(scope.otherwise);
    scope.otherwise = null;
    reachable = true;
  }

  private void carry(int labelDepth, int operandDepth) {
    Scope scope = scope(labelDepth);
    if (!scope.isLoop && scope.result != null) {
      operands.copy(operandDepth, carrySlot);
    }
  }

  private Label target(int depth) {
    Scope scope = scope(depth);
    scope.targeted = true;
    return scope.label;
  }

  private Scope scope(int depth) {
    return scopes.get(scopes.size() - 1 - depth);
  }
}
