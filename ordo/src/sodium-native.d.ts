/** The part of libsodium that Ordo uses. */
declare module "sodium-native" {
  /** Writes to its first argument. */
  export type Operation = (result: Uint8Array, ...operands: Uint8Array[]) => void;
  const sodium: {
    crypto_hash_sha512: Operation;
    crypto_core_ed25519_add: Operation;
    crypto_core_ed25519_sub: Operation;
    crypto_core_ed25519_scalar_reduce: Operation;
    crypto_scalarmult_ed25519_noclamp: Operation;
    crypto_scalarmult_ed25519_base_noclamp: Operation;
    crypto_sign_seed_keypair: Operation;
    crypto_sign_detached: Operation;
    crypto_sign_verify_detached(signature: Buffer, message: Buffer, key: Buffer): boolean;
  };
  export default sodium;
}

declare module "sodium-native/binding.js" {
  type Range = [memory: ArrayBufferLike, offset: number, length: number];
  const binding: {
    crypto_generichash(...outputInputAndKey: [...Range, ...Range, ...Range]): number;
  };
  export default binding;
}
