/**
 * Checks many signatures of any keys at once. With a random z of 128 bits for each, E7's equations all hold
 * if [8](sum of [z]R + [zk]A - [zS]B) is the identity, but for a chance of 2^-128. The doublings are shared (Straus).
 */

import { randomFillSync } from "node:crypto";
import sodium from "sodium-native";
import type { Question } from "../check-ring.js";
import { D, P, ROOT_OF_MINUS_ONE } from "./field.js";
import { FREE_AT, LIMBS, offsetOf, PAIR_BYTES, pairsWith, POINT_BYTES } from "./pairs.js";

export const MAX_BATCH = 64;

const L = 2n ** 252n + 27742317777372353535851937790883648493n;
const BASE = Buffer.from("58".padEnd(64, "6"), "hex");

/** A scalar's digits are odd and below 2^(WIDTH - 1) in size, or zero. A point's table has those multiples. */
const WIDTH = 4;
const MULTIPLES = 2 ** (WIDTH - 2);
const DIGITS = 254;
const UNITS = Array.from({ length: LIMBS }, (_, limb) => 2 ** offsetOf(limb));

const pairsFrom = (at: number) => Array.from({ length: 12 }, (_, it) => at + it * PAIR_BYTES);
const [ZERO, ONE, CURVE_D, ROOT, FOR_ADDENDS, SPARE, SUM, , TWICE, , , ROWS] = pairsFrom(FREE_AT);
/** A row has the values for decoding two points side by side, and then their tables. */
const [Y, U, V, UV, X, HALF, TABLES] = pairsFrom(0);
const ROW_BYTES = TABLES + 2 * MULTIPLES * POINT_BYTES;
/** Row 0 is B's, and the others have a signature's A and R. */
const rowAt = (row: number) => ROWS + row * ROW_BYTES;
const tableOf = (point: number) =>
  rowAt(point >> 1) + TABLES + (point & 1) * MULTIPLES * POINT_BYTES;

function numberIn(bytes: Buffer, start = 0, end = bytes.length): bigint {
  let number = 0n;
  for (let at = end - 8; at >= start; at -= 8) number = (number << 64n) | bytes.readBigUInt64LE(at);
  return number;
}

export class Batch {
  private readonly pairs = pairsWith(rowAt(MAX_BATCH + 1));
  private readonly limbs = new Float64Array(this.pairs.memory.buffer);
  /** By their place, and then by their point. */
  private readonly digits = new Int8Array(DIGITS * 2 * (MAX_BATCH + 1));
  private readonly random = Buffer.alloc(16 * MAX_BATCH);
  private readonly digest = Buffer.alloc(64);
  private readonly padded = Buffer.alloc(40);

  constructor() {
    const constants = [ONE, 1n, 1n, CURVE_D, D, D, ROOT, ROOT_OF_MINUS_ONE, ROOT_OF_MINUS_ONE];
    constants.push(FOR_ADDENDS, (2n * D) % P, 2n);
    for (let at = 0; at < constants.length; at += 3)
      for (const lane of [0, 1])
        this.write(constants[at] as number, lane, this.bytesOf(constants[at + 1 + lane] as bigint));
    this.decodes(0, [[BASE, BASE]]);
  }

  /** For at most `MAX_BATCH`. */
  acceptsAll(questions: Question[]): boolean {
    const { digest, digits, random } = this;
    const points = 2 * (questions.length + 1);
    const encoded = questions.map(([key, , signature]) => [key, signature]);
    if (!this.decodes(1, encoded)) return false;
    randomFillSync(random, 0, 16 * questions.length);
    digits.fill(0, 0, DIGITS * points);
    let sumOfS = 0n;
    for (const [index, [key, message, signature]] of questions.entries()) {
      const [S, z] = [numberIn(signature, 32), numberIn(random, 16 * index, 16 * index + 16)];
      if (S >= L) return false;
      sodium.crypto_hash_sha512(digest, Buffer.concat([signature.subarray(0, 32), key, message]));
      this.recode((z * numberIn(digest)) % L, 2 * index + 2, points);
      this.recode(z, 2 * index + 3, points);
      sumOfS += z * S;
    }
    this.recode(L - (sumOfS % L), 0, points);
    return this.sumsToIdentity(points);
  }

  private sumsToIdentity(points: number): boolean {
    const { addPoint, subtractPoint, makeAddend } = this.pairs;
    const { digits } = this;
    for (const pair of [SUM, SUM + PAIR_BYTES])
      [ZERO, ONE].forEach((it, lane) => this.copy(pair, lane, it, 0));
    // The last three doublings are the cofactor's.
    for (let place = DIGITS - 1; place >= -3; place--) {
      makeAddend(TWICE, SUM, FOR_ADDENDS);
      addPoint(SUM, SUM, TWICE);
      for (let point = 0; point < points && place >= 0; point++) {
        const digit = digits[place * points + point];
        if (digit > 0) addPoint(SUM, SUM, tableOf(point) + (digit >> 1) * POINT_BYTES);
        else if (digit < 0) subtractPoint(SUM, SUM, tableOf(point) + (-digit >> 1) * POINT_BYTES);
      }
    }
    // The other point with x = 0 is no multiple of 8.
    return this.valueOf(SUM, 0) === 0 && this.valueOf(SUM, 1) !== 0;
  }

  /** For a scalar below 2^253. */
  private recode(scalar: bigint, point: number, points: number): void {
    const bytes = this.bytesOf(scalar);
    for (let place = 0, carry = 0; place < DIGITS; place++) {
      const bits = (bytes[place >> 3] | (bytes[(place >> 3) + 1] << 8)) >> (place & 7);
      if ((bits & 1) === carry) continue;
      const digit = (bits & (2 ** WIDTH - 1)) + carry;
      carry = digit >> (WIDTH - 1);
      this.digits[place * points + point] = digit - (carry << WIDTH);
      place += WIDTH - 1;
    }
  }

  /** RFC 8032, 5.1.3, as E7 has it. It fills the rows from `first` on, unless a point is off the curve. */
  private decodes(first: number, encoded: Buffer[][]): boolean {
    const { add, subtract, multiply, square } = this.pairs;
    const rows = encoded.map((_, index) => rowAt(first + index));
    for (const [index, row] of rows.entries()) {
      for (const lane of [0, 1]) this.write(row + Y, lane, encoded[index][lane]);
      square(row + U, row + Y, 0);
      multiply(row + V, row + U, CURVE_D);
      subtract(row + U, row + U, ONE);
      add(row + V, row + V, ONE);
      multiply(row + UV, row + U, row + V);
    }
    // x = u (uv)^((P - 5) / 8), and that power's bits are 250 ones and then 01.
    this.raiseToOnes(rows, 250);
    this.squareEach(rows, 2);
    return rows.every((row, index) => {
      multiply(row + X, row + X, row + UV);
      multiply(row + X, row + X, row + U);
      return [0, 1].every((lane) => this.completes(row, lane, encoded[index][lane][31] >> 7));
    });
  }

  /** Rows take turns, since each squaring would wait for the one before. */
  private squareEach(rows: number[], times: number): void {
    const { square } = this.pairs;
    while (times-- > 0) for (const row of rows) square(row + X, row + X, 0);
  }

  private raiseToOnes(rows: number[], ones: number): void {
    const { add, multiply } = this.pairs;
    if (ones === 1) return rows.forEach((row) => add(row + X, row + UV, ZERO));
    this.raiseToOnes(rows, ones >> 1);
    for (const row of rows) add(row + HALF, row + X, ZERO);
    this.squareEach(rows, ones >> 1);
    for (const row of rows) multiply(row + X, row + X, row + HALF);
    if (ones % 2 === 0) return;
    this.squareEach(rows, 1);
    for (const row of rows) multiply(row + X, row + X, row + UV);
  }

  /** From the guess at x, to the point's table. */
  private completes(row: number, lane: number, sign: number): boolean {
    const { addPoint, makeAddend, multiply, subtract } = this.pairs;
    if (!this.isRoot(row, row + X, lane)) {
      multiply(row + HALF, row + X, ROOT);
      if (!this.isRoot(row, row + HALF, lane)) return false;
      this.copy(row + X, lane, row + HALF, lane);
    }
    // A negative value stands for that and P, which is odd.
    const isOdd = (this.limbs[(row + X) / 8 + lane] & 1) ^ Number(this.valueOf(row + X, lane) < 0);
    subtract(row + HALF, ZERO, row + X);
    const x = row + (isOdd === sign ? X : HALF);
    multiply(SPARE, x, row + Y);
    this.copy(SUM, 0, x, lane);
    this.copy(SUM, 1, row + Y, lane);
    this.copy(SUM + PAIR_BYTES, 0, SPARE, lane);
    this.copy(SUM + PAIR_BYTES, 1, ONE, lane);
    const table = row + TABLES + lane * MULTIPLES * POINT_BYTES;
    makeAddend(table, SUM, FOR_ADDENDS);
    addPoint(TWICE, SUM, table);
    makeAddend(TWICE, TWICE, FOR_ADDENDS);
    for (let multiple = 1; multiple < MULTIPLES; multiple++) {
      addPoint(SUM, SUM, TWICE);
      makeAddend(table + multiple * POINT_BYTES, SUM, FOR_ADDENDS);
    }
    return true;
  }

  /** Whether v x² = u. */
  private isRoot(row: number, x: number, lane: number): boolean {
    const { multiply, square, subtract } = this.pairs;
    square(SPARE, x, 0);
    multiply(SPARE, SPARE, row + V);
    subtract(SPARE, SPARE, row + U);
    multiply(SPARE, SPARE, ONE);
    return this.valueOf(SPARE, lane) === 0;
  }

  /** Of a product. That lies between -P and P, and rounding changes neither its sign nor whether it is zero. */
  private valueOf(pair: number, lane: number): number {
    let value = 0;
    for (let limb = 0; limb < LIMBS; limb++) value += this.limbs[pair / 8 + 2 * limb + lane];
    return value;
  }

  private copy(out: number, outLane: number, pair: number, lane: number): void {
    const { limbs } = this;
    const [to, from] = [(out >> 3) + outLane, (pair >> 3) + lane];
    for (let at = 0; at < 2 * LIMBS; at += 2) limbs[to + at] = limbs[from + at];
  }

  /** The first 255 bits, with limbs that are as small as a product's. */
  private write(out: number, lane: number, bytes: Buffer): void {
    const { limbs, padded } = this;
    bytes.copy(padded, 0, 0, 32);
    let carry = 0;
    for (let limb = 0; limb < LIMBS; limb++) {
      const [offset, width] = [offsetOf(limb), offsetOf(limb + 1) - offsetOf(limb)];
      const bits = ((padded.readInt32LE(offset >> 3) >> (offset & 7)) & ((1 << width) - 1)) + carry;
      carry = Number(bits >= 1 << (width - 1));
      limbs[out / 8 + 2 * limb + lane] = (bits - (carry << width)) * UNITS[limb];
    }
    limbs[out / 8 + lane] += 19 * carry;
  }

  private bytesOf(number: bigint): Buffer {
    for (let at = 0; at < 32; at += 8, number >>= 64n)
      this.padded.writeBigUInt64LE(BigInt.asUintN(64, number), at);
    return this.padded;
  }
}
