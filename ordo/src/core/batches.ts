/**
 * Ed25519 signatures in batches, which take a seventh to a third of libsodium's time. The arithmetic is
 * our own, so it only accepts: `crypto.ts` judges the rest. See journal/decisions/ordo/ordo-batches.md.
 */

import { randomFillSync } from "node:crypto";
import sodium from "sodium-native";
import { copyBytes } from "./bytes.js";
import { native } from "./native.js";

export type Question = [key: Buffer, message: Buffer, signature: Buffer];

/** With fewer, libsodium is as quick. */
const LEAST_BATCH = 3;
/** More would gain little. */
export const FULL_BATCH = 128;

/** `native/batch.h` */
const [SIGNATURE_AT, DIGEST_AT, WEIGHT_AT, QUESTION_BYTES] = [32, 96, 160, 176];
const WEIGHT_BYTES = QUESTION_BYTES - WEIGHT_AT;

const digest = Buffer.alloc(WEIGHT_AT - DIGEST_AT);

/** With new weights. Each has a key of 32 bytes and a signature of 64. */
export function packed(questions: Question[]): Buffer {
  const all = Buffer.allocUnsafe(QUESTION_BYTES * questions.length);
  const weights = randomFillSync(Buffer.allocUnsafe(WEIGHT_BYTES * questions.length));
  questions.forEach(([key, message, signature], index) => {
    if (key.length !== 32 || signature.length !== 64) throw new Error("that is no signature");
    const hashed = Buffer.allocUnsafe(64 + message.length);
    copyBytes(signature, 0, 32, hashed, 0);
    hashed.set(key, 32);
    hashed.set(message, 64);
    sodium.crypto_hash_sha512(digest, hashed);
    const [at, weightAt] = [QUESTION_BYTES * index, WEIGHT_BYTES * index];
    all.set(key, at);
    all.set(signature, at + SIGNATURE_AT);
    all.set(digest, at + DIGEST_AT);
    copyBytes(weights, weightAt, weightAt + WEIGHT_BYTES, all, at + WEIGHT_AT);
  });
  return all;
}

export const [quickest] = Object.values(native.judges);

/** 1 for each that is surely valid. 0 is no verdict. */
export function acceptedOf(questions: Question[]): Uint8Array {
  if (questions.length < LEAST_BATCH) return new Uint8Array(questions.length);
  return quickest.now(packed(questions));
}

/** The same, but another thread works on them until they are asked for. */
export const acceptedLater = (questions: Question[]) => quickest.ahead(packed(questions));
