package kestrel.crypto;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.nio.file.Files;
import java.nio.file.Path;
import kestrel.files.LosableFiles;
import org.jspecify.annotations.Nullable;

/** libsodium's BLAKE2b and Ristretto255, called straight on heap arrays, where it can be loaded. */
final class Sodium {
  /** No collection can start during a call on heap arrays, so one must take only microseconds. */
  static final int MAX_HEAP_INPUT_BYTES = 8 << 10;

  private static final @Nullable SymbolLookup LIBRARY = open();

  private static final MethodHandle HASH =
      link("crypto_generichash", ADDRESS, JAVA_LONG, ADDRESS, JAVA_LONG, ADDRESS, JAVA_LONG);

  private Sodium() {}

  static boolean isLoaded() {
    return LIBRARY != null;
  }

  /** Fills the digest, or says that it could not. */
  static boolean blake2b(byte[] digest, byte[] data, int offset, int length) {
    if (!isLoaded()) {
      return false;
    }
    if (length > MAX_HEAP_INPUT_BYTES) {
      return blake2bInPieces(
          MemorySegment.ofArray(digest), MemorySegment.ofArray(data).asSlice(offset, length));
    }
    MemorySegment out = MemorySegment.ofArray(digest);
    MemorySegment in = MemorySegment.ofArray(data).asSlice(offset, length);
    try {
      return (int) HASH.invokeExact(out, out.byteSize(), in, in.byteSize(), MemorySegment.NULL, 0L)
          == 0;
    } catch (Throwable e) {
      throw unchecked(e);
    }
  }

  private static boolean blake2bInPieces(MemorySegment out, MemorySegment data) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(InPieces.STATE_BYTES, InPieces.STATE_ALIGNMENT);
      int failure = (int) InPieces.INIT.invokeExact(state, MemorySegment.NULL, 0L, out.byteSize());
      for (long at = 0; at < data.byteSize(); at += MAX_HEAP_INPUT_BYTES) {
        MemorySegment piece =
            data.asSlice(at, Math.min(MAX_HEAP_INPUT_BYTES, data.byteSize() - at));
        failure |= (int) InPieces.UPDATE.invokeExact(state, piece, piece.byteSize());
      }
      return failure == 0 && (int) InPieces.FINAL.invokeExact(state, out, out.byteSize()) == 0;
    } catch (Throwable e) {
      throw unchecked(e);
    }
  }

  /** Linked on first use. */
  private static final class InPieces {
    /** Of {@code crypto_generichash_state}. */
    static final int STATE_BYTES = 384;

    static final int STATE_ALIGNMENT = 64;
    static final MethodHandle INIT =
        link("crypto_generichash_init", ADDRESS, ADDRESS, JAVA_LONG, JAVA_LONG);
    static final MethodHandle UPDATE =
        link("crypto_generichash_update", ADDRESS, ADDRESS, JAVA_LONG);
    static final MethodHandle FINAL = link("crypto_generichash_final", ADDRESS, ADDRESS, JAVA_LONG);
  }

  /** The encoding of [s]B - [k]A, or null if A is no point. Each has 32 bytes. */
  static byte @Nullable [] ristrettoDifference(byte[] s, byte[] k, byte[] encodedA) {
    MemorySegment a = element(encodedA);
    byte[] difference = new byte[Key.BYTES];
    MemorySegment sB = element(new byte[Key.BYTES]);
    MemorySegment kA = element(new byte[Key.BYTES]);
    try {
      // Some versions of the library overlook the top bit.
      if (encodedA[Key.BYTES - 1] < 0 || (int) Ristretto.IS_POINT.invokeExact(a) == 0) {
        return null;
      }
      // These two report the identity as an error, but they do write it.
      var _ = (int) Ristretto.TIMES_BASE.invokeExact(sB, element(s));
      var _ = (int) Ristretto.TIMES.invokeExact(kA, element(k), a);
      var _ = (int) Ristretto.SUBTRACT.invokeExact(element(difference), sB, kA);
      return difference;
    } catch (Throwable e) {
      throw unchecked(e);
    }
  }

  private static MemorySegment element(byte[] bytes) {
    return MemorySegment.ofArray(bytes).asSlice(0, Key.BYTES);
  }

  /** Linked on first use, which a starting node need not wait for. */
  private static final class Ristretto {
    static final MethodHandle IS_POINT = link("crypto_core_ristretto255_is_valid_point", ADDRESS);
    static final MethodHandle TIMES_BASE =
        link("crypto_scalarmult_ristretto255_base", ADDRESS, ADDRESS);
    static final MethodHandle TIMES =
        link("crypto_scalarmult_ristretto255", ADDRESS, ADDRESS, ADDRESS);
    static final MethodHandle SUBTRACT =
        link("crypto_core_ristretto255_sub", ADDRESS, ADDRESS, ADDRESS);
  }

  /** C code has no checked exceptions. */
  private static RuntimeException unchecked(Throwable thrown) {
    if (thrown instanceof Error error) {
      throw error;
    }
    return thrown instanceof RuntimeException e ? e : new IllegalStateException(thrown);
  }

  /** A function that returns an int. With no library, it must not be called. */
  private static MethodHandle link(String name, MemoryLayout... parameters) {
    FunctionDescriptor function = FunctionDescriptor.of(JAVA_INT, parameters);
    return LIBRARY == null
        ? MethodHandles.throwException(int.class, LinkageError.class)
        : Linker.nativeLinker()
            .downcallHandle(LIBRARY.findOrThrow(name), function, Linker.Option.critical(true));
  }

  private static @Nullable SymbolLookup open() {
    if (!System.getProperty("os.name").equals("Linux")
        || !System.getProperty("os.arch").equals("amd64")) {
      return null;
    }
    try {
      SymbolLookup library = load();
      // It picks the code that suits this processor.
      MethodHandle init =
          Linker.nativeLinker()
              .downcallHandle(library.findOrThrow("sodium_init"), FunctionDescriptor.of(JAVA_INT));
      return (int) init.invokeExact() < 0 ? null : library;
    } catch (Throwable _) {
      // Another C library, say, or a temporary folder that may not hold code.
      return null;
    }
  }

  private static SymbolLookup load() throws IOException {
    Path file = Files.createTempFile("libsodium", ".so");
    try (InputStream packed = Sodium.class.getResourceAsStream("/linux64/libsodium.so")) {
      LosableFiles.write(file, requireNonNull(packed));
      return SymbolLookup.libraryLookup(file, Arena.global());
    } finally {
      Files.delete(file);
    }
  }
}
