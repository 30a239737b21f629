package kestrel.sandbox;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The types of a function's operands, and the blocks that are open over them.
 *
 * <p>After an unconditional branch, the rest of a block may pop whatever it likes from below its
 * own operands. Such an operand has no known type, and is null here.
 */
final class TypeStack {
  static final class Scope {
    final Op opener;
    final @Nullable ValueType result;
    private final int height;
    private boolean unreachable;

    private Scope(Op opener, @Nullable ValueType result, int height) {
      this.opener = opener;
      this.result = result;
      this.height = height;
    }
  }

  private final WasmReader in;
  private final ModuleVersion version;
  private final List<@Nullable ValueType> operands = new ArrayList<>();
  private final List<Scope> scopes = new ArrayList<>();
  private int maxHeight;

  TypeStack(WasmReader in, ModuleVersion version) {
    this.version = version;
    this.in = in;
  }

  int height() {
    return operands.size();
  }

  int maxHeight() {
    return maxHeight;
  }

  /** How many blocks are open, the function's own included. */
  int depth() {
    return scopes.size();
  }

  void push(@Nullable ValueType type) {
    operands.add(type);
    maxHeight = Math.max(maxHeight, Limit.HEIGHT.check(version, operands.size()));
  }

  /** Pops an operand of this type, or of any if that is null, and says what is known of it. */
  @Nullable ValueType pop(@Nullable ValueType expected) {
    Scope scope = scopes.getLast();
    if (operands.size() == scope.height) {
      in.require(scope.unreachable, Flaw.OPERANDS);
      return expected;
    }
    ValueType actual = operands.removeLast();
    in.require(actual == null || expected == null || actual == expected, Flaw.OPERANDS);
    return actual == null ? expected : actual;
  }

  void pushResult(@Nullable ValueType result) {
    if (result != null) {
      push(result);
    }
  }

  void popResult(@Nullable ValueType result) {
    if (result != null) {
      pop(result);
    }
  }

  void apply(FunctionType type) {
    for (int i = type.parameters().size() - 1; i >= 0; i--) {
      pop(type.parameters().get(i));
    }
    pushResult(type.result());
  }

  void open(Op opener, @Nullable ValueType result) {
    Limit.NESTING.check(version, scopes.size());
    scopes.add(new Scope(opener, result, operands.size()));
  }

  Scope close() {
    Scope scope = scopes.getLast();
    popResult(scope.result);
    in.require(operands.size() == scope.height, Flaw.OPERANDS);
    return scopes.removeLast();
  }

  /** What a branch to this label carries. A loop's label is at its start, and takes nothing. */
  @Nullable ValueType labelType(int depth) {
    Scope scope = scopes.get(scopes.size() - 1 - depth);
    return scope.opener == Op.LOOP ? null : scope.result;
  }

  void markUnreachable() {
    Scope scope = scopes.getLast();
    operands.subList(scope.height, operands.size()).clear();
    scope.unreachable = true;
  }
}
