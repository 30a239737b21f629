package kestrel.crypto;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** libsodium's BLAKE2b, called straight on heap arrays, where that library can be loaded. */
final class Sodium {
  /** No collection can start during a call, so one must be short. */
  static final int MAX_INPUT_BYTES = 1 << 20;

  private static final @Nullable MethodHandle HASH = link();

  private Sodium() {}

  /** Fills the digest, or says that it could not. */
  static boolean blake2b(byte[] digest, byte[] data, int offset, int length) {
    if (HASH == null || length > MAX_INPUT_BYTES) {
      return false;
    }
    MemorySegment out = MemorySegment.ofArray(digest);
    MemorySegment in = MemorySegment.ofArray(data).asSlice(offset, length);
    try {
      return (int) HASH.invokeExact(out, out.byteSize(), in, in.byteSize(), MemorySegment.NULL, 0L)
          == 0;
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("C code has no checked exceptions", e);
    }
  }

  private static @Nullable MethodHandle link() {
    if (!System.getProperty("os.name").equals("Linux")
        || !System.getProperty("os.arch").equals("amd64")) {
      return null;
    }
    try {
      SymbolLookup library = load();
      Linker linker = Linker.nativeLinker();
      // It picks the code that suits this processor.
      MethodHandle init =
          linker.downcallHandle(
              library.findOrThrow("sodium_init"), FunctionDescriptor.of(JAVA_INT));
      if ((int) init.invokeExact() < 0) {
        return null;
      }
      return linker.downcallHandle(
          library.findOrThrow("crypto_generichash"),
          FunctionDescriptor.of(
              JAVA_INT, ADDRESS, JAVA_LONG, ADDRESS, JAVA_LONG, ADDRESS, JAVA_LONG),
          Linker.Option.critical(true));
    } catch (Throwable _) {
      // Another C library, say, or a temporary folder that may not hold code.
      return null;
    }
  }

  private static SymbolLookup load() throws IOException {
    Path file = Files.createTempFile("libsodium", ".so");
    try (InputStream packed = Sodium.class.getResourceAsStream("/linux64/libsodium.so")) {
      Files.copy(packed, file, REPLACE_EXISTING);
      return SymbolLookup.libraryLookup(file, Arena.global());
    } finally {
      Files.delete(file);
    }
  }
}
