/** Elements of Ed25519's field in the arithmetic's memory: reading, writing and inverting them. */

import { FIELD_BYTES, LIMBS, offsetOf, widthOf, type Arithmetic } from "./arithmetic.js";

export const P = 2n ** 255n - 19n;

function power(base: bigint, exponent: bigint): bigint {
  let result = 1n;
  for (const bit of exponent.toString(2))
    result = (result * result * (bit === "1" ? base : 1n)) % P;
  return result;
}

export const D = P - ((121665n * power(121666n, P - 2n)) % P);
const ROOT_OF_MINUS_ONE = power(2n, (P - 1n) / 4n);

/** The x and y of an encoded point, as E7 decodes it (RFC 8032, 5.1.3). Nothing if it is off the curve. */
export function coordinatesOf(point: Buffer): [bigint, bigint] | undefined {
  const bits = BigInt(`0x${Buffer.from(point).reverse().toString("hex")}`);
  const y = BigInt.asUintN(255, bits) % P;
  const [u, v] = [(y * y + P - 1n) % P, (D * y * y + 1n) % P];
  const guess = (u * v ** 3n * power((u * v ** 7n) % P, (P - 5n) / 8n)) % P;
  const x = [guess, (guess * ROOT_OF_MINUS_ONE) % P].find((x) => (v * x * x) % P === u);
  if (x === undefined) return undefined;
  return [x % 2n === bits >> 255n ? x : (P - x) % P, y];
}

export class Field {
  readonly limbs: Int32Array;

  /** It needs room for three elements at `scratch`. */
  constructor(
    private readonly arithmetic: Arithmetic,
    private readonly scratch: number,
  ) {
    this.limbs = new Int32Array(arithmetic.memory.buffer);
  }

  write(out: number, value: bigint): void {
    for (let limb = 0; limb < LIMBS; limb++) {
      const bits = BigInt.asUintN(widthOf(limb), (value % P) >> BigInt(offsetOf(limb)));
      this.limbs[out / 4 + limb] = Number(bits);
    }
  }

  copy(out: number, from: number, bytes = FIELD_BYTES): void {
    this.limbs.copyWithin(out / 4, from / 4, (from + bytes) / 4);
  }

  /** Whether those bytes encode the point. It may say no wrongly, if x or y is not fully carried. */
  isEncodedBy(x: number, y: number, bytes: Buffer): boolean {
    const { limbs } = this;
    for (let limb = 0; limb < LIMBS; limb++) {
      const [offset, width] = [offsetOf(limb), widthOf(limb)];
      const wanted = (bytes.readInt32LE(offset >> 3) >>> (offset & 7)) & ((1 << width) - 1);
      if (limbs[y / 4 + limb] !== wanted || limbs[x / 4 + limb] >>> width !== 0) return false;
    }
    const isBelowP = limbs[x / 4 + LIMBS - 1] !== 2 ** 25 - 1;
    return isBelowP && (limbs[x / 4] & 1) === bytes[31] >> 7;
  }

  /**
   * Inverts `count` elements that lie `step` apart, none zero, with one inversion and three products each.
   * It writes over the element that follows each.
   */
  invertEach(first: number, count: number, step: number): void {
    const { multiply } = this.arithmetic;
    const running = this.scratch;
    const last = first + (count - 1) * step;
    this.copy(running, first);
    for (let at = first + step; at <= last; at += step) {
      this.copy(at + FIELD_BYTES, running);
      multiply(running, running, at);
    }
    this.invert(running);
    for (let at = last; at > first; at -= step) {
      multiply(at + FIELD_BYTES, at + FIELD_BYTES, running);
      multiply(running, running, at);
      this.copy(at, at + FIELD_BYTES);
    }
    this.copy(first, running);
  }

  /** Raises it to P - 2, whose bits are 250 ones and then 01011. */
  private invert(element: number): void {
    const { multiply } = this.arithmetic;
    const [result, half] = [this.scratch + FIELD_BYTES, this.scratch + 2 * FIELD_BYTES];
    const append = (bit: string) => {
      multiply(result, result, result);
      if (bit === "1") multiply(result, result, element);
    };
    const raiseToOnes = (ones: number) => {
      if (ones === 1) return this.copy(result, element);
      raiseToOnes(ones >> 1);
      this.copy(half, result);
      for (let bit = 0; bit < ones >> 1; bit++) append("0");
      multiply(result, result, half);
      if (ones & 1) append("1");
    };
    raiseToOnes(250);
    for (const bit of "01011") append(bit);
    this.copy(element, result);
  }
}
