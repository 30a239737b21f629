/** Batches, and taking a signature as valid for a while, change no verdict. */

import assert from "node:assert/strict";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { Chain } from "../src/chain/chain.js";
import { contextAfter, Execution } from "../src/core/execution/execution.js";
import { ChainStore } from "../src/chain/store.js";
import { FULL_BATCH, quickest, type Question } from "../src/core/batches.js";
import { Check, signedPart, withHelp } from "../src/core/checks.js";
import { sealHeader, ZERO_HASH } from "../src/core/codec/block.js";
import { fromHex } from "../src/core/codec/scale.js";
import { SCHEMES } from "../src/core/crypto.js";
import { Overlay } from "../src/core/sandbox/overlay.js";
import { readConfig } from "../src/node/config.js";
import { finish } from "../src/steps.js";
import { validateTogether } from "../src/threads/together.js";
import { member, Testnet } from "./testnet.js";
import { signatures } from "#generators/signatures.js";

const message = Buffer.from("hello");
const good = (): Question => [fromHex(member(0).key), message, member(0).sign(message)];
const bad = (): Question => [fromHex(member(1).key), message, member(0).sign(message)];

test("of a batch, libsodium checks only the forgery", (context) => {
  const { mock } = context.mock.method(SCHEMES, "ed25519");
  const checks = Array.from({ length: 50 }, (_, index) => new Check(index === 40 ? bad() : good()));
  assert.deepEqual(
    checks.map(({ isValid }) => isValid),
    checks.map((_, index) => index !== 40),
  );
  assert.equal(mock.callCount(), 1);
});

test("E7's vectors have their verdicts, also when more are open than a batch holds", () => {
  const cases = ([...signatures()] as Record<string, any>[]).filter(({ name, request }) => {
    return name.startsWith("E7") && request.key.length === 32 && request.signature.length === 64;
  });
  assert.ok(cases.length > FULL_BATCH);
  const checks = cases.map(({ request: it }) => new Check([it.key, it.message, it.signature]));
  assert.deepEqual(
    checks.map(({ isValid }) => isValid),
    cases.map(({ expect }) => expect.valid),
  );
});

test("with help, full batches go to another thread, and each check keeps its own verdict", (context) => {
  const { mock } = context.mock.method(quickest, "ahead");
  const [honest, forged] = [good(), bad()];
  // More than may wait for that thread.
  const areValid = Array.from({ length: 40 * FULL_BATCH }, (_, index) => index % 300 !== 7);
  const checks = withHelp(() => areValid.map((isValid) => new Check(isValid ? honest : forged)));
  assert.equal(mock.callCount(), 40);
  const lastFirst = checks.toReversed().map(({ isAccepted }) => isAccepted);
  assert.deepEqual(lastFirst, areValid.toReversed());
});

test("a bad signature that nobody asks about costs nothing", (context) => {
  const mocks = [context.mock.method(SCHEMES, "ed25519"), context.mock.method(quickest, "now")];
  for (let count = 0; count < 2 * FULL_BATCH; count++) new Check(bad());
  assert.equal(mocks[0].mock.callCount() + mocks[1].mock.callCount(), 0);
});

test("members' signatures count up to the first forgery", () => {
  const [[, , signature], forger] = [good(), member(1).key];
  const honest = Array(70).fill({ key: member(0).key, signature });
  const signedOf = (items: typeof honest) => signedPart(items, () => message).length;
  assert.equal(signedOf(honest), 70);
  for (const at of [0, 40, 69])
    assert.equal(signedOf(honest.with(at, { key: forger, signature })), at);
});

async function withForgery(context: TestContext) {
  const net = new Testnet(1);
  const { data, genesis } = readConfig(net.add([]).config);
  const store = await ChainStore.open(join(data, "chain"), genesis, {
    durable: false,
    executedBy: ZERO_HASH,
  });
  context.after(() => store.database.close().then(() => net.close()));
  const [honest, forged] = [0, 1].map((user) =>
    fromHex(net.transfer(net.users[user], net.users[2], 0)),
  );
  forged[70] ^= 1;
  return { chain: new Chain(store), parent: store.genesis, honest, forged, net };
}

test("a forged transaction is refused, though it was validated ahead", async (context) => {
  const { chain, parent, honest, forged } = await withForgery(context);
  for (const transaction of [honest, forged]) chain.foresee(parent, transaction, "client");
  assert.ok("sender" in chain.validate(parent, honest));
  assert.deepEqual(chain.validate(parent, forged), { refused: "signature" });
});

test("a client's batch holds its own signatures, and none that another has left", async (context) => {
  const { chain, parent, forged, net } = await withForgery(context);
  const own = [4, 5, 6].map((nonce) => fromHex(net.transfer(net.users[2], net.users[0], nonce)));
  for (const transaction of own) {
    chain.foresee(parent, transaction, "client");
    chain.foresee(parent, Buffer.from(forged), "flood");
  }
  const { mock } = context.mock.method(quickest, "now");
  assert.ok("sender" in chain.validate(parent, own[0]));
  assert.deepEqual(
    mock.calls.map(({ result }) => [...result!]),
    [[1, 1, 1]],
  );
});

test("a forgery among others is refused alone, and pays for the batch", async (context) => {
  const { chain, parent, forged, net } = await withForgery(context);
  const all = [1, 2, 3].map((nonce) => fromHex(net.transfer(net.users[2], net.users[0], nonce)));
  const { params } = chain.store;
  const asked = {
    program: chain.program(parent),
    state: new Overlay(chain.store.state(parent)),
    context: contextAfter(parent, parent),
    fuel: params.admitFuel,
  };
  // Only a batch takes time.
  let millis = 0;
  const judge = quickest.now.bind(quickest);
  context.mock.method(performance, "now", () => millis);
  context.mock.method(quickest, "now", (questions: Uint8Array) => {
    millis += 8;
    return judge(questions);
  });
  const results = validateTogether(asked, params, all.toSpliced(1, 0, forged));
  assert.deepEqual(
    results.map(({ answer, millis }) => ["refused" in answer && answer.refused, millis]),
    [
      [false, 0],
      ["signature", 8],
      [false, 0],
      [false, 0],
    ],
  );
});

test("a block is rejected whose root is right but for a forged signature", async (context) => {
  const { chain, parent, honest, forged } = await withForgery(context);
  const [program, state] = [chain.program(parent), new Overlay(chain.store.state(parent))];
  const setting = {
    genesis: parent,
    parent,
    slot: 1,
    author: member(0).key,
    program,
    state,
    assumed: [],
  };
  const draft = finish(new Execution(setting).building(0, [honest, forged]));
  assert.ok(draft.verdict === "valid" && draft.body.length === 2);
  const block = { header: sealHeader(draft.header, member(0)), body: draft.body };
  const verdict = await chain.import(block, member(0).key);
  assert.deepEqual(verdict, {
    verdict: "rejected",
    rule: "admit",
    reason: "transaction 1: signature",
  });
  assert.equal(chain.store.isValid(block.header.hash), false);
});
