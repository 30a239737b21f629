package kestrel.sandbox;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What a module has declared so far, and so what its later sections may refer to. */
final class Declarations {
  static final int NO_TABLE = -1;

  final ModuleVersion version;
  final List<FunctionType> types = new ArrayList<>();
  final List<HostFunction> imports = new ArrayList<>();
  final List<FunctionType> functions = new ArrayList<>();
  final List<WasmModule.Global> globals = new ArrayList<>();

  /** The functions that are exported with the name and type of an extension (H7). */
  final Map<Integer, HostFunction> extensions = new HashMap<>();

  int tableSize = NO_TABLE;

  Declarations(ModuleVersion version) {
    this.version = version;
  }
}
