package kestrel.sandbox;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A module that obeys P1 to P6, or P13. Parsing is the only way to get one. */
public final class WasmModule {
  record Global(ValueType type, boolean mutable, long initial) {}

  record Data(int address, byte[] bytes) {}

  record Memory(int pages, int heapBase, List<Data> data) {}

  /**
   * @param operand a constant, an offset, an index or a label's depth; for a block, the operands
   *     below it
   * @param result what a block yields
   * @param labels the depths in a {@code br_table}, with the default last
   */
  record Instruction(Op op, long operand, @Nullable ValueType result, List<Integer> labels) {
    int index() {
      return (int) operand;
    }
  }

  /**
   * @param locals with the parameters first
   * @param maxOperands the greatest height of the operand stack
   * @param onlyTraps H7: no locals, {@code unreachable} and {@code end}, in a byte each
   * @param code for {@link #read}, since all of a module's instructions would take too much memory
   */
  record Body(
      FunctionType type,
      List<ValueType> locals,
      int sizeBytes,
      int maxOperands,
      boolean onlyTraps,
      WasmReader code) {}

  private final Declarations declared;
  private final List<Body> bodies;
  private final Memory memory;
  private final SortedMap<Integer, Integer> table;
  private final Map<String, Integer> entries;
  private final Map<String, byte[]> customSections;

  WasmModule(
      Declarations declared,
      List<Body> bodies,
      Memory memory,
      SortedMap<Integer, Integer> table,
      Map<String, Integer> entries,
      Map<String, byte[]> customSections) {
    this.declared = declared;
    this.bodies = bodies;
    this.memory = memory;
    this.table = table;
    this.entries = entries;
    this.customSections = customSections;
  }

  /**
   * Takes time and memory in proportion to the code's length.
   *
   * @throws InvalidProgramException with the first flaw found
   */
  public static WasmModule parse(byte[] code) {
    return new ModuleParser(code).parse();
  }

  public static boolean isValid(byte[] code) {
    try {
      parse(code);
      return true;
    } catch (InvalidProgramException _) {
      return false;
    }
  }

  /** The content of the first custom section of this name. */
  public byte @Nullable [] customSection(String name) {
    return customSections.get(name) instanceof byte[] content ? content.clone() : null;
  }

  public List<String> customSectionNames() {
    return List.copyOf(customSections.keySet());
  }

  ModuleVersion version() {
    return declared.version;
  }

  List<FunctionType> types() {
    return declared.types;
  }

  List<HostFunction> imports() {
    return declared.imports;
  }

  /** The extension whose stub this defined function is, if any (H7). */
  @Nullable HostFunction extensionOf(int function) {
    return bodies.get(function - imports().size()).onlyTraps()
        ? declared.extensions.get(function)
        : null;
  }

  /** The type of each function, imports first. */
  List<FunctionType> functions() {
    return declared.functions;
  }

  List<Global> globals() {
    return declared.globals;
  }

  List<Body> bodies() {
    return bodies;
  }

  void read(Body body, Consumer<Instruction> each) {
    new BodyParser(declared, body.type(), body.code().copy()).parse(each);
  }

  Memory memory() {
    return memory;
  }

  /** The function in each filled slot. Nothing in WebAssembly 1.0 can change it. */
  SortedMap<Integer, Integer> table() {
    return table;
  }

  /** The exported functions of P7's type, by name. */
  Map<String, Integer> entries() {
    return entries;
  }

  Map<String, byte[]> customSections() {
    return customSections;
  }
}
