/** A running node behind a signer that offers claims, which the test plays (G13.1). */

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test, type TestContext } from "node:test";
import { ZERO_CHALLENGE, type Challenge } from "../src/codec/block.js";
import { toHex } from "../src/codec/scale.js";
import { PREVOTE } from "../src/codec/votes.js";
import { withFeatures } from "../src/network/features.js";
import type { SignerMessage } from "../src/pairing/messages.js";
import { baseOf, ClaimSecret, runOf } from "../src/signing/claim.js";
import { hasKeys, own, start, waitFor, type FakeSigner } from "./fake-signer.js";
import { dialler } from "./stranger.js";
import { until } from "./testnet.js";

const offeringRun = () => toHex(Buffer.concat([Buffer.from("signer\x01"), randomBytes(9)]));

/** The signer's side of G13, for a node with no partner. */
class FakeTerms {
  run = "";
  covered = ZERO_CHALLENGE;
  claims: Challenge[] = [];
  /** The Reads that it has yet to answer, while it holds them back. */
  held?: SignerMessage<"read">[];

  constructor(
    private readonly signer: FakeSigner,
    readonly secret: ClaimSecret,
  ) {
    signer.run = offeringRun();
    signer.answer = (message) => this.answer(message);
  }

  tell(): void {
    const { run, covered, claims } = this;
    const terms = [{ key: own.key, term: ZERO_CHALLENGE, claims, covered }];
    this.signer.send({ type: "terms", run, terms });
  }

  release(): void {
    const { held = [] } = this;
    this.held = undefined;
    for (const read of held) this.answer(read);
  }

  private answer(message: SignerMessage): void {
    const { secret, signer } = this;
    if (message.type === "progress") {
      // Or a node that waits for a Read would hear nothing, and close the connection.
      signer.tell({});
    } else if (message.type === "start") {
      this.run = toHex(randomBytes(6));
      this.tell();
    } else if (message.type === "draw") {
      const { key, base, withdraw } = message;
      const claim = secret.claim(base, this.run);
      this.claims.push(claim);
      signer.send({
        type: "drawn",
        key,
        withdraw,
        value: withdraw ? secret.withdrawal(claim) : claim,
      });
    } else if (message.type === "read" && this.held) {
      this.held.push(message);
    } else if (message.type === "read") {
      const counted = message.values
        .filter((value) => secret.isClaim(value))
        .map((claim) => ({ key: own.key, claim }));
      signer.send({ type: "counted", id: message.id, counted });
    }
  }
}

/** The pair's key is one of four members, and the others finalize without it. */
async function offered(context: TestContext, trusted = true) {
  const { net, signer, node } = await start(context, 300, { members: 4 });
  const terms = new FakeTerms(signer, new ClaimSecret(own, net.genesis.hash));
  Object.assign(signer, { isGranting: true, trusted });
  node.start();
  const others = net.addTrusted([1, 2, 3]).start();
  /** Gets another process's claim into the chain. */
  async function claimElsewhere(): Promise<Challenge> {
    const { head } = await others.reaches("it answers", () => true);
    const claim = terms.secret.claim(head.number, toHex(randomBytes(6)));
    const hello = { client: withFeatures("test", ["claims"]) };
    const { peer } = await dialler(net.genesis)(others, hello);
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

test("a signer that offers no claims is sent none of their messages", async (context) => {
  const { signer, node } = await start(context, 300);
  signer.isGranting = true;
  await node.start().finalizesMore(3);
  const sent = new Set<string>(signer.heard.map(({ type }) => type));
  assert.ok(!["start", "draw", "read", "admitted", "overtaken"].some((type) => sent.has(type)));
});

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

test("a node goes back to the older rules if its signer no longer offers claims", async (context) => {
  const { signer } = await offered(context);
  await signer.hears("admitted");
  signer.run = toHex(randomBytes(16));
  signer.link.close("to restart");
  signer.heard = [];
  await signer.hears("wishVote", hasKeys);
  assert.ok(!signer.heard.some(({ type }) => type === "start" || type === "draw"));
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
