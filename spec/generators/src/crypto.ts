/** BLAKE2b (E3), and signing by Ed25519 (E7). */

import { ed25519 } from "@noble/curves/ed25519.js";
import * as blake2 from "@noble/hashes/blake2.js";

export function blake2b(input: Uint8Array, length = 32): Buffer {
  return Buffer.from(blake2.blake2b(input, { dkLen: length }));
}

export class KeyPair {
  readonly key: Buffer;

  constructor(private readonly seed: Buffer) {
    this.key = Buffer.from(ed25519.getPublicKey(seed));
  }

  sign(message: Buffer): Buffer {
    return Buffer.from(ed25519.sign(message, this.seed));
  }
}
