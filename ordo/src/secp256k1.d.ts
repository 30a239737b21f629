/** The part of libsecp256k1 that Ordo uses. */
declare module "secp256k1/bindings.js" {
  const secp256k1: {
    /** Gives the compressed key, or throws if there is none. */
    ecdsaRecover(signature: Uint8Array, parity: number, digest: Uint8Array): Uint8Array;
  };
  export default secp256k1;
}
