/** BLAKE2b (E3) and Ed25519 (E7). */

import { ed25519 } from "@noble/curves/ed25519.js";
import sodium from "sodium-native";
import { fromHex, toHex, type Hex } from "./codec/scale.js";

export function blake2b(input: Uint8Array, length = 32): Buffer {
  const digest = Buffer.allocUnsafe(length);
  sodium.crypto_generichash(digest, input);
  return digest;
}

/** The spec's H. */
export function hashOf(input: Uint8Array): Hex {
  return toHex(blake2b(input));
}

/**
 * libsodium is 25 times faster than the exact check, and ZIP-215 accepts all that it accepts. It
 * refuses more, so its refusal proves nothing.
 */
export function verifyQuickly(key: Buffer, message: Buffer, signature: Buffer): boolean {
  return sodium.crypto_sign_verify_detached(signature, message, key);
}

export const verifiers = [
  verifyQuickly,
  (key: Buffer, message: Buffer, signature: Buffer) =>
    ed25519.verify(signature, message, key, { zip215: true }),
];

export function verify(key: Hex | Buffer, message: Buffer, signature: Buffer): boolean {
  const point = typeof key === "string" ? fromHex(key) : key;
  if (point.length !== 32 || signature.length !== 64) return false;
  return verifiers.some((accepts) => accepts(point, message, signature));
}

export class KeyPair {
  readonly key: Hex;
  readonly #secret = Buffer.alloc(64);

  constructor(seed: Buffer) {
    if (seed.length !== 32) throw new Error("a seed must have 32 bytes");
    const key = Buffer.alloc(32);
    sodium.crypto_sign_seed_keypair(key, this.#secret, seed);
    this.key = toHex(key);
  }

  sign(message: Buffer): Buffer {
    const signature = Buffer.alloc(64);
    sodium.crypto_sign_detached(signature, message, this.#secret);
    return signature;
  }
}
