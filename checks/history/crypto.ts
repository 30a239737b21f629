import { createPublicKey, verify } from "node:crypto";
import { ed25519 } from "@noble/curves/ed25519.js";
import { createBLAKE2b, type IHasher } from "hash-wasm";
import { type Hex, unhex } from "./scale.js";

function digestWith(hasher: IHasher): (bytes: Buffer) => Buffer {
  return (bytes) => Buffer.from(hasher.init().update(bytes).digest("binary"));
}

export const blake128 = digestWith(await createBLAKE2b(128));
export const blake256 = digestWith(await createBLAKE2b(256));

/** Spec E7. OpenSSL accepts less than ZIP-215 does, so only its yes is final. */
export function isSigned(key: Hex, message: Buffer, signature: Buffer): boolean {
  const jwk = { kty: "OKP", crv: "Ed25519", x: unhex(key).toString("base64url") };
  return (
    verify(null, message, createPublicKey({ key: jwk, format: "jwk" }), signature) ||
    ed25519.verify(signature, message, unhex(key), { zip215: true })
  );
}
