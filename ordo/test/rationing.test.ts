/** Faulty members can make a node hold any number of headers, but not execute them (F10). */

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { authors } from "../src/core/execution/schedule.js";
import { bodyRoot, sealHeader, type Body, type Header } from "../src/core/codec/block.js";
import { bytes, encode } from "../src/core/codec/scale.js";
import { PREVOTE, voteMessage } from "../src/core/codec/votes.js";
import type { Consensus } from "../src/core/consensus/consensus.js";
import { giveTurns, nextToExecute } from "../src/core/consensus/rationing.js";
import { TreeBlock } from "../src/core/consensus/tree-block.js";
import { dialler } from "./stranger.js";
import { member, Testnet, until } from "./testnet.js";

const MEMBERS = [0, 1, 2, 3].map(member);
const HOUR = 3_600_000;

/** A node with no keys, in slot 8, and a peer that gives it whatever it asks for. */
async function start(context: TestContext, slotMillis = HOUR) {
  const net = new Testnet(4, { slotMillis, ageMillis: 8 * slotMillis });
  context.after(() => net.close());
  const { genesis } = net;
  const node = net.add([]).start();
  await node.reaches("it answers", () => true);
  const { peer, heard, status, isRead } = await dialler(genesis, MEMBERS[0])(node);
  const blocks = new Map<string, { header: Header; body: Body; justification: null }>();
  function seal(parent: Header, slot: number): Header {
    const body = [encode(bytes(), Buffer.of(blocks.size))];
    const [author] = authors(genesis, genesis.announcement!, genesis, slot);
    const place = { parentHash: parent.hash, number: parent.number + 1, slot, announcement: null };
    const pair = MEMBERS.find(({ key }) => key === author)!;
    const header = sealHeader({ ...genesis, ...place, bodyRoot: bodyRoot(body) }, pair);
    blocks.set(header.hash, { header, body, justification: null });
    return header;
  }
  async function held({ hash: from }: Header) {
    peer.send(status);
    for (const request of heard.splice(0).filter((it) => it.type === "getBlocks")) {
      const block = blocks.get(request.from as string);
      peer.send({ type: "blocks", id: request.id, blocks: block ? [block] : [] });
    }
    const answer = await peer.request({ type: "getBlocks", from, count: 1, bodies: true });
    return answer!.blocks.map(({ body }) => (body ? "whole" : "header"))[0];
  }
  /** Has the node fetch its header, as the parent of an early block, and pushes its body. */
  async function push(header: Header) {
    peer.send({ type: "announce", header: seal(header, 2000 + blocks.size), entries: null });
    await until("it is held", () => held(header));
    peer.send({ type: "announce", header, entries: blocks.get(header.hash)!.body });
    await isRead();
    return held(header);
  }
  function prevote(index: number, { hash: targetHash, number: targetNumber }: Header): void {
    const ballot = { setId: status.setId, round: 1, kind: PREVOTE, targetHash, targetNumber };
    const [bits, signatures] = [Buffer.of(1 << index), [MEMBERS[index].sign(voteMessage(ballot))]];
    peer.send({ type: "votes", ...ballot, have: bits, included: bits, signatures });
  }
  const isFetched = (header: Header) =>
    until("its body is fetched", async () => (await held(header)) === "whole");
  return { genesis, node, seal, push, prevote, isFetched };
}

test("an author's third body for a slot is taken only once it is backed", async (context) => {
  const { genesis, seal, push, prevote, isFetched } = await start(context);
  const [first, second, backed, builtOn] = [1, 1, 1, 1].map((slot) => seal(genesis, slot));
  assert.deepEqual([await push(first), await push(second)], ["whole", "whole"]);
  prevote(0, backed);
  prevote(1, builtOn);
  assert.deepEqual([await push(backed), await push(builtOn)], ["header", "header"]);

  prevote(2, backed);
  await isFetched(backed);
  await push(seal(builtOn, 2));
  assert.equal(await push(builtOn), "header");
});

test("no body is taken above a rejected block", async (context) => {
  const { genesis, node, seal, push } = await start(context);
  const rejected = seal(genesis, 1);
  await push(rejected);
  await until("it is rejected", () => node.output.includes("rejected #1"));
  assert.equal(await push(seal(rejected, 2)), "header");
});

test("third blocks that nothing vouches for are fetched in the end", async (context) => {
  const { genesis, seal, push, isFetched } = await start(context, 1200);
  const rivals = [1, 1, 1, 1].map((slot) => seal(genesis, slot));
  for (const rival of rivals) await push(rival);
  for (const rival of rivals) await isFetched(rival);
});

test("turns go to the oldest and the heaviest that lead to a better block, which is not far ahead", () => {
  const head = Object.assign(new TreeBlock({ number: 5 } as Header), { status: "valid" });
  function third(number: number, slot: number, parent: TreeBlock = head): TreeBlock {
    const block = new TreeBlock({ number, slot } as Header);
    return Object.assign(block, { parent, earlierRivals: 2 });
  }
  const [worse, low] = [third(4, 1), third(5, 2)];
  const heavy = third(6, 4);
  const child = Object.assign(third(7, 5, heavy), { earlierRivals: 0 });
  const blocks = [worse, third(6, 12), low, third(6, 11, low), third(6, 3), heavy, child];
  const isBetter = (a: Header, b: Header) => a.number > b.number;
  const node = {
    slot: 10,
    tree: { head, isBetter, unexecuted: new Set(blocks), stumps: new Map() },
  };
  const turns = [1, 2, 3].map(() => {
    giveTurns({ ...node, slots: { perUnit: 1 } } as unknown as Consensus);
    return blocks.map(({ hasHadTurn }) => Number(hasHadTurn)).join("");
  });
  assert.deepEqual(turns, ["0010010", "0010110", "0010110"]);
});

test("a body of the far future is taken only once it is backed", async (context) => {
  const { genesis, seal, push, prevote, isFetched } = await start(context);
  const early = seal(genesis, 1000);
  const child = seal(early, 1001);
  prevote(0, early);
  assert.equal(await push(early), "header");
  await push(child);
  prevote(1, child);
  await isFetched(early);
});

test("urgent blocks are executed first, and then the heaviest", () => {
  const unexecuted = new Set<TreeBlock>();
  function block(earlierRivals: number, fields: Partial<TreeBlock> = {}, slot = 9): TreeBlock {
    const made = new TreeBlock({ slot } as Header);
    unexecuted.add(made);
    return Object.assign(made, { earlierRivals, rivals: { count: 2 } }, fields);
  }
  const best = (all: TreeBlock[], accepts: (it: TreeBlock) => boolean) => all.find(accepts);
  const node = {
    slot: 10,
    tree: { best, isEarly: () => false, unexecuted },
    slots: { perUnit: 1 },
  } as unknown as Consensus;
  const [padded, honest] = [block(1, {}), block(2, {})];
  for (const _ of [1, 2]) {
    block(1, { parent: padded });
    block(0, { parent: padded }, 12);
    block(0, { parent: padded, announcer: padded });
  }
  block(0, { parent: block(0, { parent: honest }) });
  const old = block(0, {}, 8);
  const [first, only] = [block(0), block(0, { rivals: { count: 1 } })];
  const expected = [only, block(5, { isBacked: true }), first, honest, old, padded];
  const ready = [padded, old, honest, first, ...expected.slice(0, 2)];
  for (const next of expected) {
    assert.equal(nextToExecute(node, ready), next);
    ready.splice(ready.indexOf(next), 1);
  }
});
