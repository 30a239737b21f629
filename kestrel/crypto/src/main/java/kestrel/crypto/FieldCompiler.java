package kestrel.crypto;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_double;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;
import static kestrel.crypto.Field.LIMBS;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.util.Collections;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import kestrel.crypto.VectorCode.Value;

/**
 * Writes {@link Field.Kernels} with every loop unrolled. The JIT keeps a vector in a register only
 * if it is a local variable, so as source these would be 700 lines of numbered names.
 */
final class FieldCompiler {
  /** 2^255 is 19 in the field. */
  private static final double WRAP = 0x13p-255;

  /** Carries run from every fourth limb at once, since each must wait for the last. */
  private static final int CARRY_RUN = 4;

  /** With the twelve sums and one limb of g, so many limbs of f fill AVX2's 16 registers. */
  private static final int ROWS_AT_ONCE = 3;

  private FieldCompiler() {}

  static Field.Kernels compile() {
    byte[] bytes =
        ClassFile.of().build(ClassDesc.of("kestrel.crypto.CompiledField"), FieldCompiler::write);
    try {
      return (Field.Kernels)
          MethodHandles.lookup().defineClass(bytes).getConstructor().newInstance();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot define the field's arithmetic", e);
    }
  }

  private static void write(ClassBuilder type) {
    type.withInterfaceSymbols(ClassDesc.of(Field.Kernels.class.getName()));
    type.withMethodBody(
        INIT_NAME,
        MTD_void,
        ClassFile.ACC_PUBLIC,
        code -> code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void).return_());
    method(type, "multiply", 3, FieldCompiler::multiply);
    method(type, "square", 2, FieldCompiler::square);
    method(type, "sumAndDifference", 4, FieldCompiler::sumAndDifference);
  }

  private static void method(
      ClassBuilder type, String name, int arrays, Consumer<VectorCode> body) {
    type.withMethodBody(
        name,
        MethodTypeDesc.of(CD_void, Collections.nCopies(arrays, CD_double.arrayType())),
        ClassFile.ACC_PUBLIC,
        code -> {
          body.accept(new VectorCode(code, Field.LANES));
          code.return_();
        });
  }

  /** Left to itself, the JIT holds both operands in registers, and the sums on the stack. */
  private static void multiply(VectorCode code) {
    Value[] product = new Value[LIMBS];
    for (int first = 0; first < LIMBS; first += ROWS_AT_ONCE) {
      Value[] f = new Value[LIMBS];
      for (int j = 0; j < LIMBS; j++) {
        Value g = code.load(2, j);
        for (int i = first; i < first + ROWS_AT_ONCE; i++) {
          if (j == 0) {
            f[i] = code.load(1, i);
          } else if (i + j == LIMBS) {
            f[i] = f[i].times(code.constant(WRAP));
          }
          int k = (i + j) % LIMBS;
          product[k] = product[k] == null ? f[i].times(g) : product[k].plusProduct(f[i], g);
        }
        code.fence();
      }
    }
    carryAndStore(code, product, code.constant(WRAP));
  }

  private static void square(VectorCode code) {
    Value wrap = code.constant(WRAP);
    Value[] f = limbs(i -> code.load(1, i));
    Value[] twice = limbs(i -> f[i].plus(f[i]));
    Value[] product =
        limbs(k ->
            k == LIMBS - 1
                ? column(f, twice, k)
                : column(f, twice, k).plusProduct(column(f, twice, k + LIMBS), wrap));
    carryAndStore(code, product, wrap);
  }

  /** The sum of f[i] f[j] over i + j = k. */
  private static Value column(Value[] f, Value[] twice, int k) {
    int i = k / 2;
    Value sum = (2 * i == k ? f[i] : twice[i]).times(f[k - i]);
    for (i--; i >= 0 && k - i < LIMBS; i--) {
      sum = sum.plusProduct(twice[i], f[k - i]);
    }
    return sum;
  }

  private static void carryAndStore(VectorCode code, Value[] limbs, Value wrap) {
    for (int step = 0; step <= CARRY_RUN; step++) {
      for (int start = 0; start < LIMBS; start += CARRY_RUN) {
        int i = (start + step) % LIMBS;
        int next = (i + 1) % LIMBS;
        // Adding this and taking it away again rounds to a multiple of the next limb's unit.
        Value large = code.constant(Math.scalb(1.5, 52 + Field.lowBit(i + 1)));
        Value carry = limbs[i].plus(large).minus(large);
        limbs[i] = limbs[i].minus(carry);
        limbs[next] = next == 0 ? limbs[0].plusProduct(carry, wrap) : limbs[next].plus(carry);
      }
    }
    for (int i = 0; i < LIMBS; i++) {
      limbs[i].store(0, i);
    }
  }

  private static void sumAndDifference(VectorCode code) {
    for (int i = 0; i < LIMBS; i++) {
      Value f = code.load(2, i);
      Value g = code.load(3, i);
      f.plus(g).store(0, i);
      f.minus(g).store(1, i);
    }
  }

  private static Value[] limbs(IntFunction<Value> limb) {
    return IntStream.range(0, LIMBS).mapToObj(limb).toArray(Value[]::new);
  }
}
