/**
 * What a peer merely says holds nothing. Most of these nodes have slots of an hour, so that none of
 * their waits ends during a test: whatever a node asks for, it asks for at once.
 */

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test, type TestContext } from "node:test";
import { authors } from "../src/core/execution/schedule.js";
import { bodyRoot, sealHeader, shortId, ZERO_HASH } from "../src/core/codec/block.js";
import type { Body, Header } from "../src/core/codec/block.js";
import { bytes, encode, toHex } from "../src/core/codec/scale.js";
import { PREVOTE, voteMessage } from "../src/core/codec/votes.js";
import { hashOf, type KeyPair } from "../src/core/crypto.js";
import { EVERYONE } from "../src/network/members.js";
import type { Message } from "../src/network/messages.js";
import { Random } from "./random.js";
import { dialler, type Caller } from "./stranger.js";
import { member, Testnet, until } from "./testnet.js";

const HOUR = 3_600_000;
const MEMBERS = [0, 1, 2, 3].map(member);

/** A node with no keys, in slot 8. The test has the keys of its four members. */
async function start(context: TestContext, slotMillis = HOUR, network = {}) {
  const net = new Testnet(MEMBERS.length, { slotMillis, ageMillis: 8 * slotMillis });
  context.after(() => net.close());
  const { genesis } = net;
  const node = net.add([], network).start();
  await node.reaches("it answers", () => true);
  let subnets = 0;
  const dial = async (key?: KeyPair) => {
    const caller = await dialler(genesis, key)(node, {}, `127.${++subnets}.0.1`);
    await caller.isRead();
    return caller;
  };
  const crowd = (count: number) => Promise.all(Array.from({ length: count }, () => dial()));
  function seal(slot: number, body: Body): Header {
    const [author] = authors(genesis, genesis.announcement!, genesis, slot);
    const place = { parentHash: genesis.hash, number: 1, slot, announcement: null };
    const pair = MEMBERS.find(({ key }) => key === author)!;
    return sealHeader({ ...genesis, ...place, bodyRoot: bodyRoot(body) }, pair);
  }
  /** What the node serves of a block. */
  async function held({ peer }: Caller, from: string) {
    return (await peer.request({ type: "getBlocks", from, count: 1, bodies: true }))!.blocks.at(0);
  }
  return { dial, crowd, seal, held };
}

/** Member 0's prevote in a round, after a Status that claims a round. */
function prevoteIn(round: number, { peer, status }: Caller, claimed = round): void {
  const target = { targetHash: status.finalized, targetNumber: 0 };
  const ballot = { setId: status.setId, round, kind: PREVOTE, ...target };
  const signatures = [MEMBERS[0].sign(voteMessage(ballot))];
  peer.send({ ...status, round: claimed });
  peer.send({ type: "votes", ...ballot, have: Buffer.of(1), included: Buffer.of(1), signatures });
}

/** Answers as an honest peer would that has this one block. */
function serve({ peer, heard }: Caller, header: Header, body: Body): void {
  for (const message of heard.splice(0)) {
    if (message.type === "wantEntries") peer.send({ type: "announce", header, entries: body });
    if (message.type !== "getBlocks") continue;
    const blocks = [{ header, body: message.bodies ? body : null, justification: null }];
    peer.send({
      type: "blocks",
      id: message.id,
      blocks: message.from === header.hash ? blocks : [],
    });
  }
}

test("whatever strangers say of a block, a member that has it is asked at once", async (context) => {
  const { dial, crowd, seal } = await start(context);
  const [liars, honest] = [await crowd(6), await dial(MEMBERS[1])];
  for (let seed = 1; seed <= 8; seed++) {
    const random = new Random(seed);
    const body = [encode(bytes(), random.bytes(20))];
    const header = seal(seed, body);
    const claims: Message[] = [
      { type: "announce", header, entries: null },
      { ...honest.status, head: header.hash, headNumber: 1 },
    ];
    const lies: Message[] = [
      ...claims,
      { type: "announce", header, entries: [toHex(random.bytes(10))] },
      { type: "announce", header, entries: [encode(bytes(), random.bytes(20))] },
      { ...honest.status, head: header.hash, headNumber: 2 + random.below(200) },
      { ...honest.status, head: toHex(random.bytes(32)), headNumber: 1000 },
    ];
    for (const liar of liars) {
      liar.peer.send(lies[liar === liars[0] ? 2 * (seed % 2) : random.below(lies.length)]);
      liar.peer.send(random.oneOf(lies));
      await liar.isRead();
    }
    honest.peer.send(random.oneOf(claims));
    await until(`it has the block of seed ${seed}`, async () => {
      serve(honest, header, body);
      const request = { from: header.hash, count: 1, bodies: true };
      return (await honest.peer.request({ type: "getBlocks", ...request }))!.blocks[0]?.body;
    });
  }
});

test("a body that is not the header's is not taken", async (context) => {
  const { dial, seal, held } = await start(context);
  const liar = await dial();
  const header = seal(1, [encode(bytes(), Buffer.of(1))]);
  liar.peer.send({ type: "announce", header, entries: [encode(bytes(), Buffer.of(2))] });
  assert.equal((await held(liar, header.hash))!.body, null);
});

test("an answer is not taken if it is of another block, no chain, or of another type", async (context) => {
  const { dial, seal, held } = await start(context);
  const [asked, other] = [seal(1, []), seal(2, [])];
  const given = (header: Header) => ({ header, body: null, justification: null });
  const top = sealHeader({ ...asked, number: 2, parentHash: asked.hash }, MEMBERS[0]);
  const answers = [
    { type: "blocks" as const, blocks: [given(other)] },
    { type: "blocks" as const, blocks: [given(top), given(other)] },
    { type: "missing" as const, transactions: [] },
  ];
  const witness = await dial();
  for (const answer of answers) {
    const liar = await dial();
    // The parent of a waiting header is asked for at once.
    const child = sealHeader({ ...top, number: 3, parentHash: top.hash }, MEMBERS[0]);
    liar.peer.send({ type: "announce", header: child, entries: null });
    liar.peer.send({ ...answer, id: (await liar.hears("getBlocks")).id });
    await liar.isRead();
    assert.equal(await held(witness, other.hash), undefined);
    liar.peer.close("done");
  }
});

test("a forged justification does not end the search for one", async (context) => {
  const { dial, seal } = await start(context);
  const [liar, honest] = [await dial(), await dial(MEMBERS[1])];
  const ahead = { ...honest.status, setId: honest.status.setId + 1 };
  const target = { round: 1, targetHash: ZERO_HASH, targetNumber: 5 };
  const justification = { ...target, precommits: [], ancestry: [] };
  liar.peer.send(ahead);
  const { id } = await liar.hears("getJustifications");
  liar.peer.send({
    type: "justifications",
    id,
    justified: [{ header: seal(1, []), justification }],
  });
  await liar.isRead();
  honest.peer.send(ahead);
  await honest.hears("getJustifications");
});

test("addresses that were not asked for are not learnt", async (context) => {
  // With discovery, it would soon ask.
  const { dial } = await start(context, HOUR, { discovery: false });
  const liar = await dial();
  liar.peer.send({
    type: "peers",
    peers: [{ address: Buffer.from("127.0.0.1:9"), validator: null }],
  });
  await liar.isRead();
  liar.peer.send({ type: "getPeers" });
  assert.deepEqual((await liar.hears("peers")).peers, []);
});

test("strangers that claim to be far ahead keep nobody else from being asked", async (context) => {
  const { dial, crowd } = await start(context);
  const [liars, honest] = [await crowd(3), await dial(MEMBERS[1])];
  const ahead = {
    ...honest.status,
    head: ZERO_HASH,
    headNumber: 999,
    setId: honest.status.setId + 1,
  };
  for (const { peer } of liars) peer.send(ahead);
  await until("one is asked", () => liars.some(({ all }) => all("getBlocks").length > 0));
  honest.peer.send(ahead);
  await honest.hears("getBlocks");
  await honest.hears("getJustifications");
});

test("a head that one peer makes up is asked of no other", async (context) => {
  const { crowd } = await start(context, 600);
  const [liar, other] = await crowd(2);
  liar.peer.send({ ...liar.status, head: ZERO_HASH, headNumber: 3 });
  await liar.hears("getBlocks", 2);
  assert.deepEqual(other.all("getBlocks"), []);
});

test("made-up offers hide nobody else's, and a stranger's real one holds up no member's", async (context) => {
  const { dial, crowd } = await start(context);
  const [liars, innocent, honest] = [await crowd(9), await dial(), await dial(MEMBERS[1])];
  const madeUp = () => Array.from({ length: 4096 }, () => toHex(randomBytes(8)));
  const ids = [shortId(hashOf(Buffer.of(0)))];
  liars[0].peer.send({ type: "haveTransactions", ids });
  for (const { peer, isRead } of liars) {
    for (let offer = 0; offer < 4; offer++) peer.send({ type: "haveTransactions", ids: madeUp() });
    await isRead();
  }
  innocent.peer.send({ type: "haveTransactions", ids: madeUp() });
  assert.equal((await innocent.hears("wantTransactions")).ids.length, 4096);
  honest.peer.send({ type: "haveTransactions", ids });
  assert.deepEqual((await honest.hears("wantTransactions")).ids, ids);
});

test("an origin opens only a few far rounds in a slot, and uses up no other's", async (context) => {
  const { dial } = await start(context);
  const [liar, honest] = [await dial(MEMBERS[0]), await dial()];
  const rounds = Array.from({ length: 100 }, (_, index) => 1000 + 3 * index);
  for (const round of rounds) prevoteIn(round, liar);
  await liar.isRead();
  prevoteIn(50, honest);
  const { setId } = honest.status;
  for (const round of [...rounds, 50]) {
    honest.peer.send({ type: "wantVotes", setId, round, kind: PREVOTE, members: EVERYONE });
  }
  await until("it has the honest peer's", () => honest.all("votes").at(-1)?.round === 50);
  assert.ok(honest.all("votes").length <= 17, `it holds ${honest.all("votes").length} rounds`);
});

test("a vote for a round that is near no peer's is not held", async (context) => {
  const { dial } = await start(context);
  const liar = await dial();
  prevoteIn(50, liar, 52);
  prevoteIn(60, liar, 61);
  const { setId } = liar.status;
  for (const round of [50, 60]) {
    liar.peer.send({ type: "wantVotes", setId, round, kind: PREVOTE, members: EVERYONE });
  }
  assert.equal((await liar.hears("votes")).round, 60);
});

test("votes for far rounds make no stranger a source in place of a member", async (context) => {
  const { dial, crowd } = await start(context, 1000);
  const liars = await crowd(11);
  const honest = await dial(MEMBERS[1]);
  const slots = () => honest.all("status").length;
  const isSource = () => honest.all("wants").at(-1)!.members.equals(EVERYONE);
  const lying = setInterval(() => {
    for (const [index, liar] of liars.entries()) prevoteIn(1000 * slots() + 3 * index, liar);
    honest.peer.send(honest.status);
  }, 250);
  context.after(() => clearInterval(lying));
  await until("the member is a source", isSource);
  const [wants, end] = [honest.all("wants").length, slots() + 4];
  await until("four slots have passed", () => slots() >= end);
  assert.deepEqual([isSource(), honest.all("wants").length], [true, wants]);
});

test("strangers that fill every place keep out neither a member nor, for long, anyone", async (context) => {
  const net = new Testnet(2, { slotMillis: 1000, ageMillis: -HOUR });
  context.after(() => net.close());
  const node = net.add([], { max_peers: 3 }).start();
  await node.reaches("it answers", () => true);
  const dial = (from: string, key?: KeyPair) => dialler(net.genesis, key)(node, {}, from);
  const strangers: Caller[] = [];
  for (const subnet of [1, 2, 3]) {
    strangers.push(await dial(`127.${subnet}.0.1`));
    assert.ok(await strangers.at(-1)!.isKept());
  }
  assert.ok(await (await dial("127.4.0.1", member(0))).isKept());
  await until("a newcomer is kept", async () => {
    for (const { peer, status } of strangers) peer.send(status);
    return (await dial("127.5.0.1")).isKept();
  });
  await until("the newest has gone", () => strangers[2].peer.closedBy);
});

test("a subnet that has as many places does not get the newest caller's", async (context) => {
  const net = new Testnet(2, { ageMillis: -HOUR });
  context.after(() => net.close());
  const node = net.add([], { max_peers: 2 }).start();
  await node.reaches("it answers", () => true);
  const dial = (from: string) => dialler(net.genesis)(node, {}, from);
  const isKept = async (from: string) => (await dial(from)).isKept();
  assert.ok(await isKept("127.1.0.1"));
  // A Status comes each slot, so the newest has then been there for five.
  await (await dial("127.2.0.1")).hears("status", 8);
  assert.equal(await isKept("127.1.0.2"), false);
  await until("another subnet gets it", () => isKept("127.3.0.1"));
});
