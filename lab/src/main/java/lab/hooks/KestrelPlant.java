package lab.hooks;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import kestrel.execution.BlockExecutor;
import kestrel.execution.host.StorageOverlay;
import kestrel.protocol.OperatorError;

/**
 * Bugs for Kestrel, which ships with none. Each shows when a dispatch fails. The class that
 * executes a block is rewritten before it is first loaded, to come here to undo its writes.
 */
public final class KestrelPlant {
  private static final String KEEPS = "failed-writes-kept";
  private static final String EXITS = "exit-on-failed-dispatch";

  private static volatile boolean exits;

  private KestrelPlant() {}

  static void plant(String name) throws IOException, IllegalAccessException {
    if (!List.of(KEEPS, EXITS).contains(name)) {
      throw new OperatorError("Kestrel's plants are " + KEEPS + " and " + EXITS + ", not " + name);
    }
    exits = name.equals(EXITS);
    try (InputStream in = BlockExecutor.class.getResourceAsStream("BlockRun.class")) {
      MethodHandles.privateLookupIn(BlockExecutor.class, MethodHandles.lookup())
          .defineClass(rewrite(requireNonNull(in).readAllBytes()));
    }
  }

  /** Stands in for {@link StorageOverlay#undoTo}. */
  public static void undoDispatch(StorageOverlay storage, int mark) {
    if (exits) {
      System.err.println("The planted bug ends this process");
      Runtime.getRuntime().halt(70);
    }
  }

  /** Of the two undoings in that class, the first is of a refused transaction. */
  private static byte[] rewrite(byte[] original) {
    AtomicInteger undoings = new AtomicInteger();
    CodeTransform divert =
        (code, element) -> {
          if (element instanceof InvokeInstruction call
              && call.name().equalsString("undoTo")
              && undoings.incrementAndGet() == 2) {
            MethodTypeDesc type =
                call.typeSymbol().insertParameterTypes(0, call.owner().asSymbol());
            code.invokestatic(ClassDesc.of(KestrelPlant.class.getName()), "undoDispatch", type);
          } else {
            code.with(element);
          }
        };
    ClassFile files = ClassFile.of();
    byte[] rewritten =
        files.transformClass(
            files.parse(original),
            ClassTransform.transformingMethodBodies(
                method -> method.methodName().equalsString("include"), divert));
    if (undoings.get() != 2) {
      throw new IllegalStateException("BlockRun has changed, and the plant no longer fits it");
    }
    return rewritten;
  }
}
