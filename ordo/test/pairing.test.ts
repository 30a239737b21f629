/** A running node behind a signer that the test plays, with its partner (G1 to G6). */

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";
import { createServer } from "node:tls";
import { bodyRoot, draftHeader, sealHeader, ZERO_HASH } from "../src/codec/block.js";
import { decode, encode, fromHex, toHex } from "../src/codec/scale.js";
import { PRECOMMIT, PREVOTE, voteMessage, type Ballot } from "../src/codec/votes.js";
import { hashOf } from "../src/crypto.js";
import { identityOf, newIdentityKey, remoteIdentity } from "../src/network/identity.js";
import { inFrames, Link } from "../src/network/link.js";
import { SignerMessage } from "../src/pairing/messages.js";
import { dialler } from "./stranger.js";
import { member, Testnet, until } from "./testnet.js";

const own = member(0);
const voteFor = (ballot: Ballot) => {
  return { ...ballot, key: own.key, signature: own.sign(voteMessage(ballot)) };
};

/** It holds the first member's key. It answers Sign, and grants wishes while `isGranting`. */
class FakeSigner {
  readonly identity = identityOf(newIdentityKey());
  heard: SignerMessage[] = [];
  run = toHex(randomBytes(16));
  trusted = true;
  isGranting = false;
  caller?: string;
  link!: Link;

  constructor(private readonly net: Testnet) {}

  readonly server = createServer({ ...this.identity.tls, requestCert: true }, (socket) => {
    this.caller = remoteIdentity(socket);
    const take = (bytes: Buffer) => this.take(decode(SignerMessage, bytes));
    this.link = new Link(socket, take, () => 1);
    const keys = [{ key: own.key, trusted: this.trusted }];
    this.send({ type: "keys", genesisHash: this.net.genesis.hash, run: this.run, keys });
  });

  send(message: SignerMessage): void {
    this.link.send(inFrames(encode(SignerMessage, message), 1));
  }

  hears<T extends SignerMessage["type"]>(type: T, accepts = (_: SignerMessage<T>) => true) {
    const all = () => this.heard.filter((it) => it.type === type) as unknown as SignerMessage<T>[];
    return until(`it sends ${type}`, () => all().find(accepts));
  }

  private take(message: SignerMessage): void {
    this.heard.push(message);
    if (message.type === "sign") {
      this.send({ type: "signed", id: message.id, signature: own.sign(message.message) });
    } else if (this.isGranting && message.type === "wishVote") {
      this.send({ type: "voted", vote: voteFor(message.ballot) });
    } else if (this.isGranting && message.type === "wishSeal") {
      this.send({ type: "sealed", header: sealHeader(message.draft.header, own) });
    }
  }
}

async function start(context: TestContext, slotMillis: number, { members = 1, pinned = "" } = {}) {
  const net = new Testnet(members, {
    slotMillis,
    ageMillis: slotMillis,
    hasStake: slotMillis < 1000,
  });
  const signer = new FakeSigner(net);
  await once(signer.server.listen(0, "127.0.0.1"), "listening");
  context.after(() => net.close().then(() => signer.server.close()));
  const address = `127.0.0.1:${(signer.server.address() as AddressInfo).port}`;
  const node = net.add(
    [],
    {},
    {},
    { signer: address, signer_identity: pinned || signer.identity.key },
  );
  return { net, signer, node };
}

test("keys sign through a signer, and a new run silences them", async (context) => {
  const { signer, node } = await start(context, 300);
  const identity = node.command("identity").stdout.trim();
  signer.isGranting = true;
  await node.start().finalizesMore(3);
  assert.deepEqual([signer.caller, signer.heard[0].type], [identity, "progress"]);
  await signer.hears("sign", ({ message }) => message.includes("tessera/here"));
  await signer.hears("wishSeal", ({ draft }) => !!draft.header.draw);

  Object.assign(signer, { run: toHex(randomBytes(16)), trusted: false, heard: [] });
  signer.link.close("to restart");
  const { keys, caughtUp } = await node.reaches("it is silent", ({ keys }) => !keys[0].voting);
  assert.deepEqual([keys[0].trusted, caughtUp], [false, true]);
});

test("a signer with another identity is told nothing", async (context) => {
  const { signer, node } = await start(context, 300, { pinned: ZERO_HASH });
  node.start();
  await until("it says why", () => node.output.includes("is not validator.signer_identity"));
  assert.deepEqual(signer.heard, []);
});

test("a wrong draft is rejected with prints, and a right one gets consent", async (context) => {
  const { net, signer, node } = await start(context, 600_000);
  node.start();
  const { draft } = await signer.hears("wishSeal");
  const [alice, bob] = net.users;
  const body = [0, 0, 1].map((nonce) => fromHex(net.transfer(alice, bob, nonce)));
  const wrong = { header: draftHeader({ ...draft.header, bodyRoot: bodyRoot(body) }), body };
  signer.send({ type: "wishSeal", key: own.key, draft: wrong });
  const { hash, isDraft, prints } = await signer.hears("reject");
  const areZeros = prints.map((print) => print.equals(Buffer.alloc(8)));
  assert.deepEqual([hash, isDraft, areZeros], [wrong.header.hash, true, [false, true, false]]);

  const header = draftHeader({ ...draft.header, echo: [toHex(randomBytes(16))] });
  signer.send({ type: "wishSeal", key: own.key, draft: { header, body: [] } });
  assert.equal((await signer.hears("consent")).id, header.hash);
});

test("a banned block gets no consent, until a new connection forgets the ban", async (context) => {
  const { net, signer, node } = await start(context, 600_000);
  node.start();
  const header = sealHeader((await signer.hears("wishSeal")).draft.header, own);
  signer.send({ type: "sealed", header });
  await node.reaches("it is the head", ({ head }) => head.hash === header.hash);
  signer.send({ type: "reject", hash: header.hash, isDraft: false, prints: [] });
  await node.reaches("it is left", ({ head, alarm }) => alarm && head.number === 0);

  const { setId } = await signer.hears("progress");
  const ballot = { kind: PREVOTE, targetHash: header.hash, targetNumber: 1, round: 1, setId };
  const modest = { ...ballot, targetHash: net.genesis.hash, targetNumber: 0 };
  const early = { ...modest, kind: PRECOMMIT };
  for (const it of [ballot, early, modest])
    signer.send({ type: "wishVote", ballot: it, keys: [own.key] });
  const idOf = (it: Ballot) => hashOf(voteMessage(it));
  await signer.hears("consent", ({ id }) => id === idOf(modest));
  const given = signer.heard.flatMap((it) => (it.type === "consent" ? it.id : []));
  assert.deepEqual(given, [header.hash, idOf(modest)]);

  signer.link.close("to lift the ban");
  await signer.hears("consent", ({ id }) => id === idOf(ballot));
});

test("a held vote that the signer has not told of is shown to it", async (context) => {
  const { net, signer, node } = await start(context, 600_000);
  node.start();
  const { setId } = await signer.hears("progress");
  await signer.hears("wishSeal");
  await node.reaches("it answers", () => true);
  const vote = voteFor({ kind: PREVOTE, targetHash: ZERO_HASH, targetNumber: 9, round: 1, setId });
  const { peer } = await dialler(net.genesis)(node);
  const bits = Buffer.of(1);
  peer.send({ type: "votes", ...vote, have: bits, included: bits, signatures: [vote.signature] });
  assert.deepEqual((await signer.hears("voted")).vote, vote);
});

test("a key with an untrusted log rejoins, and says so again on reconnecting", async (context) => {
  const { net, signer, node } = await start(context, 300, { members: 4 });
  signer.trusted = false;
  node.start();
  net.addTrusted([1, 2, 3]).start();
  const rejoined = await signer.hears("rejoined");
  assert.ok(rejoined.run === signer.run && rejoined.round > 0 && rejoined.slot > 3);
  const before = signer.heard.slice(0, signer.heard.indexOf(rejoined));
  assert.ok(!before.some(({ type }) => type === "wishVote" || type === "wishSeal"));
  signer.heard = [];
  signer.link.close("to reconnect");
  assert.deepEqual(await signer.hears("rejoined"), rejoined);
});
