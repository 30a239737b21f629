package kestrel.sandbox;

import static java.util.Objects.requireNonNull;

import java.lang.constant.ClassDesc;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Compiles each part of a program when the JVM first asks for it. The classes are this loader's
 * alone, and so are unloaded with the program.
 */
final class ProgramLoader extends ClassLoader {
  /** How many later parts are compiled beside the one that is needed. */
  private static final int AHEAD = 2;

  private final ModuleCompiler compiler;

  /** The units that are not yet defined, in order. */
  private final List<ClassDesc> undefined;

  private final Map<ClassDesc, CompletableFuture<Map<ClassDesc, byte[]>>> begun = new HashMap<>();

  /** All that have been defined. */
  private final List<Class<?>> classes = new ArrayList<>();

  ProgramLoader(WasmModule module) {
    super("program", Instance.class.getClassLoader());
    compiler = new ModuleCompiler(module);
    undefined = compiler.units();
  }

  Program.Entries entries() {
    try {
      return (Program.Entries)
          loadClass(nameOf(ModuleCompiler.GATE)).getConstructor().newInstance();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the compiled program cannot be loaded", e);
    }
  }

  /** Has all of it compiled and verified now, and not in the middle of a block. */
  void loadAll() {
    try {
      for (ClassDesc unit : compiler.units()) {
        loadClass(nameOf(unit));
      }
      for (Class<?> defined : classes) {
        Class.forName(defined.getName(), true, this);
      }
    } catch (ClassNotFoundException e) {
      throw new LinkageError("the compiled program cannot be loaded", e);
    }
  }

  /** The caller holds this loader's lock. A part's pieces are defined with it. */
  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    ClassDesc unit = ClassDesc.of(name);
    int place = undefined.indexOf(unit);
    if (place < 0) {
      throw new ClassNotFoundException(name);
    }
    undefined.stream()
        .skip(place)
        .limit(1 + AHEAD)
        .forEach(each -> begun.computeIfAbsent(each, this::begin));
    // A failure is not kept, so the next call tries again.
    for (byte[] file : SandboxThread.await(requireNonNull(begun.remove(unit))).values()) {
      classes.add(defineClass(null, file, 0, file.length));
    }
    undefined.remove(place);
    return findLoadedClass(name);
  }

  private CompletableFuture<Map<ClassDesc, byte[]>> begin(ClassDesc unit) {
    return SandboxThread.begin(() -> compiler.compile(unit));
  }

  private static String nameOf(ClassDesc type) {
    return type.packageName() + "." + type.displayName();
  }
}
