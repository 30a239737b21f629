/** What members can sign, and a running node must not simply go along with (F10, F12, F13, D3). */

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { Chain } from "../src/chain/chain.js";
import { authors } from "../src/core/execution/schedule.js";
import { ChainStore } from "../src/chain/store.js";
import { bodyRoot, digestItems, sealHeader, ZERO_HASH } from "../src/core/codec/block.js";
import type { Body, Header } from "../src/core/codec/block.js";
import { LooseHeader } from "../src/core/codec/malformed.js";
import { compact, decode, toHex } from "../src/core/codec/scale.js";
import { PRECOMMIT, voteMessage } from "../src/core/codec/votes.js";
import type { Duty } from "../src/core/consensus/consensus.js";
import { ValidatorSet } from "../src/core/consensus/set.js";
import { Slots } from "../src/core/consensus/slots.js";
import { StuckWarning } from "../src/network/stuck.js";
import { Executor } from "../src/node/executor.js";
import type { Node } from "../src/node/node.js";
import { FULL_PRESET, genesisHeader } from "./program.js";
import { dialler, type Caller } from "./stranger.js";
import { member, Testnet, until, type TestNode } from "./testnet.js";
import { puppetOf, transactionFor, upgradingTo } from "#generators/puppet.js";

const members = [0, 1, 2, 3].map(member);
const keys = members.map(({ key }) => key);

function setCheckpoint(node: TestNode, checkpoint: string): TestNode {
  const rest = readFileSync(node.config, "utf8").replace(/^checkpoint.*\n/, "");
  writeFileSync(node.config, `checkpoint = "${checkpoint}"\n${rest}`);
  return node;
}

test("a node whose F has expired finalizes only the chain of its checkpoint", async (context) => {
  const net = new Testnet(1, {
    hasStake: true,
    candidates: 1,
    slotMillis: 100,
    ageMillis: 200_000,
  });
  context.after(() => net.close());
  const firstSet = ValidatorSet.first(net.genesis).id;
  const apart = { discovery: false, boot_nodes: [] };
  const [forger, honest] = [net.add([0, 1], apart), net.add([0, 1], apart)];
  async function grow(node: TestNode, blocks: number) {
    setCheckpoint(node, `${firstSet}:${net.genesis.hash}:999999`).command("history", "trust");
    await node.start().reaches("a set has ended", ({ set }) => set > firstSet);
    const status = await node.finalizesMore(blocks);
    await node.stop("SIGTERM");
    writeFileSync(join(node.folder, "seeds.txt"), "");
    return status;
  }
  const [, { checkpoint, finalized }] = await Promise.all([grow(forger, 10), grow(honest, 1)]);
  const late = net.add([], { ...apart, boot_nodes: [forger.address, honest.address] });

  forger.start();
  await late.start().reaches("it has a peer", ({ peers }) => peers > 0);
  await until("it says what it needs", () => /has expired.*checkpoint/.test(late.output));
  assert.equal((await late.answer("chain_getFinalizedHead")).error.code, 4001);
  await late.stop();

  await setCheckpoint(late, checkpoint)
    .start()
    .reaches("it has the forger again", ({ peers, expired }) => peers > 0 && expired);
  honest.start();
  await late.reaches(
    "it is there",
    ({ progress }) => progress.finalized.number >= finalized.number,
  );
  assert.equal(await late.call("chain_getBlockHash", finalized.number), finalized.hash);
});

/** A node with no keys, on a chain of four members that has stalled at genesis for 1,000 slots. */
async function stalled(context: TestContext, code?: Buffer) {
  const net = new Testnet(4, { ageMillis: 300_000, code });
  context.after(() => net.close());
  const { genesis } = net;
  const node = net.add([]).start();
  await node.reaches("it answers", () => true);
  function childOf(parent: Header, slot: number, odd: Partial<Header> = {}, isMisplaced = false) {
    const place = { parentHash: parent.hash, number: parent.number + 1, slot, announcement: null };
    const author = keys.indexOf(authors(genesis, keys, parent, slot)[0]) + Number(isMisplaced);
    return sealHeader({ ...genesis, params: undefined, ...place, ...odd }, members[author % 4]);
  }
  return { net, genesis, node, childOf, caller: await dialler(genesis)(node) };
}

type Stall = Awaited<ReturnType<typeof stalled>>;

/** Says that the chain is final, and proves it. What it returns answers the requests so far. */
function finalChain(
  { genesis, caller }: Stall,
  chain: Header[],
  served: Header[],
  body: Body,
  isProved = true,
) {
  const header = chain.at(-1)!;
  const { hash, number } = header;
  const target = { round: 1, targetHash: hash, targetNumber: number };
  const message = voteMessage({
    ...target,
    kind: PRECOMMIT,
    setId: ValidatorSet.first(genesis).id,
  });
  const precommits = members.slice(1).map((it) => {
    return { hash, number, key: it.key, signature: it.sign(message) };
  });
  const justified = [{ header, justification: { ...target, precommits, ancestry: [] } }];
  const top = { head: hash, headNumber: number, finalized: hash, finalizedNumber: number };
  return () => {
    caller.peer.send({ ...caller.status, ...top });
    for (const request of caller.heard.splice(0)) {
      if (request.type === "getJustifications" && isProved) {
        caller.peer.send({ type: "justifications", id: request.id, justified });
      }
      if (request.type !== "getBlocks") continue;
      const { id, from, count, bodies } = request;
      const below = () => served.slice(0, served.findIndex((it) => it.hash === from) + 1).reverse();
      const blocks = (typeof from === "number" ? served.slice(from - 1) : below())
        .slice(0, count)
        .map((header) => ({ header, body: bodies ? body : null, justification: null }));
      caller.peer.send({ type: "blocks", id, blocks });
    }
  };
}

/** Serves the chain, each block with that body, until the node diverges. So must one behind it. */
async function divergence(stall: Stall, chain: Header[], body: Body) {
  const { node } = stall;
  const answer = finalChain(stall, chain, chain, body);
  const status = await node.reaches("it diverges", ({ divergence }) => {
    answer();
    return !!divergence;
  });
  await node.stop();
  const again = await node.start().reaches("it answers", () => true);
  assert.deepEqual(again.divergence, status.divergence);
  const behind = await stall.net
    .add([])
    .start()
    .reaches("it has the proof", (it) => it.divergence);
  assert.deepEqual(behind.divergence, status.divergence);
  return [status.divergence.rule, status.divergence.hash];
}

test("a finalized block that is over the limits is a divergence", async (context) => {
  const stall = await stalled(context);
  const body = Array(stall.genesis.params!.maxTransactions + 1).fill(Buffer.of(0));
  const block = stall.childOf(stall.genesis, 1, { bodyRoot: bodyRoot(body) });
  assert.deepEqual(await divergence(stall, [block], body), ["limits", block.hash]);
});

for (const length of [1, 600]) {
  test(`a wrong author at the foot of ${length} finalized blocks is a divergence`, async (context) => {
    const stall = await stalled(context);
    const chain = [stall.childOf(stall.genesis, 1, {}, true)];
    while (chain.length < length) chain.push(stall.childOf(chain.at(-1)!, chain.length + 1));
    assert.deepEqual(await divergence(stall, chain, []), ["header", chain[0].hash]);
  });
}

/** With two digest items too many, of which the upgrade mark has no length. */
function malformed(header: Header): Header {
  const items = [Buffer.of(0, 0), Buffer.of(8), ...digestItems(header)];
  const preamble = header.bytes.subarray(0, 96 + compact.write(header.number).length);
  return decode(LooseHeader, Buffer.concat([preamble, compact.write(items.length), ...items]));
}

for (const length of [1, 300]) {
  test(`the first of ${length} finalized headers that do not decode is a divergence`, async (context) => {
    const stall = await stalled(context);
    const chain = [malformed(stall.childOf(stall.genesis, 1))];
    while (chain.length < length)
      chain.push(malformed(stall.childOf(chain.at(-1)!, chain.length + 1)));
    stall.caller.peer.send({ type: "announce", header: chain[0], entries: [] });
    await stall.caller.isRead();
    assert.equal(await held(stall.caller, chain[0]), undefined);
    assert.deepEqual(await divergence(stall, chain, []), ["header", chain[0].hash]);
  });
}

test("so is one on a fork that the node has not seen", async (context) => {
  const stall = await stalled(context);
  const { genesis, childOf, caller } = stall;
  const known = childOf(genesis, 3);
  for (const header of [known, childOf(known, 4)]) {
    caller.peer.send({ type: "announce", header, entries: null });
  }
  await caller.isRead();
  const unseen = childOf(genesis, 1);
  const block = malformed(childOf(unseen, 2));
  assert.deepEqual(await divergence(stall, [unseen, block], [Buffer.of(0)]), [
    "header",
    block.hash,
  ]);
});

const PADDED = [Buffer.of(1, 0)];
const MALFORMED_BODIES = {
  "a padded length": PADDED,
  "65,536 transactions": Array(65_536).fill(Buffer.of(0)),
};

for (const [name, body] of Object.entries(MALFORMED_BODIES)) {
  test(`a finalized body with ${name} is a divergence`, async (context) => {
    const stall = await stalled(context);
    const block = stall.childOf(stall.genesis, 1, { bodyRoot: bodyRoot(body) });
    const chain = [block, stall.childOf(block, 2)];
    assert.deepEqual(await divergence(stall, chain, body), ["body", block.hash]);
  });
}

for (const isFinal of [true, false]) {
  const what = isFinal ? "is not the finalized block's" : "no quorum has finalized";
  test(`a malformed body that ${what} is taken as missing`, async (context) => {
    const stall = await stalled(context);
    const { genesis, childOf, caller, node } = stall;
    const block = childOf(genesis, 1, isFinal ? {} : { bodyRoot: bodyRoot(PADDED) });
    const answer = finalChain(stall, [block], [block], PADDED, isFinal);
    let requests = 0;
    await until("it has asked again and again", () => {
      requests += caller.all("getBlocks").filter(({ bodies }) => bodies).length;
      answer();
      return requests >= 3;
    });
    await caller.isRead();
    assert.equal((await node.call("tessera_status")).divergence, null);
    assert.equal((await held(caller, block, true))?.body, null);
  });
}

test("an upgrade with no mark becomes the head at once (X2)", async (context) => {
  const stall = await stalled(context, puppetOf({ letters: "bev" }));
  const { genesis, node } = stall;
  const [folder, file] = ["author", "../genesis.bin"].map((it) => join(node.folder, it));
  const store = await ChainStore.open(folder, file, { durable: false, executedBy: ZERO_HASH });
  const [author] = authors(genesis, keys, genesis, 1);
  const body = [transactionFor(upgradingTo(2))];
  const draft = await new Chain(store).build({ parent: genesis, slot: 1, rank: 0, author }, body);
  await store.database.close();
  assert.ok(draft.verdict === "valid" && draft.header.upgrades);
  const block = sealHeader({ ...draft.header, upgrades: undefined }, members[keys.indexOf(author)]);

  const answer = finalChain(stall, [block], [block], body, false);
  await node.reaches("it is the head", ({ head }) => {
    answer();
    return head.hash === block.hash;
  });
});

test("a finalized block that comes no nearer for 30 s is reported", async (context) => {
  const { mock } = context.mock.method(console, "log", () => {});
  const [clock, headers] = [{ timer: 0 }, [] as object[]];
  const marks = new Map([[{}, { targetHash: ZERO_HASH, targetNumber: 9 }]]);
  const tree = { marks, ancestry: () => headers, finalized: { header: {} } };
  const consensus = { clock, tree, expiry: {}, slots: { U: 1000 } };
  const stuck = new StuckWarning({
    consensus,
    tree,
    blocks: { lacks: () => true },
    on() {},
  } as never);
  const told = [];
  for (clock.timer of [0, 29_000, 58_000, 59_000, 60_000]) {
    if (clock.timer === 29_000) headers.push({});
    await stuck.onUnit([]);
    told.push(mock.callCount());
  }
  assert.deepEqual(told, [0, 0, 0, 1, 1]);
  assert.match(mock.calls[0].arguments[0], /finalized #9 .* cannot be fetched or read/);
});

test("a sound header in a message of too many items is not taken for malformed", () => {
  const genesis = genesisHeader(FULL_PRESET, ZERO_HASH, keys);
  const { bytes } = sealHeader({ ...genesis, ...BULK, number: 1, slot: 1 }, members[0]);
  assert.throws(() => decode(LooseHeader, bytes, 100), /too many items/);
});

test("one peer that proves finality, and has no block, shows that the node is stuck", async (context) => {
  const stall = await stalled(context);
  const answer = finalChain(stall, [stall.childOf(stall.genesis, 1)], [], []);
  await until("it says so", () => {
    answer();
    return /stuck at #0 .* pruned/.test(stall.node.output);
  });
});

/** What makes a header as large as can be. 300 of them pass the budget. */
const BULK = {
  echo: Array.from({ length: 2000 }, () => toHex(randomBytes(16))).sort(),
  announcement: Array.from({ length: 1000 }, () => toHex(randomBytes(32))),
};

async function held({ peer }: Caller, { hash: from }: Header, bodies = false) {
  return (await peer.request({ type: "getBlocks", from, count: 1, bodies }))!.blocks.at(0);
}

test("headers with no bodies have a budget, and keep no block out", async (context) => {
  const { genesis, childOf, caller } = await stalled(context);
  const headers: Header[] = [];
  for (let slot = 1; slot <= 301; slot++) {
    headers.push(childOf(genesis, slot, { ...(slot <= 300 && BULK), bodyRoot: genesis.hash }));
    caller.peer.send({ type: "announce", header: headers.at(-1)!, entries: null });
    await caller.isRead();
  }
  await until("the oldest is dropped", async () => !(await held(caller, headers[0])));
  assert.ok(await held(caller, headers[300]));
});

test("whole blocks above one with no body are within that budget", async (context) => {
  const { genesis, childOf, caller } = await stalled(context);
  const bare = childOf(genesis, 1, { bodyRoot: genesis.hash });
  caller.peer.send({ type: "announce", header: bare, entries: null });
  await caller.isRead();
  const headers: Header[] = [];
  for (let slot = 2; slot <= 301; slot++) {
    headers.push(childOf(bare, slot, { ...BULK, bodyRoot: bodyRoot([]) }));
    caller.peer.send({ type: "announce", header: headers.at(-1)!, entries: [] });
    await caller.isRead();
  }
  assert.deepEqual((await held(caller, headers[0], true))?.body, []);
  await until("one is dropped", async () => {
    for (const header of headers.toReversed()) if (!(await held(caller, header))) return true;
  });
});

test("an author more than 1,024 blocks above F takes no transactions", async () => {
  const offered: number[] = [];
  for (const number of [1028, 1029]) {
    const head = { header: { number } };
    const node = {
      tree: { head, finalized: { header: { number: 5 } } },
      consensus: { slot: 1, clock: { millisIntoSlot: 0 }, slots: new Slots(FULL_PRESET) },
      store: { params: { maxTransactions: 7 } },
      pool: { select: (most: number) => (offered.push(most), { next: () => [] }) },
      now: () => 0,
      blockLimit: { most: Infinity },
    };
    const executing = { baseOf: () => ({}), run: async () => ({ verdict: "rejected" }) };
    const executor = new Executor({ ...node, chain: { executing } } as unknown as Node);
    await executor["build"]({ parent: head, slot: 1, signer: {} } as unknown as Duty);
  }
  assert.deepEqual(offered, [7, 0]);
});
