/**
 * Checks signatures of keys that sign again and again, from tables of each key's multiples: signed
 * combs (Hamburg, 2012). It accepts only if [S]B - [k]A encodes to R, which implies E7's equation.
 * It refuses a few valid ones too, so a refusal is no verdict. See journal/decisions/ordo/ordo-votes.md.
 *
 * An odd scalar is a sum of ±2^i, over all i below 256. A comb holds every such sum for `teeth` values of i
 * that are a byte apart. So eight doublings, with one addition from each comb after each, give the product.
 */

import sodium from "sodium-native";
import { ADDEND_BYTES, arithmeticWith, FIELD_BYTES, FREE_AT, POINT_BYTES } from "./arithmetic.js";
import { coordinatesOf, D, Field } from "./field.js";

/** They share one inversion. */
export const MAX_BATCH = 64;

/** Its combs cover at least 32 bytes. The last tooth is always added, so half of the sums are left out. */
type Shape = { combs: number; teeth: number };
const OF_KEY: Shape = { combs: 4, teeth: 8 };
const OF_BASE: Shape = { combs: 3, teeth: 11 };
const sumsOf = ({ teeth }: Shape) => 2 ** (teeth - 1);
const bytesOf = (shape: Shape) => shape.combs * sumsOf(shape) * ADDEND_BYTES;

const BASE = Buffer.from("58".padEnd(64, "6"), "hex");
const L = Buffer.from("edd3f55c1a631258d69cf7a2def9de14".padEnd(62, "0") + "10", "hex");
const [X, Y, Z, T] = [0, 1, 2, 3].map((index) => index * FIELD_BYTES);

const SCRATCH = FREE_AT;
const TWICE_D = SCRATCH + 3 * FIELD_BYTES;
const IDENTITY = TWICE_D + FIELD_BYTES;
const TEETH = 2048;
const POINTS = TEETH + 64 * ADDEND_BYTES;
const BASE_TABLE = POINTS + sumsOf(OF_BASE) * POINT_BYTES;
const KEY_TABLES = BASE_TABLE + bytesOf(OF_BASE);
const pointAt = (index: number) => POINTS + index * POINT_BYTES;

export interface Question {
  /** Where `learn` has put that key. */
  readonly place: number;
  readonly key: Buffer;
  readonly message: Buffer;
  readonly signature: Buffer;
}

function isBelowL(signature: Buffer): boolean {
  let at = 31;
  while (at > 0 && signature[32 + at] === L[at]) at--;
  return signature[32 + at] < L[at];
}

export class Combs {
  private readonly arithmetic;
  private readonly field;
  private hashed = Buffer.alloc(0);
  private readonly digest = Buffer.alloc(64);
  private readonly k = Buffer.alloc(32);
  private readonly signs = new Uint8Array(34);
  /** For each bit of a byte, the addresses of what to add. A negative one is subtracted. */
  private readonly terms = new Int32Array(8 * (OF_KEY.combs + OF_BASE.combs));
  /** Only so that the reads which warm the cache are not optimized away. */
  touched = 0;

  constructor(places: number) {
    this.arithmetic = arithmeticWith(KEY_TABLES + places * bytesOf(OF_KEY));
    this.field = new Field(this.arithmetic, SCRATCH);
    this.field.write(TWICE_D, 2n * D);
    for (const part of [Y, Z]) this.field.write(IDENTITY + part, 1n);
    this.fill(BASE_TABLE, OF_BASE, coordinatesOf(BASE)!);
  }

  /** It takes about as long as eight of libsodium's checks. Returns false if the key is off the curve. */
  learn(place: number, key: Buffer): boolean {
    const coordinates = coordinatesOf(key);
    if (coordinates) this.fill(KEY_TABLES + place * bytesOf(OF_KEY), OF_KEY, coordinates);
    return !!coordinates;
  }

  /** For at most `MAX_BATCH`. */
  accepts(questions: Question[]): boolean[] {
    if (questions.length === 0) return [];
    questions.forEach((question, index) => this.solveForR(pointAt(index), question));
    this.normalize(questions.length);
    return questions.map(({ signature }, index) => {
      const point = pointAt(index);
      return isBelowL(signature) && this.field.isEncodedBy(point + X, point + Y, signature);
    });
  }

  private solveForR(out: number, { place, key, message, signature }: Question): void {
    const { addPoint, subtractPoint, doublePoint } = this.arithmetic;
    const { terms, field } = this;
    if (this.hashed.length !== 64 + message.length) this.hashed = Buffer.alloc(64 + message.length);
    this.hashed.set(signature);
    this.hashed.set(key, 32);
    this.hashed.set(message, 64);
    sodium.crypto_hash_sha512(this.digest, this.hashed);
    sodium.crypto_core_ed25519_scalar_reduce(this.k, this.digest);
    this.chooseTerms(0, KEY_TABLES + place * bytesOf(OF_KEY), OF_KEY, this.k, 0, -1);
    this.chooseTerms(OF_KEY.combs, BASE_TABLE, OF_BASE, signature, 32, 1);
    // The tables are larger than any cache, and these reads wait for the memory side by side.
    for (const term of terms) {
      const at = Math.abs(term) >> 2;
      this.touched ^= field.limbs[at] ^ field.limbs[at + 16];
    }
    field.copy(out, IDENTITY, POINT_BYTES);
    for (let index = 0; index < terms.length; index++) {
      if (index > 0 && index % (terms.length / 8) === 0) doublePoint(out, out, 0);
      if (terms[index] > 0) addPoint(out, out, terms[index]);
      else subtractPoint(out, out, -terms[index]);
    }
  }

  private chooseTerms(
    firstComb: number,
    table: number,
    { combs, teeth }: Shape,
    scalar: Buffer,
    start: number,
    sign: number,
  ): void {
    const { signs, terms } = this;
    // Adding L makes it odd, and moves the product only by a point that E7's cofactor removes.
    const timesL = 1 - (scalar[start] & 1);
    for (let at = 0, carry = 0; at < signs.length; at++, carry >>= 8) {
      signs[at] = carry += at < 32 ? scalar[start + at] + timesL * L[at] : 0;
    }
    // The sign of 2^i is then bit i + 1, and the highest is a plus.
    for (let at = 0; at < combs * teeth; at++) signs[at] = (signs[at] >> 1) | (signs[at + 1] << 7);
    signs[combs * teeth - 1] |= 0x80;
    const sums = 1 << (teeth - 1);
    for (let comb = 0; comb < combs; comb++) {
      for (let bit = 0; bit < 8; bit++) {
        let pluses = 0;
        for (let tooth = 0; tooth < teeth; tooth++) {
          pluses |= ((signs[comb * teeth + tooth] >> bit) & 1) << tooth;
        }
        const isNegated = pluses < sums;
        const at =
          table + (comb * sums + ((isNegated ? ~pluses : pluses) & (sums - 1))) * ADDEND_BYTES;
        terms[(7 - bit) * (terms.length / 8) + firstComb + comb] = isNegated
          ? -sign * at
          : sign * at;
      }
    }
  }

  private fill(table: number, shape: Shape, [x, y]: [bigint, bigint]): void {
    const { addPoint, subtractPoint, doublePoint } = this.arithmetic;
    const { combs, teeth } = shape;
    [x, y, 1n].forEach((value, part) => this.field.write(POINTS + part * FIELD_BYTES, value));
    for (let tooth = 1; tooth < combs * teeth; tooth++) {
      for (let bit = 0; bit < 8; bit++)
        doublePoint(pointAt(tooth), pointAt(bit ? tooth : tooth - 1), 0);
    }
    this.makeAddends(TEETH, combs * teeth);
    for (let comb = 0; comb < combs; comb++) {
      const toothAt = (tooth: number) => TEETH + (comb * teeth + tooth) * ADDEND_BYTES;
      addPoint(POINTS, IDENTITY, toothAt(teeth - 1));
      for (let tooth = 0, made = 1; tooth < teeth - 1; tooth++, made *= 2) {
        for (let sum = 0; sum < made; sum++) {
          addPoint(pointAt(made + sum), pointAt(sum), toothAt(tooth));
          subtractPoint(pointAt(sum), pointAt(sum), toothAt(tooth));
        }
      }
      this.makeAddends(table + comb * sumsOf(shape) * ADDEND_BYTES, sumsOf(shape));
    }
  }

  /** Of the first so many points. */
  private makeAddends(out: number, count: number): void {
    const { add, subtract, multiply } = this.arithmetic;
    this.normalize(count);
    for (let point = POINTS; point < pointAt(count); point += POINT_BYTES, out += ADDEND_BYTES) {
      add(out, point + Y, point + X);
      subtract(out + FIELD_BYTES, point + Y, point + X);
      multiply(point + T, point + X, point + Y);
      multiply(out + 2 * FIELD_BYTES, point + T, TWICE_D);
    }
  }

  /** Leaves x and y in the place of X and Y, in the first so many points. */
  private normalize(count: number): void {
    const { multiply } = this.arithmetic;
    this.field.invertEach(POINTS + Z, count, POINT_BYTES);
    for (let point = POINTS; point < pointAt(count); point += POINT_BYTES) {
      multiply(point + X, point + X, point + Z);
      multiply(point + Y, point + Y, point + Z);
    }
  }
}
