/** The tables of members' keys change no verdict of E7's. `SIGNATURES=1000000` makes the comparison longer. */

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { fromHex, toHex } from "../src/core/codec/scale.js";
import { KeyPair, SCHEMES } from "../src/core/crypto.js";
import { Combs, MAX_BATCH, type Question } from "../src/core/curve/combs.js";
import { checked, signedPart } from "../src/core/curve/members.js";
import { Random } from "./random.js";
import { member } from "./testnet.js";
import { signatures } from "#generators/signatures.js";

const COUNT = Number(process.env.SIGNATURES ?? 4000);
const L = 2n ** 252n + 27742317777372353535851937790883648493n;

const combs = new Combs(8);
const random = new Random(COUNT);
const randomBytes = (length: number) =>
  Buffer.from(Array.from({ length }, () => random.below(256)));
const toNumber = (bytes: Buffer) => BigInt(toHex(Buffer.from(bytes).reverse()));
const toBytes = (value: bigint) => fromHex(`0x${value.toString(16).padStart(64, "0")}`).reverse();

const vectors = ([...signatures()] as Record<string, any>[])
  .filter(({ name }) => name.startsWith("E7"))
  .map(({ name, request, expect }) => ({ name, ...request, isValid: expect.valid }))
  .filter(({ key, signature }) => key.length === 32 && signature.length === 64);

test("of E7's vectors, they accept only valid ones", () => {
  const accepted = vectors.filter(
    (it) => combs.learn(0, it.key) && combs.accepts([{ ...it, place: 0 }])[0],
  );
  assert.deepEqual(
    accepted.filter(({ isValid }) => !isValid),
    [],
  );
  assert.ok(accepted.length > 0);
});

test("they accept nearly all honest signatures, and none that was changed", () => {
  const changes: ((question: Question) => unknown)[] = [
    ({ signature }) => (signature[random.below(64)] ^= 1 << random.below(8)),
    ({ signature }) => (signature[31] ^= 128),
    ({ signature }) => signature.set(toBytes(toNumber(signature.subarray(32)) + L), 32),
    ({ signature }) => signature.fill(0, random.oneOf([0, 32])),
    ({ message }) => (message[random.below(message.length)] ^= 1),
  ];
  let [honest, missed] = [0, 0];
  while (honest < COUNT) {
    const pairs = [0, 1].map(() => new KeyPair(randomBytes(32)));
    pairs.forEach(({ key }, place) => assert.ok(combs.learn(7 * place, fromHex(key))));
    const batch = Array.from({ length: 1 + random.below(MAX_BATCH) }, () => {
      const [index, message] = [random.below(2), randomBytes(1 + random.below(120))];
      const [key, signature] = [fromHex(pairs[index].key), pairs[index].sign(message)];
      const question = { place: 7 * index, key, message, signature };
      const isChanged = random.below(3) === 0;
      if (isChanged) random.oneOf(changes)(question);
      return { ...question, isChanged };
    });
    for (const [index, isAccepted] of combs.accepts(batch).entries()) {
      if (batch[index].isChanged) assert.equal(isAccepted, false);
      else [honest, missed] = [honest + 1, missed + Number(!isAccepted)];
    }
  }
  assert.ok(missed < honest / 200, `${missed} of ${honest} were left to libsodium`);
});

test("a signature whose R is the negative of the true one is refused", () => {
  // The key is the identity, so [S]B must be R, and the negative differs only in its sign bit.
  const [key, base] = [toBytes(1n), fromHex("0x58".padEnd(66, "6"))];
  combs.learn(0, key);
  const verdicts = [1n, L - 1n].map((S) => {
    const signature = Buffer.concat([base, toBytes(S)]);
    return combs.accepts([{ place: 0, key, message: Buffer.of(1), signature }])[0];
  });
  assert.deepEqual(verdicts, [true, false]);
});

/** How many of so many honest signatures of that member libsodium has to check, on a clock that stands. */
function slowChecksOf(context: TestContext, index: number, count: number): number {
  const [pair, message] = [member(index), Buffer.of(1)];
  const honest = Array(count).fill({ key: pair.key, signature: pair.sign(message) });
  context.mock.method(performance, "now", () => 0);
  const { mock } = context.mock.method(SCHEMES, "ed25519");
  assert.equal(signedPart(honest, () => message).length, count);
  return mock.callCount();
}

test("no key is learnt until there is much to check", (context) => {
  const slow = slowChecksOf(context, 0, 5000);
  assert.ok(slow > 3900 && slow < 4100, `libsodium checked ${slow}`);
});

test("every vector keeps its verdict once its key has been learnt", (context) => {
  assert.ok(slowChecksOf(context, 1, 100) < 100);
  const items = vectors.flatMap((it) => Array(33).fill({ ...it, key: toHex(it.key) }));
  for (const [{ name, isValid }, verdict] of checked([...items, ...items], (it) => it.message)) {
    assert.equal(verdict, isValid, name);
  }
});

test("a forgery shows among the signatures of a key that has been learnt", (context) => {
  const [pair, message] = [member(0), Buffer.of(1)];
  const honest = Array(64).fill({ key: pair.key, signature: pair.sign(message) });
  const verdicts = (items: typeof honest) => [...checked(items, () => message)].map((it) => it[1]);
  const { mock } = context.mock.method(SCHEMES, "ed25519");
  const forged = { key: pair.key, signature: member(1).sign(message) };
  assert.equal(verdicts(honest.with(40, forged)).indexOf(false), 40);
  assert.equal(mock.callCount(), 1);
});
