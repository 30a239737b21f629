/** BLAKE2b (E3), Ed25519 (E7), sr25519 (H6) and ECDSA (H8). */

import { createHash } from "node:crypto";
import { createRequire } from "node:module";
import { isMainThread } from "node:worker_threads";
import type Secp256k1 from "secp256k1/bindings.js";
import sodium, { type Operation } from "sodium-native";
import binding from "sodium-native/binding.js";
import { bufferOf } from "./bytes.js";
import { fromHex, toHex, type Hex } from "./codec/scale.js";
import { sr25519Verify } from "./sr25519.js";

const NO_KEY = new ArrayBuffer(0);

/**
 * Returns where the digest ends. The binding checks ranges itself, and the library's wrapper would
 * double the time of a short hash.
 */
export function hashInto(
  target: Uint8Array,
  at: number,
  length: number,
  source: Uint8Array,
  start: number,
  end: number,
): number {
  // prettier-ignore
  const status = binding.crypto_generichash(
    bufferOf(target), target.byteOffset + at, length,
    bufferOf(source), source.byteOffset + start, end - start,
    NO_KEY, 0, 0,
  );
  if (status !== 0) throw new Error("libsodium cannot make that hash");
  return at + length;
}

export function blake2b(input: Uint8Array, length = 32): Buffer {
  const digest = Buffer.allocUnsafe(length);
  hashInto(digest, 0, length, input, 0, input.length);
  return digest;
}

/** The spec's H. */
export function hashOf(input: Uint8Array): Hex {
  return toHex(blake2b(input));
}

const IDENTITY = Buffer.from("01".padEnd(64, "0"), "hex");
const isZero = (scalar: Buffer) => scalar.every((byte) => byte === 0);

/** Calls one of libsodium's functions that write a point or a scalar. */
function computed(operation: Operation, ...operands: Buffer[]): Buffer {
  const result = Buffer.allocUnsafe(32);
  operation(result, ...operands);
  return result;
}

function timesEight(point: Buffer): Buffer {
  for (let i = 0; i < 3; i++) point = computed(sodium.crypto_core_ed25519_add, point, point);
  return point;
}

/** E7, as [8]([S]B - R) = [k][8]A. libsodium multiplies nothing that would give the identity. */
function verifyExactly(key: Buffer, message: Buffer, signature: Buffer): boolean {
  const [R, S] = [signature.subarray(0, 32), signature.subarray(32)];
  const reduced = (wide: Buffer) => computed(sodium.crypto_core_ed25519_scalar_reduce, wide);
  if (!reduced(Buffer.concat([S], 64)).equals(S)) return false;
  const SB = isZero(S) ? IDENTITY : computed(sodium.crypto_scalarmult_ed25519_base_noclamp, S);
  let left, A8;
  try {
    left = timesEight(computed(sodium.crypto_core_ed25519_sub, SB, R));
    A8 = timesEight(key);
  } catch {
    // R or A is not on the curve.
    return false;
  }
  const k = reduced(createHash("sha512").update(R).update(key).update(message).digest());
  if (isZero(k) || A8.equals(IDENTITY)) return left.equals(IDENTITY);
  return left.equals(computed(sodium.crypto_scalarmult_ed25519_noclamp, k, A8));
}

/** libsodium's own check is four times faster, and accepts only what E7 does, but refuses more. */
export const verifiers = [
  (key: Buffer, message: Buffer, signature: Buffer) =>
    sodium.crypto_sign_verify_detached(signature, message, key),
  verifyExactly,
];

let loadedSecp256k1: typeof Secp256k1 | undefined;

/** Its binding aborts the process if a thread is ended while loading it, so threads do that only at need. */
function secp256k1(): typeof Secp256k1 {
  return (loadedSecp256k1 ??= createRequire(import.meta.url)("secp256k1/bindings.js"));
}

// A broken installation shows at the start.
if (isMainThread) secp256k1();

/** (n - 1) / 2, for the order n of secp256k1. */
const MAX_S = fromHex("0x7fffffffffffffffffffffffffffffff5d576e7357a4501ddfe92f46681b20a0");

export const SIGNATURE_BYTES = { ed25519: 64, sr25519: 64, ecdsa: 65 };

/** Each takes a key or an account of 32 bytes, and a signature of its length. */
export const SCHEMES = {
  ed25519: (key: Buffer, message: Buffer, signature: Buffer) =>
    verifiers.some((accepts) => accepts(key, message, signature)),

  sr25519(key: Buffer, message: Buffer, signature: Buffer): boolean {
    try {
      return sr25519Verify(signature, message, key);
    } catch (cause) {
      // The library is WebAssembly too, and its trap must not pass for the program's (X6).
      throw new Error("the sr25519 library failed", { cause });
    }
  },

  ecdsa(account: Buffer, message: Buffer, signature: Buffer): boolean {
    if (signature[64] > 1 || signature.subarray(32, 64).compare(MAX_S) > 0) return false;
    const [rs, digest] = [signature.subarray(0, 64), blake2b(message)];
    let key;
    try {
      key = secp256k1().ecdsaRecover(rs, signature[64], digest);
    } catch (error) {
      if (/could not be (parsed|recover)/.test((error as Error).message)) return false;
      throw error;
    }
    return blake2b(key).equals(account);
  },
};

export function verify(key: Hex, message: Buffer, signature: Buffer): boolean {
  return SCHEMES.ed25519(fromHex(key), message, signature);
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
