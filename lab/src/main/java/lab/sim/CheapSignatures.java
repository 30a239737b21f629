package lab.sim;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import kestrel.crypto.Key;
import org.jspecify.annotations.Nullable;

/**
 * Replaces Ed25519 with a checksum, inside the simulator only.
 *
 * <p>A switch in Kestrel that turned signatures off would be a switch that someone could throw. So
 * the simulator gets its own copy of Kestrel's classes from this loader, in which the calls to
 * Ed25519 lead here instead.
 */
public final class CheapSignatures extends ClassLoader {
  private static final Set<String> CALLERS =
      Set.of(
          "kestrel.crypto.Key",
          "kestrel.crypto.SignatureBatch",
          "kestrel.crypto.SignatureScheme",
          "kestrel.crypto.SigningKey");

  private CheapSignatures() {
    super(CheapSignatures.class.getClassLoader());
  }

  /**
   * Makes an instance of this loader's copy of a class, by its one public constructor. Only the
   * JDK's types and {@link Outcome} may cross between the copies.
   */
  @SuppressWarnings("unchecked") // The copy implements the same interface of the JDK.
  public static <T> T create(Class<? extends T> type, @Nullable Object... arguments) {
    try {
      return (T)
          new CheapSignatures()
              .loadClass(type.getName())
              .getConstructors()[0]
              .newInstance(arguments);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot load " + type, e);
    }
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    if (!(name.startsWith("kestrel.") || name.startsWith("lab."))
        || name.equals(Outcome.class.getName())) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    if (loaded != null) {
      return loaded;
    }
    try (InputStream file = getParent().getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (file == null) {
        throw new ClassNotFoundException(name);
      }
      byte[] bytes = CALLERS.contains(name) ? redirect(file.readAllBytes()) : file.readAllBytes();
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  private static byte[] redirect(byte[] bytes) {
    CodeTransform toChecksum =
        (code, element) -> {
          if (element instanceof InvokeInstruction call
              && call.owner().asInternalName().matches(".*/(Ed25519|Lanes)")) {
            code.invokestatic(
                ClassDesc.of(Checksum.class.getName()),
                call.name().stringValue(),
                call.typeSymbol());
          } else if (element instanceof FieldInstruction field
              && field.name().equalsString("NATIVE")) {
            code.iconst_0();
          } else {
            code.with(element);
          }
        };
    ClassFile files = ClassFile.of();
    return files.transformClass(
        files.parse(bytes), ClassTransform.transformingMethodBodies(toChecksum));
  }

  /** The Ed25519 methods that Kestrel calls. Anyone could forge these; the simulator does not. */
  public static final class Checksum {
    private Checksum() {}

    public static void generatePublicKey(byte[] seed, int seedAt, byte[] key, int keyAt) {
      System.arraycopy(seed, seedAt, key, keyAt, Key.BYTES);
    }

    public static void sign(
        byte[] seed,
        int seedAt,
        byte[] key,
        int keyAt,
        byte[] message,
        int from,
        int length,
        byte[] signature,
        int signatureAt) {
      ByteBuffer.wrap(signature)
          .putLong(signatureAt, of(key, Arrays.copyOfRange(message, from, from + length)));
    }

    public static boolean verify(byte[] key, byte[] message, byte[] signature) {
      return ByteBuffer.wrap(signature).getLong() == of(key, message);
    }

    public static boolean suit(List<?> batch) {
      return false;
    }

    private static long of(byte[] key, byte[] message) {
      long sum = ByteBuffer.wrap(key).getLong();
      for (byte next : message) {
        sum = (sum ^ next) * 0x100000001b3L;
      }
      return sum;
    }
  }
}
