package lab.wasm;

import static lab.wasm.Op.I32;
import static lab.wasm.Op.I64;
import static lab.wasm.Op.VOID;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import lab.Dice;
import lab.wasm.Assembly.Section;
import lab.wasm.Scope.Callee;

/**
 * A program that is made an instruction at a time ({@link StackFunction}). It returns a digest of
 * every value that it computed, and the memory that it wrote to. Half are of version 2 (P13).
 */
public final class StackProgram {
  public static final long AMPLE_FUEL = 3_000_000;

  /** Counts the laps of all loops, each of which ends when this is a multiple of three. */
  static final int LAPS_GLOBAL = 2;

  private static final int FUNCTIONS = 5;
  private static final int LONG_ODDS = 25;
  private static final int OUTPUT_BYTES = 512;

  private StackProgram() {}

  public static Assembly draw(Dice dice) {
    Assembly assembly = new Assembly(List.of(HostFunction.MALLOC), 1, Layout.HEAP);
    assembly.add(Section.GLOBAL, Code.of(I64, 1).i64(0).op(Op.END));
    assembly.add(Section.GLOBAL, Code.of(I32, 1).i32(0).op(Op.END));
    boolean isMarked = dice.nextBoolean();
    boolean isLong = isMarked && dice.oneIn(LONG_ODDS);
    List<Callee> callees = new ArrayList<>();
    for (int left = FUNCTIONS; left > 0; left--) {
      Type type =
          left == 1 ? new Type(List.of(), I64) : type(dice, isMarked && dice.oneIn(8) ? 32 : 6);
      int index = assembly.type(type);
      Body body =
          new StackFunction(dice, type, callees, isMarked, isLong).draw(isLong && left == 1);
      callees.add(new Callee(assembly.function(index, body), index, type));
    }
    // The last slot is empty. So is the outermost function's, or a wrong slot could recurse.
    assembly.table(FUNCTIONS);
    assembly.elements(0, callees.stream().limit(FUNCTIONS - 1).map(Callee::function).toList());
    Code code = new Code().i32(0).with(Op.CALL, callees.getLast().function());
    code.with(Op.GLOBAL_GET, Scope.DIGEST_GLOBAL).op(Integers.binary(I64, Integers.XOR));
    code.access(Op.I64_STORE, 0).span(0, OUTPUT_BYTES);
    int entry = assembly.function(assembly.type(Type.ENTRY), Body.of(0, code));
    Assembly.ENTRIES.forEach(name -> assembly.export(name, entry));
    return isMarked ? assembly.marked() : assembly;
  }

  private static Type type(Dice dice, int mostParameters) {
    return new Type(
        Stream.generate(() -> dice.oneOf(I32, I64))
            .limit(dice.nextInt(mostParameters + 1))
            .toList(),
        dice.oneIn(4) ? VOID : dice.oneOf(I32, I64));
  }
}
