package kestrel.sandbox;

import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a function or instruction takes and gives. Equal types match, whatever their indices. */
record FunctionType(List<ValueType> parameters, @Nullable ValueType result) {
  /** P7's type. */
  static final FunctionType ENTRY = of("(II)J");

  /** Reads a JVM descriptor, in which I is {@code i32} and J is {@code i64}. */
  static FunctionType of(String descriptor) {
    MethodTypeDesc method = MethodTypeDesc.ofDescriptor(descriptor);
    ClassDesc result = method.returnType();
    return new FunctionType(
        method.parameterList().stream().map(FunctionType::valueType).toList(),
        result.equals(ConstantDescs.CD_void) ? null : valueType(result));
  }

  /** This type as a JVM method's, with more parameters at the end. */
  MethodTypeDesc descriptor(ClassDesc... trailing) {
    return MethodTypeDesc.of(
            result == null ? ConstantDescs.CD_void : result.kind.upperBound(),
            parameters.stream().map(type -> type.kind.upperBound()).toList())
        .insertParameterTypes(parameters.size(), trailing);
  }

  private static ValueType valueType(ClassDesc type) {
    return type.equals(ConstantDescs.CD_long) ? ValueType.I64 : ValueType.I32;
  }
}
