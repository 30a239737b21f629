export {
  Span,
  ext_allocator_malloc_version_1 as malloc,
  ext_hashing_blake2_128_version_1 as blake2_128,
  ext_hashing_blake2_256_version_1 as blake2_256,
  ext_crypto_ed25519_verify_version_1 as verifyEd25519,
  ext_crypto_sr25519_verify_version_2 as verifySr25519,
  ext_tessera_ecdsa_verify_version_1 as verifyEcdsa,
  ext_tessera_set_code_version_1 as setCode,
  ext_storage_get_version_1 as storageGet,
  ext_storage_set_version_1 as set,
  ext_storage_clear_version_1 as clear,
  ext_storage_next_key_version_1 as storageNextKey,
} from "./env";
