package kestrel.sandbox;

import java.lang.constant.ClassDesc;
import java.util.ArrayList;
import java.util.List;

/**
 * Compiles each part of a program when the JVM first asks for it. The classes are this loader's
 * alone, and so are unloaded with the program.
 */
final class ProgramLoader extends ClassLoader {
  private final ModuleCompiler compiler;

  /** All that have been defined. */
  private final List<Class<?>> classes = new ArrayList<>();

  ProgramLoader(WasmModule module) {
    super("program", Instance.class.getClassLoader());
    compiler = new ModuleCompiler(module);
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
    if (!compiler.units().contains(unit)) {
      throw new ClassNotFoundException(name);
    }
    for (byte[] file : compiler.compile(unit).values()) {
      classes.add(defineClass(null, file, 0, file.length));
    }
    return findLoadedClass(name);
  }

  private static String nameOf(ClassDesc type) {
    return type.packageName() + "." + type.displayName();
  }
}
