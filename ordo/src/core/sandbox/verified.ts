/**
 * The signatures that any thread has found valid. A transaction's is checked by the pool, again after
 * each block, and in its block. A place that is written over costs one more check.
 */

import { randomFillSync } from "node:crypto";
import { getEnvironmentData, setEnvironmentData } from "node:worker_threads";
import { blake2b } from "../crypto.js";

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

const placeOf = (name: Buffer) => WORDS * (name.readInt32LE(0) & (PLACES - 1));

export const nameOf = (...question: Buffer[]) => blake2b(Buffer.concat([salt, ...question]));

export function isVerified(name: Buffer): boolean {
  for (let word = 0, at = placeOf(name); word < WORDS; word++) {
    if (words[at + word] !== name.readInt32LE(4 * word)) return false;
  }
  return true;
}

export function noteVerified(name: Buffer): void {
  for (let word = 0, at = placeOf(name); word < WORDS; word++) {
    words[at + word] = name.readInt32LE(4 * word);
  }
}
