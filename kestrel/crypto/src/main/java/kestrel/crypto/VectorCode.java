package kestrel.crypto;

import static java.lang.constant.ConstantDescs.CD_VarHandle;
import static java.lang.constant.ConstantDescs.CD_double;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Collections;

/** Writes straight-line arithmetic on vectors of doubles, as the body of a method on arrays. */
record VectorCode(CodeBuilder code, int lanes) {
  private static final ClassDesc DOUBLES = ClassDesc.of("jdk.incubator.vector.DoubleVector");
  private static final ClassDesc VECTOR = ClassDesc.of("jdk.incubator.vector.Vector");
  private static final ClassDesc SPECIES = ClassDesc.of("jdk.incubator.vector.VectorSpecies");

  /** A vector, in a local variable of its own. */
  final class Value {
    private final int slot = code.allocateLocal(TypeKind.REFERENCE);

    /** Takes what is on top of the stack. */
    private Value() {
      code.astore(slot);
    }

    Value plus(Value other) {
      return call("add", other);
    }

    Value minus(Value other) {
      return call("sub", other);
    }

    Value times(Value other) {
      return call("mul", other);
    }

    Value plusProduct(Value first, Value second) {
      return first.call("fma", second, this);
    }

    void store(int parameter, int index) {
      code.aload(slot).aload(code.parameterSlot(parameter)).loadConstant(index * lanes);
      code.invokevirtual(
          DOUBLES, "intoArray", MethodTypeDesc.of(CD_void, CD_double.arrayType(), CD_int));
    }

    private Value call(String name, Value... others) {
      code.aload(slot);
      for (Value other : others) {
        code.aload(other.slot);
      }
      code.invokevirtual(
          DOUBLES, name, MethodTypeDesc.of(DOUBLES, Collections.nCopies(others.length, VECTOR)));
      return new Value();
    }
  }

  /** The index counts whole vectors. */
  Value load(int parameter, int index) {
    species().aload(code.parameterSlot(parameter)).loadConstant(index * lanes);
    code.invokestatic(
        DOUBLES, "fromArray", MethodTypeDesc.of(DOUBLES, SPECIES, CD_double.arrayType(), CD_int));
    return new Value();
  }

  Value constant(double value) {
    species().loadConstant(value);
    code.invokestatic(DOUBLES, "broadcast", MethodTypeDesc.of(DOUBLES, SPECIES, CD_double));
    return new Value();
  }

  /**
   * Makes the JIT load again what is read after this, and not keep it in a register. On x86 it is
   * no instruction.
   */
  void fence() {
    code.invokestatic(CD_VarHandle, "loadLoadFence", MTD_void);
  }

  private CodeBuilder species() {
    return code.getstatic(DOUBLES, "SPECIES_PREFERRED", SPECIES);
  }
}
