package kestrel.sandbox;

import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.util.Objects.requireNonNull;
import static kestrel.sandbox.ModuleCompiler.ACCESS;
import static kestrel.sandbox.ModuleCompiler.INSTANCE_TYPE;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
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
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import kestrel.sandbox.Search.Way;

/**
 * Spreads one method's code over several small ones, its pieces, since the JIT would give up on the
 * whole ({@link JitBudget}).
 *
 * <p>The locals move to a {@code long[]} that the pieces share, but each piece has its own for owed
 * fuel. Code is cut at labels, where the JVM's stack is empty. A label that is reached from further
 * down, or from another piece, is a numbered entry. Each piece takes an entry's number, and returns
 * the first that is not its own.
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

  private record Piece(List<CodeElement> elements, List<Label> labels) {}

  private final List<Piece> pieces = new ArrayList<>();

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
    Set<Label> entered = new HashSet<>();
    // Those that the last piece has jumped to, and has not bound since.
    Set<Label> awaited = new HashSet<>();
    int cost = JitBudget.PIECE;
    for (CodeElement element : whole) {
      if (element instanceof Instruction instruction) {
        note(instruction, awaited);
      } else if (element instanceof LabelTarget bound) {
        if (cost >= JitBudget.PIECE) {
          pieces.add(new Piece(new ArrayList<>(), new ArrayList<>()));
          cost = 0;
          entered.add(bound.label());
          entered.addAll(awaited);
          awaited.clear();
        }
        pieces.getLast().labels.add(bound.label());
        awaited.remove(bound.label());
      }
      if (!pieces.isEmpty()) {
        pieces.getLast().elements.add(element);
      }
      cost += JitBudget.cost(element);
    }
    entered.addAll(awaited);
    pieces.stream()
        .flatMap(piece -> piece.labels.stream())
        .filter(entered::contains)
        .forEachOrdered(label -> entries.put(label, entries.size()));
  }

  private void note(Instruction instruction, Set<Label> targets) {
    switch (instruction.opcode().kind()) {
      case STORE -> localSlots = Math.max(localSlots, ((StoreInstruction) instruction).slot() + 1);
      case BRANCH -> targets.add(((BranchInstruction) instruction).target());
      case TABLE_SWITCH -> {
        TableSwitchInstruction table = (TableSwitchInstruction) instruction;
        targets.add(table.defaultTarget());
        table.cases().forEach(each -> targets.add(each.target()));
      }
      default -> {}
    }
  }

  /**
   * Gives the code that stands in the method's place.
   *
   * @param define adds a method of the type {@link #PIECE}, and gives the code that invokes it
   */
  Consumer<CodeBuilder> split(UnaryOperator<Consumer<CodeBuilder>> define) {
    List<Way> ways = new ArrayList<>();
    for (int i = 0; i < pieces.size(); i++) {
      Piece piece = pieces.get(i);
      int nextEntry = firstEntry(i + 1);
      Consumer<CodeBuilder> body = code -> new PieceWriter(code).write(piece, nextEntry);
      ways.add(new Way(firstEntry(i), define.apply(body)));
    }
    List<Way> callees = Search.grouped(ways, group -> define.apply(code -> emitGroup(code, group)));
    return code -> emitMethod(code, callees);
  }

  private static void emitGroup(CodeBuilder code, List<Way> callees) {
    emitCall(code, callees, ENTRY_SLOT, LOCALS_SLOT, INSTANCE_SLOT, CodeBuilder::ireturn);
  }

  /** Calls the piece, or the group of them, that has the entry. */
  private static void emitCall(
      CodeBuilder code,
      List<Way> callees,
      int entry,
      int locals,
      int instance,
      Consumer<CodeBuilder> then) {
    Consumer<CodeBuilder> arguments = it -> it.iload(entry).aload(locals).aload(instance);
    Search.emit(
        code,
        entry,
        callees.stream()
            .map(way -> new Way(way.from(), arguments.andThen(way.emit()).andThen(then)))
            .toList());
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
    code.labelBinding(done)
        .aload(instance)
        .invokestatic(ACCESS, "returnLocals", MethodTypeDesc.of(CD_void, INSTANCE_TYPE));
    if (type.result() instanceof ValueType result) {
      code.aload(locals).loadConstant(RESULT).laload().conversion(TypeKind.LONG, result.kind);
    }
    GateCompiler.returnResult(code, type);
  }

  private int firstEntry(int piece) {
    return piece == pieces.size()
        ? entries.size()
        : requireNonNull(entries.get(pieces.get(piece).labels.getFirst()));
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
    void write(Piece piece, int nextEntry) {
      List<SwitchCase> cases = new ArrayList<>();
      for (Label label : piece.labels) {
        Label own = code.newLabel();
        ahead.put(label, own);
        if (entries.get(label) instanceof Integer entry) {
          cases.add(SwitchCase.of(entry, own));
        }
      }
      Label top = code.iconst_0().istore(OWED_SLOT).newBoundLabel();
      Label elsewhere = code.newLabel();
      code.iload(ENTRY_SLOT).tableswitch(elsewhere, cases);
      piece.elements.forEach(this::copy);
      if (fallsThrough(piece.elements.getLast())) {
        code.loadConstant(nextEntry).istore(ENTRY_SLOT).goto_(elsewhere);
      }
      exits.forEach((entry, label) ->
          code.labelBinding(label).loadConstant(entry).istore(ENTRY_SLOT).goto_(top));
      code.labelBinding(elsewhere).iload(OWED_SLOT).aload(INSTANCE_SLOT);
      code.invokestatic(ACCESS, "pay", FunctionCompiler.ACCOUNT).iload(ENTRY_SLOT).ireturn();
    }

    /** It goes by the opcode, since a switch on the interfaces is slow for millions of them. */
    private void copy(CodeElement element) {
      if (!(element instanceof Instruction instruction)) {
        code.labelBinding(ahead.remove(((LabelTarget) element).label()));
        return;
      }
      switch (instruction.opcode().kind()) {
        case LOAD -> copyLoad((LoadInstruction) instruction);
        case STORE -> copyStore((StoreInstruction) instruction);
        case INCREMENT -> code.iinc(OWED_SLOT, ((IncrementInstruction) instruction).constant());
        case BRANCH ->
            code.branch(instruction.opcode(), wayTo(((BranchInstruction) instruction).target()));
        case TABLE_SWITCH -> copyTable((TableSwitchInstruction) instruction);
        case RETURN -> copyReturn(((ReturnInstruction) instruction).typeKind());
        default -> code.with(instruction);
      }
    }

    private void copyLoad(LoadInstruction load) {
      if (load.typeKind() == TypeKind.REFERENCE) {
        code.aload(INSTANCE_SLOT);
      } else if (load.slot() == wholeOwedSlot) {
        code.iload(OWED_SLOT);
      } else {
        code.aload(LOCALS_SLOT).loadConstant(load.slot()).laload();
        code.conversion(TypeKind.LONG, load.typeKind());
      }
    }

    private void copyStore(StoreInstruction store) {
      if (store.slot() == wholeOwedSlot) {
        code.istore(OWED_SLOT);
      } else {
        store(store.typeKind(), store.slot());
      }
    }

    private void copyTable(TableSwitchInstruction table) {
      code.tableswitch(
          wayTo(table.defaultTarget()),
          table.cases().stream()
              .map(each -> SwitchCase.of(each.caseValue(), wayTo(each.target())))
              .toList());
    }

    private void copyReturn(TypeKind result) {
      if (result != TypeKind.VOID) {
        store(result, RESULT);
      }
      code.loadConstant(entries.size()).ireturn();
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
