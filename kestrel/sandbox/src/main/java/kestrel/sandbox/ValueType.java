package kestrel.sandbox;

import java.lang.classfile.TypeKind;

/** The two types that P2 leaves. */
enum ValueType {
  I32(TypeKind.INT),
  I64(TypeKind.LONG);

  final TypeKind kind;

  ValueType(TypeKind kind) {
    this.kind = kind;
  }
}
