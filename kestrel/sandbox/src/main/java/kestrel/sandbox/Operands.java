package kestrel.sandbox;

import java.lang.classfile.CodeBuilder;
import java.util.ArrayList;
import java.util.List;

/**
 * Where a function's operands are while it is compiled: the upper ones on the JVM's stack, and the
 * lower ones spilled to a {@code long} local each.
 *
 * <p>Everything is spilled before a jump, so the JVM's stack is empty at every label. That buys
 * three things. A branch has nothing to unwind, so its code is short however deep the stack. All
 * stack map frames are alike, so they take a byte each. And the JIT can enter any running loop,
 * which it will not do over a non-empty stack.
 */
final class Operands {
  private final CodeBuilder code;
  private final int firstSlot;
  private final List<ValueType> types = new ArrayList<>();
  private int spilled;

  /** Emits code that sets every spill slot, so that its type is the same everywhere. */
  Operands(CodeBuilder code, int firstSlot, int maxHeight) {
    this.code = code;
    this.firstSlot = firstSlot;
    for (int i = 0; i < maxHeight; i++) {
      code.lconst_0().lstore(slot(i));
    }
  }

  int height() {
    return types.size();
  }

  /** The type of the operand this far below the top. */
  ValueType peek(int depth) {
    return types.get(height() - 1 - depth);
  }

  /** Notes a value that has just been put on the JVM's stack. */
  void push(ValueType type) {
    types.add(type);
  }

  /** Brings the top operands to the JVM's stack, for the next instruction to consume. */
  void take(int count) {
    int first = height() - count;
    if (first < spilled) {
      spill();
      for (int i = first; i < height(); i++) {
        loadSpilled(height() - 1 - i);
      }
    }
    truncate(first);
  }

  /** Puts a copy of the operand this far below the top, which is spilled, on the JVM's stack. */
  void loadSpilled(int depth) {
    code.lload(slot(height() - 1 - depth));
    narrow(peek(depth));
  }

  /** Like taking one operand, but leaves nothing under it on the JVM's stack. */
  void takeAlone() {
    if (height() - spilled > 1) {
      spill();
    }
    take(1);
  }

  /** Copies an operand to a {@code long} local, and leaves it in place. */
  void copy(int depth, int targetSlot) {
    spill();
    code.lload(slot(height() - 1 - depth)).lstore(targetSlot);
  }

  void spill() {
    for (int i = height() - 1; i >= spilled; i--) {
      widen(types.get(i));
      code.lstore(slot(i));
    }
    spilled = height();
  }

  /** Forgets the operands above a height. */
  void truncate(int height) {
    types.subList(height, height()).clear();
    spilled = Math.min(spilled, height);
  }

  /** Turns the value on top of the JVM's stack into a {@code long}. */
  void widen(ValueType type) {
    if (type == ValueType.I32) {
      code.i2l();
    }
  }

  void narrow(ValueType type) {
    if (type == ValueType.I32) {
      code.l2i();
    }
  }

  private int slot(int index) {
    return firstSlot + 2 * index;
  }
}
