package kestrel.sandbox;

import static kestrel.sandbox.Code.code;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** A valid program that does nothing, for a test to add to or to break. It imports all of H1. */
public final class ModuleSource {
  static final int TYPES = 1;
  static final int IMPORTS = 2;
  static final int FUNCTIONS = 3;
  static final int TABLES = 4;
  static final int MEMORIES = 5;
  static final int GLOBALS = 6;
  static final int ELEMENTS = 9;
  static final int BODIES = 10;
  static final int DATA = 11;
  static final int HEAP_BASE = 1024;

  private static final int EXPORTS = 7;

  /** Each export's kind and index. */
  final Map<String, Code> exports = new LinkedHashMap<>();

  private final SortedMap<Integer, List<Code>> sections = new TreeMap<>();
  private final List<FunctionType> types = new ArrayList<>();
  private final Code customSections = code();
  private Code version = code().raw(1, 0, 0, 0);

  public ModuleSource() {
    section(IMPORTS).add(code().name("env").name("memory").raw(2, 0, 1));
    for (HostFunction host : HostFunction.IMPORTS) {
      section(IMPORTS).add(code().name("env").name(host.importName()).unsigned(0, type(host.type)));
    }
    section(GLOBALS).add(code().raw(Code.I32, 0).i32(HEAP_BASE).end());
    exports.put("__heap_base", code().raw(3, 0));
    int idle = function("(II)J", code().i64(0));
    for (Entry entry : Entry.values()) {
      exports.put(entry.exportName(), code().unsigned(0, idle));
    }
  }

  /**
   * A module whose entry "go" is these bytes and a trap, with locals, globals, a table and
   * functions for them to use. It is valid if they are.
   */
  public static byte[] around(byte[] instructions) {
    ModuleSource source = new ModuleSource();
    source.add(GLOBALS, code().raw(Code.I32, 1).i32(1).end());
    source.add(GLOBALS, code().raw(Code.I64, 1).i64(-1).end());
    int other = source.function("()I", code().i32(7));
    int go = source.function("(II)J", 4, code().raw(instructions).trap());
    source.add(TABLES, code().raw(0x70, 0, 3));
    source.add(ELEMENTS, code().raw(0).i32(0).end().raw(2, other, go));
    source.exports.put("go", code().unsigned(0, go));
    return source.toBytes();
  }

  /** The function index of an import. */
  public static int indexOf(HostFunction function) {
    return function.ordinal();
  }

  /** Exports these instructions, which must leave a span, under a name. */
  public ModuleSource entry(String name, Code body) {
    exports.put(name, code().unsigned(0, function("(II)J", body)));
    return this;
  }

  /** Makes it a program of version 2 (P13). */
  public ModuleSource marked() {
    version = code().raw('T', 'S', 'R', '2');
    return this;
  }

  public ModuleSource data(int address, byte[] bytes) {
    return add(DATA, code().raw(0).i32(address).end().sized(bytes));
  }

  public ModuleSource custom(String name, byte[] content) {
    customSections.raw(0).sized(code().name(name).raw(content).toBytes());
    return this;
  }

  public byte[] toBytes() {
    List<Code> exported = section(EXPORTS);
    exported.clear();
    exports.forEach((name, what) -> exported.add(code().name(name).then(what)));
    Code module = code().raw(0, 'a', 's', 'm').then(version);
    sections.forEach((id, items) -> module.raw(id).sized(code().vector(items).toBytes()));
    return module.then(customSections).toBytes();
  }

  ModuleSource add(int sectionId, Code item) {
    section(sectionId).add(item);
    return this;
  }

  ModuleSource replaceFirst(int sectionId, Code item) {
    section(sectionId).set(0, item);
    return this;
  }

  void removeFirst(int sectionId) {
    section(sectionId).removeFirst();
  }

  int nextFunction() {
    return HostFunction.IMPORTS.size() + section(FUNCTIONS).size();
  }

  int function(String descriptor, Code body) {
    return function(descriptor, 0, body);
  }

  /** Its body is 4 bytes longer than the instructions, for the locals and the final end. */
  int function(String descriptor, int i64Locals, Code body) {
    int index = nextFunction();
    add(FUNCTIONS, code().unsigned(type(FunctionType.of(descriptor))));
    add(BODIES, code().sized(code().unsigned(1, i64Locals, Code.I64).then(body).end().toBytes()));
    return index;
  }

  int type(FunctionType type) {
    if (!types.contains(type)) {
      types.add(type);
      List<ValueType> results = type.result() == null ? List.of() : List.of(type.result());
      add(TYPES, code().raw(0x60).vector(encode(type.parameters())).vector(encode(results)));
    }
    return types.indexOf(type);
  }

  private List<Code> section(int id) {
    return sections.computeIfAbsent(id, _ -> new ArrayList<>());
  }

  private static List<Code> encode(List<ValueType> types) {
    return types.stream().map(t -> code().raw(t == ValueType.I32 ? Code.I32 : Code.I64)).toList();
  }
}
