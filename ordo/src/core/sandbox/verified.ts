/**
 * The signatures that any thread has found valid. A transaction's is checked by the pool, again after
 * each block, and in its block. A place that is written over costs one more check.
 */

import { randomFillSync } from "node:crypto";
import { getEnvironmentData, setEnvironmentData } from "node:worker_threads";
import { hashInto } from "../crypto.js";

const [PLACES, WORDS, SALT_BYTES] = [2 ** 18, 8, 16];

function newMemory(): SharedArrayBuffer {
  const memory = new SharedArrayBuffer(SALT_BYTES + 4 * WORDS * PLACES);
  randomFillSync(new Uint8Array(memory, 0, SALT_BYTES));
  setEnvironmentData("verified", memory);
  return memory;
}

const memory = (getEnvironmentData("verified") as SharedArrayBuffer | undefined) ?? newMemory();
/** Secret, so that nobody can aim at a place, or at what one holds while it is half written. */
const salt = Buffer.from(memory, 0, SALT_BYTES);
const words = new Int32Array(memory, SALT_BYTES);

export type Name = Int32Array | number[];

/** Most questions fit here, after the salt. */
const usual = Buffer.concat([salt], 512);
const lastName = new Int32Array(new ArrayBuffer(4 * WORDS));
const lastNameBytes = Buffer.from(lastName.buffer);

const placeOf = (name: Name) => WORDS * (name[0] & (PLACES - 1));

/** The next call writes over the result. */
export function nameOf(
  scheme: Uint8Array,
  signature: Uint8Array,
  key: Uint8Array,
  message: Uint8Array,
): Name {
  const keyAt = SALT_BYTES + scheme.length + signature.length;
  const length = keyAt + key.length + message.length;
  const whole = length <= usual.length ? usual : Buffer.concat([salt], length);
  whole.set(scheme, SALT_BYTES);
  whole.set(signature, SALT_BYTES + scheme.length);
  whole.set(key, keyAt);
  whole.set(message, keyAt + key.length);
  hashInto(lastNameBytes, 0, lastNameBytes.length, whole, 0, length);
  return lastName;
}

export function isVerified(name: Name): boolean {
  for (let word = 0, at = placeOf(name); word < WORDS; word++) {
    if (words[at + word] !== name[word]) return false;
  }
  return true;
}

export function noteVerified(name: Name): void {
  for (let word = 0, at = placeOf(name); word < WORDS; word++) words[at + word] = name[word];
}
