/** A running node sends what its peers want, and asks for what it lacks (N6 to N9, N13). */

import assert from "node:assert/strict";
import { EventEmitter } from "node:events";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { Chain, type Validation } from "../src/chain/chain.js";
import { ChainStore } from "../src/chain/store.js";
import {
  bodyRoot,
  sealHeader,
  shortId,
  ZERO_CHALLENGE,
  ZERO_HASH,
} from "../src/core/codec/block.js";
import { encode, EMPTY, fromHex } from "../src/core/codec/scale.js";
import { heartbeatMessage, PREVOTE, voteMessage } from "../src/core/codec/votes.js";
import { Slots } from "../src/core/consensus/slots.js";
import { hashOf } from "../src/core/crypto.js";
import { entryOf } from "../src/network/entries.js";
import { Message } from "../src/network/messages.js";
import { Offers } from "../src/network/offers.js";
import type { Peer } from "../src/network/peer.js";
import type { Peers } from "../src/network/peers.js";
import { TransactionGossip } from "../src/network/transactions.js";
import { Executor } from "../src/node/executor.js";
import type { Node } from "../src/node/node.js";
import { FULL_PRESET, transfer } from "./program.js";
import { dialler, type Caller } from "./stranger.js";
import { member, Testnet, until } from "./testnet.js";
import { newPool } from "./toy-pool.js";

const NOTHING = { entries: false, offers: false, leastPriority: null, members: EMPTY };

/** A node with no keys, and two peers that want nothing yet. The test has all the members' keys. */
async function start(context: TestContext, members: number, slotMillis: number) {
  const net = new Testnet(members, { slotMillis, ageMillis: slotMillis, users: 4 });
  context.after(() => net.close());
  const node = net.add([]).start();
  await node.reaches("it answers", () => true);
  async function dial() {
    const caller = await dialler(net.genesis)(node);
    async function want(wants: Partial<Message<"wants">>) {
      caller.peer.send({ type: "wants", ...NOTHING, ...wants });
      await caller.isRead();
    }
    await want({});
    return { ...caller, want };
  }
  const [a, b] = [await dial(), await dial()];
  const ballot = { setId: a.status.setId, round: 1, kind: PREVOTE };
  const target = { ...ballot, targetHash: net.genesis.hash, targetNumber: 0 };
  function votes(have: number, ...included: number[]): Message<"votes"> {
    const signatures = included.map((index) => member(index).sign(voteMessage(target)));
    const bits = Buffer.of(included.reduce((sum, index) => sum | (1 << index), 0));
    return { type: "votes", ...target, have: Buffer.of(have), included: bits, signatures };
  }
  const payment = (user: number, tip: number) =>
    fromHex(transfer(net.genesis, net.users[user], ZERO_HASH, 0, tip));
  return { net, a, b, ballot, votes, payment };
}

/** What the program gives them at genesis. */
async function prioritiesIn({ nodes: [{ folder }], genesis }: Testnet, transactions: Buffer[]) {
  const options = { durable: false, executedBy: ZERO_HASH };
  const store = await ChainStore.open(
    join(folder, "copy"),
    join(folder, "../genesis.bin"),
    options,
  );
  const results = transactions.map((it) => new Chain(store).validate(genesis, it) as Validation);
  await store.database.close();
  return results.map(({ priority }) => priority);
}

test("a peer is shown votes, and sent those that it wants or asks for", async (context) => {
  const { a, b, ballot, votes } = await start(context, 7, 3000);
  a.peer.send(votes(0b111, 0, 1, 2));
  const hears = async (index: number) => encode(Message, await b.hears("votes", index));
  assert.deepEqual(await hears(0), encode(Message, votes(0b111)));
  await b.want({ members: Buffer.of(0b010) });
  assert.deepEqual(await hears(1), encode(Message, votes(0b111, 1)));
  b.peer.send({ type: "wantVotes", ...ballot, members: Buffer.of(0b1110) });
  assert.deepEqual(await hears(2), encode(Message, votes(0b111, 1, 2)));
});

test("a vote that was shown is asked of each peer that showed it, in turn", async (context) => {
  const { a, b, votes } = await start(context, 7, 3000);
  a.peer.send(votes(0b11, 0));
  assert.deepEqual((await a.hears("wantVotes")).members, Buffer.of(0b10));
  b.peer.send(votes(0b11));
  assert.deepEqual((await b.hears("wantVotes")).members, Buffer.of(0b10));
});

test("a few heartbeats go to all, and with t of them the rest are still asked for", async (context) => {
  const { net, a, b, ballot } = await start(context, 4, 1000);
  const beating = setInterval(() => {
    const slot = Math.floor((Date.now() - net.genesis.params!.genesisMillis) / 1000);
    const beat = { ...ballot, slot, head: ZERO_HASH, challenge: ZERO_CHALLENGE, standing: 0 };
    const heartbeats = [0, 1, 2].map(member).map((pair) => {
      return {
        ...beat,
        key: pair.key,
        signature: pair.sign(heartbeatMessage(net.genesis.hash, beat)),
      };
    });
    a.peer.send({ type: "heartbeats", heartbeats });
  }, 500);
  context.after(() => clearInterval(beating));
  assert.equal((await b.hears("heartbeats")).heartbeats.length, 3);
  // Four peers are asked for every member, so it takes a fifth to see this.
  const others = await Promise.all([1, 2, 3].map(() => dialler(net.genesis)(net.nodes[0])));
  const isAsked = ({ all }: Caller) => all("wants").some(({ members }) => members[0] === 0b1000);
  await until("one is asked for the last member", () => [a, b, ...others].some(isAsked));
});

test("a third vote of an equivocator is not asked for", async (context) => {
  const { a, ballot, votes } = await start(context, 7, 3000);
  for (const targetNumber of [1, 2]) {
    const target = { ...ballot, targetHash: ZERO_HASH, targetNumber };
    a.peer.send({ ...votes(1, 0), ...target, signatures: [member(0).sign(voteMessage(target))] });
  }
  a.peer.send(votes(0b11));
  assert.deepEqual((await a.hears("wantVotes")).members, Buffer.of(0b10));
});

test("offers wait until their priority is wanted, and the highest go first", async (context) => {
  const { net, a, b, payment } = await start(context, 1, 60_000);
  const transactions = [1, 5, 9, 2].map((tip, user) => payment(user, tip * 4e8));
  const priorities = await prioritiesIn(net, transactions);
  const ids = transactions.map((it) => shortId(hashOf(it)));
  await b.want({ offers: true, leastPriority: priorities[2] });
  a.peer.send({ type: "transactions", transactions });
  assert.deepEqual((await b.hears("haveTransactions")).ids, [ids[2]]);
  await b.want({ offers: true, leastPriority: priorities[3] });
  assert.deepEqual((await b.hears("haveTransactions", 1)).ids, [ids[1], ids[3]]);
});

test("what ranks high enough for a block's last places is offered too (N13)", () => {
  const { pool } = newPool();
  const node = { pool, store: { params: FULL_PRESET }, consensus: { slots: { millis: 1 } } };
  const peer = { wants: { offers: true } } as Peer;
  const peers = Object.assign(new EventEmitter(), { connected: [peer] });
  let sent: string[] = [];
  const sendIds = (_: Peer, __: string, ids: string[]) => (sent = ids);
  const gossip = { arrive() {}, holdersOf: () => [], sendTransactions() {}, sendIds };
  const offers = new Offers(node as Node, peers as never, gossip as never);
  offers.joined(peer);
  const priority = (high: number, low: number) => BigInt(high * 2 ** 32 + low);
  const texts = [
    `a 0 ${priority(10, 0)}`,
    `b 0 ${priority(1, 9)}`,
    `c 0 ${priority(9, 1)}`,
    `c 1 ${priority(1, 9)}`,
  ];
  for (const text of texts) pool.submit(Buffer.from(text), false);
  function offeredAt(leastPriority: bigint): number[] {
    peer.wants.leastPriority = leastPriority;
    offers.flush(peer);
    return sent.map((id) => texts.findIndex((it) => shortId(hashOf(Buffer.from(it))) === id));
  }
  assert.deepEqual(offeredAt(2n ** 62n), []);
  assert.deepEqual(offeredAt(priority(9, 2)), [0, 1]);
  assert.deepEqual(offeredAt(priority(11, 1)), [2, 3]);
});

test("a payment is offered soon, however long another sender's run of high tips is", async (context) => {
  const { net, a, b, payment } = await start(context, 1, 60_000);
  const tipped = Array.from({ length: 200 }, (_, nonce) => {
    return fromHex(transfer(net.genesis, net.users[0], ZERO_HASH, nonce, 1e9));
  });
  const transactions = [...tipped, payment(1, 0)];
  const ids = transactions.map((it) => shortId(hashOf(it)));
  await a.want({ offers: true, leastPriority: 0n });
  for (const it of transactions) b.peer.send({ type: "transactions", transactions: [it] });
  await until("all are pooled", () => a.all("haveTransactions").flatMap((it) => it.ids)[200]);
  const { hears } = await dialler(net.genesis)(net.nodes[0]);
  assert.deepEqual((await hears("haveTransactions")).ids, [ids[0], ids[200], ...ids.slice(1, 200)]);
});

test("a transaction is fetched though a block that has not won holds it", async (context) => {
  const { net, a, b, payment } = await start(context, 1, 60_000);
  const body = [payment(0, 0)];
  const place = { parentHash: net.genesis.hash, number: 1, slot: 1, announcement: null };
  const header = sealHeader({ ...net.genesis, ...place, bodyRoot: bodyRoot(body) }, member(0));
  a.peer.send({ type: "announce", header, entries: body });
  await b.hears("announce");
  const ids = [shortId(hashOf(body[0]))];
  b.peer.send({ type: "haveTransactions", ids });
  assert.deepEqual((await b.hears("wantTransactions")).ids, ids);
});

test("what a block that lost held is new again, to fetch and to offer (N9)", () => {
  const transaction = Buffer.from("a payment");
  const id = shortId(hashOf(transaction));
  const node = Object.assign(new EventEmitter(), {
    consensus: { slot: 1, slots: new Slots(FULL_PRESET), clock: { timerUnit: 0 } },
    relays: true,
    store: { body: () => [transaction] },
    pool: { arrivals: { hasten() {} }, find() {}, on() {} },
  });
  const gossip = new TransactionGossip(node as unknown as Node, new EventEmitter() as Peers);
  const sent: Message[] = [];
  const peer = {
    allowance: { newIds: 9 },
    credit: 0,
    send: sent.push.bind(sent),
  } as unknown as Peer;
  const offer = () => gossip.takeOffer(peer, { type: "haveTransactions", ids: [id] });
  node.emit("head", { retracted: [], enacted: [{ slot: 1 }] });
  offer();
  assert.deepEqual([sent.length, gossip.holdersOf(id).includes(peer)], [0, true]);
  node.emit("head", { retracted: [{ slot: 1 }], enacted: [] });
  assert.equal(gossip.holdersOf(id).includes(peer), false);
  offer();
  assert.deepEqual(sent, [{ type: "wantTransactions", ids: [id] }]);
});

test("a block of the far future is not announced", async (context) => {
  const { net, a, b } = await start(context, 1, 60_000);
  const place = { ...net.genesis, parentHash: net.genesis.hash, number: 1, announcement: null };
  for (const slot of [100, 2]) {
    a.peer.send({
      type: "announce",
      header: sealHeader({ ...place, slot }, member(0)),
      entries: [],
    });
  }
  assert.equal((await b.hears("announce")).header.slot, 2);
});

test("entries go to those who ask, and one whose check is wrong is fetched", async (context) => {
  const { net, a, b, payment } = await start(context, 1, 60_000);
  const body = [payment(0, 0), payment(1, 0)];
  const place = { parentHash: net.genesis.hash, number: 1, slot: 1, announcement: null };
  const header = sealHeader({ ...net.genesis, ...place, bodyRoot: bodyRoot(body) }, member(0));
  await b.want({ offers: true, leastPriority: 0n });
  // The second stands for one that has the same short id as the block's.
  const pooled = [body[0], payment(2, 0)];
  a.peer.send({ type: "transactions", transactions: pooled });
  await b.hears("haveTransactions");

  a.peer.send({ type: "announce", header, entries: null });
  assert.equal((await a.hears("wantEntries")).block, header.hash);
  const entries = [entryOf(header.hash, hashOf(body[0])), entryOf(ZERO_HASH, hashOf(pooled[1]))];
  a.peer.send({ type: "announce", header, entries });
  const { id, indices } = await a.hears("getMissing");
  assert.deepEqual(indices, [1]);
  a.peer.send({ type: "missing", id, transactions: [body[1]] });

  assert.equal((await b.hears("announce")).entries, null);
  b.peer.send({ type: "wantEntries", block: header.hash });
  assert.equal((await b.hears("announce", 1)).entries?.length, 2);
  assert.deepEqual(a.all("announce"), []);
});

test("while finality lags, a late author sheds intake after 2U, and takes fewer only after 6U", () => {
  function state(finalized: number, lateMillis: number, pace = 0): string {
    const tree = { head: { header: { number: 3 } }, finalized: { header: { number: finalized } } };
    const store = { params: FULL_PRESET, body: () => Array(2000) };
    const peers = new Set([{ status: { headNumber: 0 }, silentMillis: 0 }]);
    const consensus = { slots: new Slots(FULL_PRESET) };
    const node = { tree, store, peers, consensus, blockLimit: { pace } };
    const executor = new Executor(node as unknown as Node);
    executor["lateMillis"] = lateMillis;
    return `${executor.isShedding} ${executor.mostTransactions()}`;
  }
  assert.deepEqual(
    [state(1, 11_999), state(1, 12_000), state(1, 35_999), state(1, 36_000), state(2, 36_000)],
    ["false 2000", "true 2000", "true 2000", "true 1000", "false 2000"],
  );
  assert.equal(state(1, 36_000, 1600), "true 1400");
  assert.equal(state(1, 36_000, 1601.25), "true 1402", "a count of transactions is whole");
});
