package kestrel.sandbox;

import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.util.BitSet;
import java.util.List;

/**
 * Weighs code by the virtual registers that the JVM's simple compiler will need for it. If those
 * run out, the method stays in the interpreter, and a block takes tens of seconds. The weights were
 * fitted to random functions, and decide no result
 * (journal/bugs/fixed/large-function-stays-interpreted.md).
 *
 * <p>No unit takes over three bytes, so a method within the budget is also within the JVM's 65,535.
 */
final class JitBudget {
  static final int PIECE = 2500;

  private static final int METHOD = 20_000;

  /** For the callee's inlined code, and the counters in it. */
  private static final int CALL = 20;

  /** For each local, on each way out of a branch, where it may have to be moved. */
  private static final int MOVE = 5;

  private JitBudget() {}

  static boolean fits(List<CodeElement> method) {
    BitSet locals = new BitSet();
    long cost = 0;
    long waysOut = 0;
    for (CodeElement element : method) {
      cost += cost(element);
      if (cost > METHOD) {
        return false;
      }
      if (element instanceof Instruction instruction) {
        switch (instruction.opcode().kind()) {
          case STORE -> locals.set(((StoreInstruction) instruction).slot());
          case BRANCH, TABLE_SWITCH -> waysOut += cost(instruction);
          default -> {}
        }
      }
    }
    return cost + MOVE * waysOut * locals.cardinality() <= METHOD;
  }

  /** In a method with no locals to move. */
  static int cost(CodeElement element) {
    if (!(element instanceof Instruction instruction)) {
      return 1;
    }
    return switch (instruction.opcode().kind()) {
      case INVOKE -> CALL;
      case TABLE_SWITCH -> ((TableSwitchInstruction) instruction).cases().size();
      default -> instruction.opcode().isWide() ? 2 : 1;
    };
  }
}
