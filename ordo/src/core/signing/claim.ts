/** The form of a claim (S13): `base`, `run`, and a tag that only the key's holders can check. */

import type { Challenge, Hash } from "../codec/block.js";
import { encode, fromHex, toHex, u32, type Hex } from "../codec/scale.js";
import { blake2b, type KeyPair } from "../crypto.js";

const RUN_START = 4;
const TAG_START = 10;
const PART_BYTES = 6;
const [CLAIM, WITHDRAWAL] = [0, 1];

function digitAt(hex: Hex, at: number): number {
  const code = hex.charCodeAt(at);
  return (code & 15) + 9 * (code >> 6);
}

/** From the digits, since each of a node's keys asks this of every value in a block's echo. */
export function baseOf(claim: Challenge): number {
  let base = 0;
  for (let at = 2 * RUN_START; at > 0; at -= 2)
    base = 256 * base + 16 * digitAt(claim, at) + digitAt(claim, at + 1);
  return base;
}

export const runOf = (claim: Challenge): Hex =>
  `0x${claim.slice(2 + 2 * RUN_START, 2 + 2 * TAG_START)}`;

/** The run of the process that drew this challenge. */
export const runFor = (challenge: Challenge): Hex =>
  toHex(blake2b(fromHex(challenge)).subarray(0, PART_BYTES));

export function compareClaims(a: Challenge, b: Challenge): number {
  const order = baseOf(a) - baseOf(b);
  if (order !== 0) return order;
  const [first, second] = [runOf(a), runOf(b)];
  return first === second ? 0 : first < second ? -1 : 1;
}

/** A term that is no less than any claim which a block up to that number can count (S10). */
export function termAbove(number: number): Challenge {
  return toHex(Buffer.concat([encode(u32, number - 1), Buffer.alloc(2 * PART_BYTES, 255)]));
}

export class ClaimSecret {
  private readonly secret: Buffer;
  /** For the last base and run that were asked about. The claims of one process's keys share those. */
  private expected: Challenge = "";

  constructor(pair: KeyPair, genesis: Hash) {
    const message = Buffer.concat([Buffer.from("tessera/claim"), fromHex(genesis)]);
    this.secret = blake2b(pair.sign(message));
  }

  claim(base: number, run: Hex): Challenge {
    return this.tagged(CLAIM, toHex(Buffer.concat([encode(u32, base), fromHex(run)])));
  }

  isClaim(value: Challenge): boolean {
    const front = value.slice(0, 2 + 2 * TAG_START);
    if (!this.expected.startsWith(front)) this.expected = this.tagged(CLAIM, value);
    return this.expected === value;
  }

  withdrawal(claim: Challenge): Challenge {
    return this.tagged(WITHDRAWAL, claim);
  }

  /** The claim that this value withdraws, if it is a withdrawal of this key's. */
  withdrawnBy(value: Challenge): Challenge | undefined {
    return this.withdrawal(value) === value ? this.tagged(CLAIM, value) : undefined;
  }

  private tagged(kind: number, value: Hex): Challenge {
    const front = fromHex(value).subarray(0, TAG_START);
    const tag = blake2b(Buffer.concat([this.secret, Buffer.of(kind), front]));
    return toHex(Buffer.concat([front, tag.subarray(0, PART_BYTES)]));
  }
}
