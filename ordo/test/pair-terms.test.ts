/** A running node behind a signer that offers claims, which the test plays (G13.1). */

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test, type TestContext } from "node:test";
import type { Challenge } from "../src/core/codec/block.js";
import { toHex } from "../src/core/codec/scale.js";
import { PREVOTE } from "../src/core/codec/votes.js";
import type { SignerMessage } from "../src/pairing/messages.js";
import { baseOf, runOf } from "../src/core/signing/claim.js";
import { hasKeys, newRun, own, start, waitFor } from "./fake-signer.js";
import { KEYS_OFFER } from "../src/pairing/pairing.js";
import type { Json } from "./process.js";
import { dialler } from "./stranger.js";
import { member, until } from "./testnet.js";

/** The pair's key is one of four members, and the others finalize without it. */
async function offered(context: TestContext, trusted = true) {
  const { net, signer, node } = await start(context, 300, { members: 4 });
  const { terms } = signer;
  Object.assign(signer, { isGranting: true, trusted });
  node.start();
  const others = net.addTrusted([1, 2, 3]).start();
  /** Gets another process's claim into the chain. */
  async function claimElsewhere(): Promise<Challenge> {
    const { head } = await others.reaches("it answers", () => true);
    const claim = terms.secret.claim(head.number, toHex(randomBytes(6)));
    const { peer } = await dialler(net.genesis)(others);
    await until("it is read", () => {
      peer.send({ type: "claims", values: [{ challenge: claim, hops: 0 }] });
      return signer.heard.some((it) => it.type === "read" && it.values.includes(claim));
    });
    return claim;
  }
  return { net, signer, node, others, terms, claimElsewhere };
}

const isSigning = (it: SignerMessage) =>
  it.type === "wishSeal" || (it.type === "wishVote" && hasKeys(it));

test("an untrusted key wishes and rejoins only once its claim is final", async (context) => {
  const { signer, terms } = await offered(context, false);
  assert.equal((await signer.hears("start")).run, signer.run);
  const admitted = await signer.hears("admitted");
  assert.deepEqual(
    [terms.claims.includes(admitted.claim), runOf(admitted.claim)],
    [true, terms.run],
  );
  await signer.hears("rejoined");
  await signer.hears("wishVote", hasKeys);
  const before = signer.heard.slice(0, signer.heard.indexOf(admitted));
  assert.ok(!before.some((it) => isSigning(it) || it.type === "rejoined"));
});

test("each connection is a start, after which the key needs a new claim", async (context) => {
  const { signer, node, terms } = await offered(context);
  const first = await signer.hears("admitted");
  signer.isDown = true;
  signer.link.close("to be away");
  await node.reaches("it is silent", ({ keys }) => !keys[0].voting);
  await node.finalizesMore();
  Object.assign(signer, { isDown: false, heard: [] });
  const { claim } = await signer.hears("admitted");
  assert.ok(runOf(claim) === terms.run && baseOf(claim) > baseOf(first.claim));
});

test("a key comes and goes within a run, and the other votes throughout (G14)", async (context) => {
  const { signer, node } = await offered(context);
  await signer.hears("start", ({ run }) => run === KEYS_OFFER);
  await signer.hears("admitted");
  await node.votes();
  const { key } = member(9);
  Object.assign(signer, { keys: [own.key, key], heard: [] });
  const firstLines = node.output.length;
  signer.tellKeys();
  await signer.hears("sign", (it) => it.key === key);
  const { keys, finalized } = await node.reaches("it has both", ({ keys }) => keys.length === 2);
  assert.deepEqual(keys.filter((it: Json) => it.voting).length, 1);
  // Though its log is trusted, it waits for its quiet, as a key that may be at work elsewhere.
  const { base } = await signer.hears("draw", (it) => it.key === key);
  assert.ok(base > finalized.number);
  signer.keys = [own.key];
  signer.tellKeys();
  await node.reaches("it has one", ({ keys }) => keys.length === 1 && keys[0].voting);
  await node.finalizesMore();
  assert.ok(!signer.heard.some(({ type }) => type === "start" || type === "admitted"));
  assert.doesNotMatch(node.output.slice(firstLines), /0 of \d keys|begun a run/);

  // It may have come while the node was away.
  Object.assign(signer, { keys: [own.key, key], heard: [] });
  signer.link.close("to be away");
  await node.reaches("it has both again", ({ keys }) => keys.length === 2);
});

test("a key whose signer was long away signs nothing beside the standby that has it now", async (context) => {
  const { net, signer, node, others } = await offered(context);
  await signer.hears("admitted");
  signer.isDown = true;
  signer.link.close("to be away");
  const standby = net.add([0]).start();
  await standby.votes();
  Object.assign(signer, { isDown: false, heard: [] });
  await signer.hears("start");
  await node.finalizesMore(20);
  // It may take the key back, but only by a greater claim, and the standby has then stopped.
  const signing = signer.heard.findIndex(isSigning);
  if (signing >= 0) {
    assert.ok(signer.heard.slice(0, signing).some(({ type }) => type === "admitted"));
    await standby.reaches("it has given way", ({ keys }) => !keys[0].voting);
  }
  await others.finalizesMore();
  assert.doesNotMatch(others.output, /has signed twice/);
});

test("the signer is told of a claim that was finalized while it was away", async (context) => {
  const { net, signer, node, others } = await offered(context);
  await signer.hears("admitted");
  signer.isDown = true;
  signer.link.close("to be away");
  const standby = net.add([0]).start();
  const { finalized } = await standby.votes();
  await node.reaches("it has the claim", (it) => it.finalized.number > finalized.number);
  const [{ term }] = (await standby.call("tessera_signingHistory")).logs;
  for (const it of [standby, others]) await it.stop();
  Object.assign(signer, { isDown: false, heard: [] });
  assert.equal((await signer.hears("overtaken")).claim, term);
  assert.ok(!signer.heard.some(isSigning));
});

test("and of one whose Read it never answered", async (context) => {
  const { signer, node, terms, claimElsewhere } = await offered(context);
  await signer.hears("admitted");
  terms.held = [];
  const claim = await claimElsewhere();
  await node.finalizesMore(6);
  signer.link.close("to reconnect");
  terms.held = undefined;
  assert.equal((await signer.hears("overtaken")).claim, claim);
});

test("it wishes nothing while a block is unread, and gives way to the claim in it", async (context) => {
  const { signer, node, others, terms, claimElsewhere } = await offered(context);
  await signer.hears("admitted");
  terms.held = [];
  const claim = await claimElsewhere();
  await node.finalizesMore(3);
  signer.heard = [];
  await node.finalizesMore(3);
  assert.ok(!signer.heard.some(isSigning));
  terms.release();
  assert.equal((await signer.hears("overtaken")).claim, claim);
  await node.reaches("it is silent", ({ keys }) => !keys[0].voting);

  await others.stop();
  const { finalized, set: setId } = await node.reaches("it is alone", ({ peers }) => peers === 0);
  const target = { targetHash: finalized.hash, targetNumber: finalized.number };
  await signer.answers(
    signer.wishVote({ kind: PREVOTE, setId, round: 1, ...target }),
    waitFor("better"),
  );
  assert.ok(!signer.heard.some(isSigning));

  signer.link.close("to reconnect");
  signer.heard = [];
  assert.equal((await signer.hears("overtaken")).claim, claim);
});

test("a key that was never voting withdraws in a stall, and beats with what the signer gives", async (context) => {
  const { signer, others, terms } = await offered(context, false);
  const answer = signer.answer;
  // Its claim comes only once nobody is left to finalize it.
  signer.answer = (message) => (message.type === "draw" ? undefined : answer(message));
  const draw = await signer.hears("draw");
  await others.stop();
  signer.answer = answer;
  answer(draw);
  assert.equal((await signer.hears("draw", ({ withdraw }) => withdraw)).base, draw.base);
  const withdrawal = terms.secret.withdrawal(terms.claims[0]);
  await signer.hears("sign", ({ message }) => toHex(message).includes(withdrawal.slice(2)));
});

for (const trigger of ["the node has restarted", "the signer has run without its key"]) {
  test(`the signer is told of a final claim after ${trigger}`, async (context) => {
    const { signer, node, others, claimElsewhere } = await offered(context);
    await signer.hears("admitted");
    Object.assign(signer, { keys: [], run: newRun() }).link.close("to lose its key");
    await node.reaches("it has no key", ({ keys }) => keys.length === 0);
    const claim = await claimElsewhere();
    await node.finalizesMore(6);
    await others.stop();
    if (trigger === "the node has restarted") await node.stop().then(() => node.start());
    Object.assign(signer, { keys: [own.key], run: newRun(), heard: [] }).link.close("to find it");
    assert.equal((await signer.hears("overtaken")).claim, claim);
    assert.ok(!signer.heard.some(isSigning));
  });
}
