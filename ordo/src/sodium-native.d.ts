/** The part of libsodium that Ordo uses. */
declare module "sodium-native" {
  const sodium: {
    crypto_generichash(output: Uint8Array, input: Uint8Array): void;
    crypto_sign_seed_keypair(key: Uint8Array, secret: Uint8Array, seed: Uint8Array): void;
    crypto_sign_detached(signature: Uint8Array, message: Uint8Array, secret: Uint8Array): void;
    crypto_sign_verify_detached(
      signature: Uint8Array,
      message: Uint8Array,
      key: Uint8Array,
    ): boolean;
  };
  export default sodium;
}
