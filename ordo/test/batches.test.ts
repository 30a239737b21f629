/**
 * Batches give E7's verdicts, with every set of instructions that this processor has.
 * `SIGNATURES=1000000 SEED=2` makes the comparison longer, and new.
 */

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import sodium, { type Operation } from "sodium-native";
import { packed, type Question } from "../src/core/batches.js";
import { fromHex, toHex } from "../src/core/codec/scale.js";
import { SCHEMES } from "../src/core/crypto.js";
import { native } from "../src/core/native.js";
import { Random } from "./random.js";
import { L, signatures } from "#generators/signatures.js";

const COUNT = Number(process.env.SIGNATURES ?? 1500);
const random = new Random(Number(process.env.SEED ?? 1));
const P = 2n ** 255n - 19n;

const toNumber = (bytes: Buffer) => BigInt(toHex(Buffer.from(bytes).reverse()));
const toBytes = (value: bigint, length = 32) =>
  fromHex(`0x${value.toString(16).padStart(2 * length, "0")}`).reverse();

function computed(operation: Operation, ...operands: Buffer[]): Buffer {
  const result = Buffer.alloc(32);
  operation(result, ...operands);
  return result;
}

const IDENTITY = toBytes(1n);
const plus = (a: Buffer, b: Buffer) => computed(sodium.crypto_core_ed25519_add, a, b);
const minus = (a: Buffer, b: Buffer) => computed(sodium.crypto_core_ed25519_sub, a, b);
const timesBase = (n: bigint) =>
  n === 0n ? IDENTITY : computed(sodium.crypto_scalarmult_ed25519_base_noclamp, toBytes(n));

function isPoint(encoding: Buffer): boolean {
  try {
    return !!plus(encoding, encoding);
  } catch {
    return false;
  }
}

const vectors = ([...signatures()] as Record<string, any>[])
  .filter(({ name }) => name.startsWith("E7"))
  .map(({ request: { key, message, signature }, expect }) => {
    return { question: [key, message, signature] as Question, isValid: expect.valid as boolean };
  })
  .filter(({ question: [key, , signature] }) => key.length === 32 && signature.length === 64);

const EIGHTH = fromHex("0x26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05");
const TORSION: Buffer[] = [IDENTITY];
while (TORSION.length < 8) TORSION.push(plus(TORSION.at(-1)!, EIGHTH));
const SMALL_ORDER = [
  ...TORSION,
  ...[P, P + 1n].map((y) => toBytes(y)),
  ...[1n, P - 1n, P, P + 1n].map((y) => toBytes(y + 2n ** 255n)),
];

/** Often with the long runs of bits, and the nibbles, at which carries go wrong. */
function number(bytes: number): bigint {
  if (random.below(2) === 0) return toNumber(random.bytes(bytes));
  const usual = random.oneOf([0, 0xff, 0x77, 0x88]);
  const all = Buffer.alloc(bytes, usual);
  for (let left = random.below(4); left > 0; left--) all[random.below(bytes)] = random.below(256);
  return toNumber(all);
}

const scalar = () => (random.below(16) ? number(32) % L : random.oneOf([0n, 1n, L - 1n]));

/** An encoding, and the logarithm of what is left of it without its part of small order. */
function point(): [Buffer, bigint] {
  if (random.below(8) === 0) return [random.oneOf(SMALL_ORDER), 0n];
  const logarithm = scalar();
  return [plus(timesBase(logarithm), random.oneOf(TORSION)), logarithm];
}

/** About half are points. */
function anyEncoding(): Buffer {
  const unreduced = P + BigInt(random.below(19)) + BigInt(random.below(2)) * 2n ** 255n;
  return toBytes(random.below(4) ? number(32) : unreduced);
}

function signed(): Question {
  const [[A, a], [R, r], message] = [point(), point(), random.bytes(random.below(65))];
  const k = toNumber(createHash("sha512").update(R).update(A).update(message).digest());
  return [Buffer.from(A), message, Buffer.concat([R, toBytes((r + k * a) % L)])];
}

const addToS = (signature: Buffer, added: bigint, modulus: bigint) =>
  signature.set(toBytes((toNumber(signature.subarray(32)) + added) % modulus), 32);

const CHANGES: ((...question: Question) => unknown)[] = [
  (key) => (key[random.below(32)] ^= 1 << random.below(8)),
  (key) => (key[31] ^= 128),
  (key) => key.set(anyEncoding()),
  (_, message) => (message[0] ^= 1),
  (_, __, signature) => (signature[random.below(64)] ^= 1 << random.below(8)),
  (_, __, signature) => (signature[31] ^= 128),
  (_, __, signature) => signature.set(anyEncoding()),
  (_, __, signature) => addToS(signature, L * BigInt(1 + random.below(14)), 2n ** 256n),
  (_, __, signature) => addToS(signature, random.oneOf([1n, L - 1n]), L),
];

function expectVerdicts(questions: Buffer, areValid: boolean[]): void {
  for (const [name, judge] of Object.entries(native.judges)) {
    const later = judge.ahead(questions);
    const verdicts = judge.now(questions);
    assert.deepEqual(later(), verdicts);
    const wrong = areValid.findIndex((isValid, index) => verdicts[index] !== Number(isValid));
    if (wrong >= 0) assert.fail(`${name} is wrong about ${wrong} of ${toHex(questions)}`);
  }
}

function expectOf(cases: typeof vectors): void {
  const areValid = cases.map(({ isValid }) => isValid);
  expectVerdicts(packed(cases.map(({ question }) => question)), areValid);
}

const batchSize = () => 1 + random.below(random.oneOf([10, 40, 300]));

test("E7's vectors have their verdicts, alone and together", () => {
  assert.ok(vectors.length > 200);
  for (const vector of vectors) expectOf([vector]);
  expectOf(vectors);
  expectOf(vectors.filter(({ isValid }) => isValid));
});

test("odd and changed signatures have the exact check's verdicts, in any mix", () => {
  for (let left = COUNT; left > 0;) {
    const changedOneIn = random.oneOf([1, 3, 30, 1000]);
    const cases = Array.from({ length: batchSize() }, () => {
      if (random.below(20) === 0) return random.oneOf(vectors);
      const question = signed();
      if (random.below(changedOneIn) > 0) return { question, isValid: true };
      random.oneOf(CHANGES)(...question);
      return { question, isValid: SCHEMES.ed25519(...question) };
    });
    expectOf(cases);
    left -= cases.length;
  }
});

/** No message has such a digest, so `packed` could not make these. */
function chosen(): [question: Buffer, isValid: boolean] {
  const of = (A: Buffer, R: Buffer, S: bigint, k: bigint) =>
    Buffer.concat([A, R, toBytes(S), toBytes(k, 64), toBytes(number(16), 16)]);
  if (random.below(2) === 0) {
    const [[A, a], [R, r], k] = [point(), point(), number(64)];
    return [of(A, R, (r + k * a) % L, k), true];
  }
  const [any, S] = [anyEncoding(), scalar()];
  const isValid = isPoint(any);
  const rest = isValid ? minus(timesBase(S), any) : timesBase(S);
  if (random.below(2) === 0) return [of(rest, any, S, 1n), isValid];
  return [of(any, rest, S, isValid ? 1n : 0n), isValid];
}

test("the largest and least limbs, scalars and weights change nothing", () => {
  for (let left = COUNT; left > 0;) {
    const cases = Array.from({ length: batchSize() }, chosen);
    const areValid = cases.map(([, isValid]) => isValid);
    expectVerdicts(Buffer.concat(cases.map(([question]) => question)), areValid);
    left -= cases.length;
  }
});

test("two forgeries whose errors cancel are refused, however far apart", () => {
  for (let distance = 1; distance <= 16; distance++) {
    const cases = Array.from({ length: 17 }, () => ({ question: signed(), isValid: true }));
    addToS(cases[0].question[2], 1n, L);
    addToS(cases[distance].question[2], L - 1n, L);
    cases[0].isValid = cases[distance].isValid = false;
    expectOf(cases);
  }
});

test("a judge refuses a part of a question", () => {
  for (const judge of Object.values(native.judges)) {
    assert.throws(() => judge.now(packed([signed()]).subarray(1)), TypeError);
  }
});
