/** Other threads, and taking a signature as valid for a while, change no verdict. */

import assert from "node:assert/strict";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { Chain } from "../src/chain/chain.js";
import { Execution } from "../src/core/execution/execution.js";
import { ChainStore } from "../src/chain/store.js";
import { CheckRing, PLACES } from "../src/core/check-ring.js";
import { Check, startThreads } from "../src/core/checks.js";
import { sealHeader, ZERO_HASH } from "../src/core/codec/block.js";
import { fromHex } from "../src/core/codec/scale.js";
import { SCHEMES } from "../src/core/crypto.js";
import { Overlay } from "../src/core/sandbox/overlay.js";
import { readConfig } from "../src/node/config.js";
import { finish } from "../src/steps.js";
import { member, Testnet, until } from "./testnet.js";
import { signatures } from "#generators/signatures.js";

startThreads(2);

const message = Buffer.from("hello");
const good = [fromHex(member(0).key), message, member(0).sign(message)] as const;

test("another thread's verdict is taken", async (context) => {
  context.mock.method(SCHEMES, "ed25519", () => false);
  let checks: Check[] = [];
  await until("one was not judged here", () => {
    if (checks.some(({ isValid }) => isValid)) return true;
    checks = Array.from({ length: 8 }, () => new Check(...good));
  });
});

test("E7's vectors have their verdicts, also when more are open than there are places", () => {
  const cases = ([...signatures()] as Record<string, any>[]).filter(({ name, request }) => {
    return name.startsWith("E7") && request.key.length === 32 && request.signature.length === 64;
  });
  const many = Array.from({ length: PLACES + 1000 }, (_, index) => cases[index % cases.length]);
  const checks = many.map(({ request: it }) => new Check(it.key, it.message, it.signature));
  assert.deepEqual(
    checks.map(({ isValid }) => isValid),
    many.map(({ expect }) => expect.valid),
  );
});

test("a bad signature that nobody asks about costs the node's thread nothing", (context) => {
  const { mock } = context.mock.method(SCHEMES, "ed25519");
  for (let count = 0; count < 2 * PLACES; count++) new Check(good[0], Buffer.of(1), good[2]);
  assert.equal(mock.callCount(), 0);
});

test("a verdict that comes after its place was used again is not taken", () => {
  const ring = new CheckRing();
  ring.post(...good);
  ring.serve(0, () => {
    for (let count = 0; count < PLACES; count++) ring.post(...good);
    return ring.take(0) !== 0;
  });
  assert.deepEqual([ring.isTaken(0), ring.isAccepted(0)], [true, false]);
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
  return { chain: new Chain(store), parent: store.genesis, honest, forged };
}

test("a forged transaction is refused, though it was validated ahead", async (context) => {
  const { chain, parent, honest, forged } = await withForgery(context);
  for (const transaction of [honest, forged]) chain.foresee(parent, transaction);
  assert.ok("sender" in chain.validate(parent, honest));
  assert.deepEqual(chain.validate(parent, forged), { refused: "signature" });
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
