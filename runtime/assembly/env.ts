// The host's functions (spec H1). The file's name is the module that they are imported from.

/** An address in the low 32 bits and a length in the high. */
export type Span = u64;

export declare function ext_allocator_malloc_version_1(size: usize): usize;
export declare function ext_hashing_blake2_128_version_1(data: Span): usize;
export declare function ext_hashing_blake2_256_version_1(data: Span): usize;
export declare function ext_crypto_ed25519_verify_version_1(
  signature: usize,
  message: Span,
  key: usize,
): i32;
export declare function ext_crypto_sr25519_verify_version_2(
  signature: usize,
  message: Span,
  key: usize,
): i32;
/** The build turns this import into a stub (spec H7). */
export declare function ext_tessera_ecdsa_verify_version_1(
  signature: usize,
  message: Span,
  account: usize,
): i32;
/** And this one (spec H9). */
export declare function ext_tessera_set_code_version_1(key: Span, value: Span): i32;
export declare function ext_storage_get_version_1(key: Span): Span;
export declare function ext_storage_set_version_1(key: Span, value: Span): void;
export declare function ext_storage_clear_version_1(key: Span): void;
export declare function ext_storage_next_key_version_1(key: Span): Span;
