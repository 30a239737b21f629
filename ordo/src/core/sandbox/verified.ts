/**
 * The signatures that any thread has found valid. A transaction's is checked by the pool, again after
 * each block, and in its block. A place that is written over costs one more check.
 */

import { randomFillSync } from "node:crypto";
import { getEnvironmentData, setEnvironmentData } from "node:worker_threads";
import { byteLength } from "../codec/scale.js";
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

const NAME_BYTES = 4 * WORDS;
/** Most questions fit here, after the salt. */
const usual = Buffer.concat([salt], 512);

const placeOf = (name: Buffer) => WORDS * (name.readInt32LE(0) & (PLACES - 1));

export function nameOf(...question: Uint8Array[]): Buffer {
  const length = SALT_BYTES + byteLength(question);
  const whole = length <= usual.length ? usual : Buffer.concat([salt], length);
  let at = SALT_BYTES;
  for (const part of question) {
    whole.set(part, at);
    at += part.length;
  }
  const name = Buffer.allocUnsafe(NAME_BYTES);
  hashInto(name, 0, NAME_BYTES, whole, 0, length);
  return name;
}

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
