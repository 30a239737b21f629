package kestrel.sandbox;

import kestrel.sandbox.Search.Way;
import java.util.function.UnaryOperator;
import java.util.function.Consumer;
import java.lang.classfile.instruction.IncrementInstruction;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.util.Objects.requireNonNull;
import static kestrel.sandbox.ModuleCompiler.ACCESS;
import static kestrel.sandbox.ModuleCompiler.INSTANCE_TYPE;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.classfile.instruction.ThrowInstruction;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Spreads one method's code over several small ones, its pieces, since the JIT would give up on the
 * whole ({@link JitBudget}).
 *
 * <p>The locals move to a {@code long[]} that the pieces share, but each piece has its own for owed fuel. Code is cut at labels, where the
 * JVM's stack is empty. A label that is reached from further down, or from another piece, is a
 * numbered entry. Each piece takes an entry's number, and returns the first that is not its own.
 */
final class MethodSplitter {
  static final MethodTypeDesc PIECE =
      MethodTypeDesc.of(CD_int, CD_int, CD_long.arrayType(), INSTANCE_TYPE);

  private static final MethodTypeDesc BORROW =
      MethodTypeDesc.of(CD_long.arrayType(), CD_int, INSTANCE_TYPE);

  private static final int ENTRY_SLOT = 0;
  private static final int LOCALS_SLOT = 1;
  private static final int INSTANCE_SLOT = 2;
  private static final int OWED_SLOT = 3;
  private static final int SCRATCH_SLOT = 4;

  /** Where among the locals the result is left, once they are needed no more. */
  private static final int RESULT = 0;

  private final List<List<CodeElement>> pieces = new ArrayList<>();

  /** They ascend through the code. The number after the last means that the method has returned. */
  private final Map<Label, Integer> entries = new HashMap<>();

  private final FunctionType type;
  private final int wholeOwedSlot;
  private int localSlots = RESULT + 1;

  /**
   * @param whole has no local but numbers and the instance. What comes before its first label is
   *     only for the JVM's verifier, and is left out.
   */
  MethodSplitter(List<CodeElement> whole, FunctionType type) {
    this.type = type;
    wholeOwedSlot = FunctionCompiler.owedSlot(type);
    int cost = JitBudget.PIECE;
    for (CodeElement element : whole) {
      if (element instanceof LabelTarget && cost >= JitBudget.PIECE) {
        pieces.add(new ArrayList<>());
        cost = 0;
      }
      if (!pieces.isEmpty()) {
        pieces.getLast().add(element);
      }
      cost += JitBudget.cost(element, 0);
      if (element instanceof StoreInstruction store) {
        localSlots = Math.max(localSlots, store.slot() + 1);
      }
    }
    Set<Label> entered = new HashSet<>();
    pieces.forEach(piece -> findEntries(piece, entered));
    labels(whole).stream()
        .filter(entered::contains)
        .forEachOrdered(label -> entries.put(label, entries.size()));
  }

  /**
   * Gives the code that stands in the method's place.
   *
   * @param define adds a method of the type {@link #PIECE}, and gives the code that invokes it
   */
  Consumer<CodeBuilder> split(UnaryOperator<Consumer<CodeBuilder>> define) {
    List<Way> ways = new ArrayList<>();
    for (int i = 0; i < pieces.size(); i++) {
      List<CodeElement> piece = pieces.get(i);
      int nextEntry = firstEntry(i + 1);
      Consumer<CodeBuilder> body = code -> new PieceWriter(code).write(piece, nextEntry);
      ways.add(new Way(firstEntry(i), define.apply(body)));
    }
    List<Way> callees =
        Search.grouped(ways, group -> define.apply(code -> emitGroup(code, group)));
    return code -> emitMethod(code, callees);
  }

  private static void emitGroup(CodeBuilder code, List<Way> callees) {
    emitCall(code, callees, ENTRY_SLOT, LOCALS_SLOT, INSTANCE_SLOT, CodeBuilder::ireturn);
  }

  /** Calls the piece, or the group of them, that has the entry. */
  private static void emitCall(
      CodeBuilder code, List<Way> callees, int entry, int locals, int instance, Consumer<CodeBuilder> then) {
    Consumer<CodeBuilder> arguments = it -> it.iload(entry).aload(locals).aload(instance);
    Search.emit(
        code,
        entry,
        callees.stream().map(way -> new Way(way.from(), arguments.andThen(way.emit()).andThen(then))).toList());
  }

  private void emitMethod(CodeBuilder code, List<Way> callees) {
    int locals = code.allocateLocal(TypeKind.REFERENCE);
    int entry = code.allocateLocal(TypeKind.INT);
    int instance = code.parameterSlot(type.parameters().size());
    code.loadConstant(localSlots).aload(instance).invokestatic(ACCESS, "borrowLocals", BORROW);
    code.astore(locals);
    for (int i = 0; i < type.parameters().size(); i++) {
      TypeKind kind = type.parameters().get(i).kind;
      int slot = code.parameterSlot(i);
      code.aload(locals).loadConstant(slot).loadLocal(kind, slot);
      code.conversion(kind, TypeKind.LONG).lastore();
    }
    Label top = code.iconst_0().istore(entry).newBoundLabel();
    Label done = code.newLabel();
    code.iload(entry).loadConstant(entries.size()).if_icmpeq(done);
    emitCall(code, callees, entry, locals, instance, it -> it.istore(entry).goto_(top));
    code.labelBinding(done).aload(instance)
        .invokestatic(ACCESS, "returnLocals", MethodTypeDesc.of(CD_void, INSTANCE_TYPE));
    if (type.result() instanceof ValueType result) {
      code.aload(locals).loadConstant(RESULT).laload().conversion(TypeKind.LONG, result.kind);
    }
    GateCompiler.returnResult(code, type);
  }

  private int firstEntry(int piece) {
    return piece == pieces.size()
        ? entries.size()
        : requireNonNull(entries.get(labels(pieces.get(piece)).getFirst()));
  }

  private static void findEntries(List<CodeElement> piece, Set<Label> entered) {
    Set<Label> ahead = new HashSet<>(labels(piece));
    entered.add(labels(piece).getFirst());
    for (CodeElement element : piece) {
      if (element instanceof LabelTarget bound) {
        ahead.remove(bound.label());
      }
      targets(element).filter(label -> !ahead.contains(label)).forEach(entered::add);
    }
  }

  private static Stream<Label> targets(CodeElement element) {
    return switch (element) {
      case BranchInstruction branch -> Stream.of(branch.target());
      case TableSwitchInstruction table ->
          Stream.concat(
              Stream.of(table.defaultTarget()), table.cases().stream().map(SwitchCase::target));
      default -> Stream.empty();
    };
  }

  private static List<Label> labels(List<CodeElement> code) {
    return code.stream()
        .filter(LabelTarget.class::isInstance)
        .map(bound -> ((LabelTarget) bound).label())
        .toList();
  }

  private final class PieceWriter {
    private final CodeBuilder code;

    /** This piece's label for each of the whole's that it has yet to bind. */
    private final Map<Label, Label> ahead = new LinkedHashMap<>();

    /** By entry: the label of code that goes there. */
    private final Map<Integer, Label> exits = new LinkedHashMap<>();

    PieceWriter(CodeBuilder code) {
      this.code = code;
    }

    /** Every loop goes through the switch at the top, so none can be entered in its middle. */
    void write(List<CodeElement> piece, int nextEntry) {
      List<SwitchCase> cases = new ArrayList<>();
      for (Label label : labels(piece)) {
        Label own = code.newLabel();
        ahead.put(label, own);
        if (entries.get(label) instanceof Integer entry) {
          cases.add(SwitchCase.of(entry, own));
        }
      }
      Label top = code.iconst_0().istore(OWED_SLOT).newBoundLabel();
      Label elsewhere = code.newLabel();
      code.iload(ENTRY_SLOT).tableswitch(elsewhere, cases);
      piece.forEach(this::copy);
      if (fallsThrough(piece.getLast())) {
        code.loadConstant(nextEntry).istore(ENTRY_SLOT).goto_(elsewhere);
      }
      exits.forEach((entry, label) ->
          code.labelBinding(label).loadConstant(entry).istore(ENTRY_SLOT).goto_(top));
      code.labelBinding(elsewhere).iload(OWED_SLOT).aload(INSTANCE_SLOT);
      code.invokestatic(ACCESS, "pay", FunctionCompiler.ACCOUNT).iload(ENTRY_SLOT).ireturn();
    }

    private void copy(CodeElement element) {
      switch (element) {
        case LabelTarget bound -> code.labelBinding(ahead.remove(bound.label()));
        case LoadInstruction load when load.typeKind() == TypeKind.REFERENCE ->
            code.aload(INSTANCE_SLOT);
        case LoadInstruction load when load.slot() == wholeOwedSlot -> code.iload(OWED_SLOT);
        case StoreInstruction store when store.slot() == wholeOwedSlot -> code.istore(OWED_SLOT);
        case IncrementInstruction owe -> code.iinc(OWED_SLOT, owe.constant());
        case LoadInstruction load -> {
          code.aload(LOCALS_SLOT).loadConstant(load.slot()).laload();
          code.conversion(TypeKind.LONG, load.typeKind());
        }
        case StoreInstruction store -> store(store.typeKind(), store.slot());
        case BranchInstruction branch -> code.branch(branch.opcode(), wayTo(branch.target()));
        case TableSwitchInstruction table ->
            code.tableswitch(
                wayTo(table.defaultTarget()),
                table.cases().stream()
                    .map(each -> SwitchCase.of(each.caseValue(), wayTo(each.target())))
                    .toList());
        case ReturnInstruction end -> {
          if (end.typeKind() != TypeKind.VOID) {
            store(end.typeKind(), RESULT);
          }
          code.loadConstant(entries.size()).ireturn();
        }
        default -> code.with(element);
      }
    }

    private void store(TypeKind kind, int slot) {
      code.conversion(kind, TypeKind.LONG).lstore(SCRATCH_SLOT);
      code.aload(LOCALS_SLOT).loadConstant(slot).lload(SCRATCH_SLOT).lastore();
    }

    private Label wayTo(Label target) {
      return ahead.get(target) instanceof Label near
          ? near
          : exits.computeIfAbsent(requireNonNull(entries.get(target)), _ -> code.newLabel());
    }

    private static boolean fallsThrough(CodeElement last) {
      return switch (last) {
        case BranchInstruction branch -> branch.opcode() != Opcode.GOTO;
        case TableSwitchInstruction _, ReturnInstruction _, ThrowInstruction _ -> false;
        default -> true;
      };
    }
  }
}
