package kestrel.sandbox;

import static java.lang.classfile.ClassFile.ACC_FINAL;
import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.classfile.ClassFile.ACC_STATIC;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_Throwable;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;
import static kestrel.sandbox.ModuleCompiler.ACCESS;
import static kestrel.sandbox.ModuleCompiler.GATE;
import static kestrel.sandbox.ModuleCompiler.INSTANCE_TYPE;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import kestrel.sandbox.Search.Way;

/** Writes the class that holds a program's imports, its table and the way in. */
final class GateCompiler {
  private static final ClassDesc HOST = ClassDesc.of(Host.class.getName());

  private final ModuleCompiler linker;
  private final WasmModule module;
  private final ClassBuilder builder;
  private int groups;

  GateCompiler(ModuleCompiler linker, WasmModule module, ClassBuilder builder) {
    this.linker = linker;
    this.module = module;
    this.builder = builder;
  }

  /**
   * @param tableMethods the name of the method for each type's {@code call_indirect}
   */
  void build(Map<FunctionType, String> tableMethods) {
    builder.withFlags(ACC_PUBLIC | ACC_FINAL);
    builder.withInterfaceSymbols(ClassDesc.of(Program.Entries.class.getName()));
    builder.withMethodBody(
        INIT_NAME,
        MTD_void,
        ACC_PUBLIC,
        code -> code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void).return_());
    for (int function = 0; function < module.imports().size(); function++) {
      HostFunction imported = module.imports().get(function);
      linker.define(
          builder, function, code -> returnResult(callHost(code, imported), imported.type));
    }
    SortedMap<Integer, Integer> entries = new TreeMap<>();
    module.entries().values().forEach(function -> entries.put(function, function));
    defineSwitch("run", ACC_PUBLIC, FunctionType.ENTRY, entries);
    Map<FunctionType, SortedMap<Integer, Integer>> slots = new HashMap<>();
    module
        .table()
        .forEach((slot, function) ->
            slots
                .computeIfAbsent(module.functions().get(function), _ -> new TreeMap<>())
                .put(slot, function));
    tableMethods.forEach((type, name) ->
        defineSwitch(name, ACC_STATIC, type, slots.getOrDefault(type, new TreeMap<>())));
  }

  /** It calls the function that the parameter after the arguments picks, and traps if none. */
  private void defineSwitch(
      String name, int flags, FunctionType type, SortedMap<Integer, Integer> functions) {
    List<Way> ways = new ArrayList<>();
    functions.forEach(
        (key, function) -> ways.add(new Way(key, code -> callIfKeyIs(code, key, function))));
    if (ways.isEmpty()) {
      ways.add(new Way(0, GateCompiler::trap));
    }
    defineSearch(name, flags, type, Search.grouped(ways, group -> defineGroup(type, group)));
  }

  private Consumer<CodeBuilder> defineGroup(FunctionType type, List<Way> ways) {
    String name = "group" + groups++;
    defineSearch(name, ACC_STATIC, type, ways);
    int count = type.parameters().size();
    return code -> {
      loadArguments(code, type);
      code.iload(code.parameterSlot(count)).aload(code.parameterSlot(count + 1));
      returnResult(code.invokestatic(GATE, name, type.descriptor(CD_int, INSTANCE_TYPE)), type);
    };
  }

  private void defineSearch(String name, int flags, FunctionType type, List<Way> ways) {
    builder.withMethodBody(
        name,
        type.descriptor(CD_int, INSTANCE_TYPE),
        flags,
        code -> Search.emit(code, code.parameterSlot(type.parameters().size()), ways));
  }

  private void callIfKeyIs(CodeBuilder code, int key, int function) {
    FunctionType type = module.functions().get(function);
    int count = type.parameters().size();
    Label other = code.newLabel();
    code.iload(code.parameterSlot(count)).loadConstant(key).if_icmpne(other);
    loadArguments(code, type);
    linker.invoke(code.aload(code.parameterSlot(count + 1)), function);
    returnResult(code, type);
    trap(code.labelBinding(other));
  }

  static void trap(CodeBuilder code) {
    code.invokestatic(ACCESS, "trap", MethodTypeDesc.of(CD_Throwable)).athrow();
  }

  /** Passes the method's own arguments on, and leaves the result on the stack. */
  static CodeBuilder callHost(CodeBuilder code, HostFunction function) {
    int instanceSlot = code.parameterSlot(function.type.parameters().size());
    code.aload(instanceSlot).invokestatic(ACCESS, "host", MethodTypeDesc.of(HOST, INSTANCE_TYPE));
    loadArguments(code, function.type);
    code.aload(instanceSlot);
    return code.invokeinterface(HOST, function.method, function.type.descriptor(INSTANCE_TYPE));
  }

  static void returnResult(CodeBuilder code, FunctionType type) {
    code.return_(type.result() == null ? TypeKind.VOID : type.result().kind);
  }

  private static void loadArguments(CodeBuilder code, FunctionType type) {
    for (int i = 0; i < type.parameters().size(); i++) {
      code.loadLocal(type.parameters().get(i).kind, code.parameterSlot(i));
    }
  }
}
