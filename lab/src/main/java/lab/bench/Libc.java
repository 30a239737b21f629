package lab.bench;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;

/** A function of the C library that gives an int, which is negative if it has failed. */
record Libc(String name, MethodHandle handle) {
  static Libc function(String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return new Libc(
        name,
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters)));
  }

  int call(Object... arguments) throws IOException {
    int result;
    try {
      result = (int) handle.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("the C library could not be called", e);
    }
    if (result < 0) {
      throw new IOException("the C library's " + name + " failed");
    }
    return result;
  }
}
