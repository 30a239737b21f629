package kestrel.sandbox;

import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.TableSwitchInstruction;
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
    long locals =
        method.stream()
            .filter(StoreInstruction.class::isInstance)
            .map(store -> ((StoreInstruction) store).slot())
            .distinct()
            .count();
    return method.stream().mapToInt(element -> cost(element, (int) locals)).sum() <= METHOD;
  }

  static int cost(CodeElement element, int locals) {
    return switch (element) {
      case InvokeInstruction _ -> CALL;
      case TableSwitchInstruction table -> table.cases().size() * (1 + MOVE * locals);
      case BranchInstruction _ -> 1 + MOVE * locals;
      case LoadInstruction load -> load.opcode().isWide() ? 2 : 1;
      case StoreInstruction store -> store.opcode().isWide() ? 2 : 1;
      case IncrementInstruction _ -> 2;
      default -> 1;
    };
  }
}
