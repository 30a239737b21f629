package lab.wasm;

import static lab.wasm.Op.I32;
import static lab.wasm.Op.I64;
import static lab.wasm.Op.VOID;

import java.util.List;

/** The host functions of H1. */
enum HostFunction {
  MALLOC("allocator_malloc"),
  BLAKE2_128("hashing_blake2_128"),
  BLAKE2_256("hashing_blake2_256"),
  VERIFY("crypto_ed25519_verify"),
  VERIFY_SR25519("crypto_sr25519_verify", 2),
  GET("storage_get"),
  SET("storage_set"),
  CLEAR("storage_clear"),
  NEXT_KEY("storage_next_key");

  final String importName;

  HostFunction(String name) {
    this(name, 1);
  }

  HostFunction(String name, int version) {
    this.importName = "ext_" + name + "_version_" + version;
  }

  Type type() {
    return switch (this) {
      case MALLOC -> new Type(List.of(I32), I32);
      case BLAKE2_128, BLAKE2_256 -> new Type(List.of(I64), I32);
      case VERIFY, VERIFY_SR25519 -> new Type(List.of(I32, I64, I32), I32);
      case GET, NEXT_KEY -> new Type(List.of(I64), I64);
      case SET -> new Type(List.of(I64, I64), VOID);
      case CLEAR -> new Type(List.of(I64), VOID);
    };
  }
}
