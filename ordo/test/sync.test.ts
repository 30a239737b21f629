/** A faulty member's headers are signed, but say nothing of their bodies. They hold nothing (N14). */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { authors } from "../src/core/execution/schedule.js";
import { sealHeader, ZERO_CHALLENGE, ZERO_HASH, type Header } from "../src/core/codec/block.js";
import { PRECOMMIT, PREVOTE, type Justification, type Vote } from "../src/core/codec/votes.js";
import { Consensus, emptyChain } from "../src/core/consensus/consensus.js";
import { Rounds } from "../src/core/consensus/rounds.js";
import { ValidatorSet } from "../src/core/consensus/set.js";
import { hashOf } from "../src/core/crypto.js";
import type { Message } from "../src/network/messages.js";
import { Pace } from "../src/network/pace.js";
import type { Peer } from "../src/network/peer.js";
import { Sync } from "../src/network/sync.js";
import { Wants } from "../src/network/wants.js";
import type { Node } from "../src/node/node.js";
import { FULL_PRESET, genesisHeader } from "./program.js";
import { Random } from "./random.js";
import { member, until } from "./testnet.js";

const members = [0, 1, 2, 3].map(member);
const keys = members.map(({ key }) => key);
const genesis = genesisHeader({ ...FULL_PRESET, slotMillis: 60 }, ZERO_HASH, keys);

function childOf(parent: Header, slot = parent.slot + 1): Header {
  const [author] = authors(genesis, keys, parent, slot);
  const place = { parentHash: parent.hash, number: parent.number + 1, slot, announcement: null };
  return sealHeader({ ...genesis, ...place }, members[keys.indexOf(author)]);
}

function chainOf(length: number): Header[] {
  const chain = [genesis];
  while (chain.length <= length) chain.push(childOf(chain.at(-1)!));
  return chain.slice(1);
}

/** A node that has these headers, and one peer. Whatever the peer is asked goes to `answer`. */
function syncing(headers: Header[], head: Header, answer: (it: Message<"getBlocks">) => unknown) {
  const start = { wallMillis: 2 ** 30, challenge: ZERO_CHALLENGE, isLaunch: false };
  const consensus = new Consensus(genesis, emptyChain(genesis), [], start);
  const { tree } = consensus;
  for (const header of headers) tree.add(header, "header");
  tree.place();
  const peer = {
    status: { head: head.hash, headNumber: head.number, setId: 0 },
    async request(request: Message<"getBlocks">, take: (answer: object) => void) {
      peer.room--;
      await sleep(10);
      const given = await answer(request);
      peer.room++;
      if (!Array.isArray(given)) return undefined;
      const blocks = given.map((header) => ({ header, body: request.bodies ? [] : null }));
      take({ blocks });
      return { blocks };
    },
    ...{ justifications: [], announced: [], credit: 0, room: 16, pace: new Pace(), noteMiss() {} },
  };
  function add(header: Header, body: unknown): boolean {
    tree.add(header, body ? "valid" : "header");
    tree.place();
    return true;
  }
  const node = {
    consensus,
    tree,
    blocks: { isFinal: ({ number = 0 }) => number === 0, trim() {}, add },
    wake() {},
  };
  const sync = new Sync(node as unknown as Node, new Set([peer as unknown as Peer]));
  const passUntil = (what: string, isDone: () => boolean) =>
    until(what, () => {
      consensus.clock.advance(consensus.clock.wall + 50, consensus.clock.timer + 50);
      sync.pass();
      return isDone();
    });
  return { consensus, peer, tree, passUntil };
}

test("children that only their author knows hide no block's body", async () => {
  for (let seed = 0; seed < 4; seed++) {
    const random = new Random(seed);
    const real = chainOf(20);
    const tipChild = childOf(real[19]);
    const parents = real.filter(() => random.below(2) === 0);
    const madeUp = [tipChild, ...parents.map((parent) => childOf(parent, 1000))];
    const { tree, passUntil } = syncing([...madeUp, ...real], real[19], ({ from, count }) => {
      const end = real.findIndex(({ hash }) => hash === from) + 1;
      for (const header of real.slice(Math.max(end - count, 0), end)) tree.add(header, "valid");
    });
    // More of the same keeps the node fetching in runs to the end.
    for (let slot = 2000; slot < 2020; slot++) tree.add(childOf(genesis, slot), "header");
    tree.place();
    await passUntil(`it has every body of seed ${seed}`, () => tree.head.header === real[19]);
  }
});

test("a long fork with no bodies does not keep a node from a chain that is far ahead", async () => {
  const asked: unknown[] = [];
  const farHead = { ...genesis, hash: ZERO_HASH, number: 5000 };
  const { passUntil } = syncing(chainOf(1100), farHead, ({ from }) => asked.push(from));
  await passUntil("it asks for what follows its head", () => asked.includes(1));
  assert.ok(!asked.includes(1101), "headers run too far ahead of execution");
});

test("bodies that never come keep no other from being asked for, again and again", async () => {
  const bodiless = Array.from({ length: 300 }, (_, index) => childOf(genesis, 2 + index));
  const [real, head] = chainOf(2);
  let asks = 0;
  const { passUntil } = syncing([...bodiless, real], head, ({ from, bodies }) => {
    if (from === real.hash && bodies) asks++;
  });
  await passUntil("it is asked for twice", () => asks >= 2);
});

test("bodies that are still on a slow link are not asked of that peer again", async () => {
  const chain = chainOf(20);
  const asked: unknown[] = [];
  const { passUntil } = syncing(chain, chain[19], ({ from }) => {
    asked.push(from);
    return new Promise(() => {});
  });
  let passes = 0;
  await passUntil("the first answer is long overdue", () => ++passes > 60);
  assert.equal(asked.length, new Set(asked).size);
});

test("a long fork is fetched from its foot, so that few of its headers ever wait", async () => {
  const [own, theirs] = [chainOf(2000), [genesis, childOf(genesis, 2)]];
  while (theirs.length < 2010) theirs.push(childOf(theirs.at(-1)!));
  const { tree, passUntil } = syncing(own, theirs.at(-1)!, ({ from, count }) => {
    if (typeof from === "number") return theirs.slice(from, from + count);
    const end = theirs.findIndex(({ hash }) => hash === from) + 1;
    return theirs.slice(Math.max(end - count, 0), end).reverse();
  });
  for (const header of own) tree.add(header, "valid");
  let waiting = 0;
  await passUntil("it has changed forks", () => {
    waiting = Math.max(waiting, tree.waiting.size);
    return tree.head.header === theirs.at(-1);
  });
  assert.ok(waiting < 1400, `${waiting} headers waited`);
});

test("votes for blocks that do not exist take only their voters' share of the requests", async () => {
  const [real] = chainOf(1);
  const asked: unknown[] = [];
  const { consensus, tree, passUntil } = syncing([], genesis, ({ from }) => {
    asked.push(from);
    return from === real.hash ? [real] : [];
  });
  const madeUp = (...words: unknown[]) => hashOf(Buffer.from(words.join()));
  const many = Array.from({ length: 601 }, (_, index) => madeUp(index));
  consensus.rounds = new Rounds(tree, new ValidatorSet(0, many), 2);
  const vote = (key: string, round: number, kind: number, targetHash: string) =>
    consensus.hold({ setId: 0, round, kind, targetHash, targetNumber: 1, key } as Vote);
  for (const key of many.slice(0, 199))
    for (const round of [1, 2, 3])
      for (const kind of [PREVOTE, PRECOMMIT])
        for (const copy of [0, 1]) vote(key, round, kind, madeUp(key, round, kind, copy));
  for (const key of many.slice(400)) vote(key, 2, PREVOTE, real.hash);
  await passUntil("it has the real block", () => tree.live.has(real.hash));
  assert.ok(asked.indexOf(real.hash) < 40, `${asked.indexOf(real.hash)} requests came first`);
});

test("a block that waits for backers is no sign that imports are behind (X2)", () => {
  const chain = chainOf(8);
  const { consensus, tree } = syncing(chain, genesis, () => {});
  const wants = new Wants({ consensus } as Node, { on() {} } as never);
  tree.add(chain[0], "whole");
  assert.equal(wants["isBehind"], true);
  tree.live.get(chain[0].hash)!.isUnmarkedUpgrade = true;
  assert.equal(wants["isBehind"], false);
});

test("a node in arrears asks for the next justification before it has imported up to the last", async () => {
  const chain = chainOf(8);
  const asked: string[] = [];
  const { consensus, peer, tree, passUntil } = syncing(chain, chain[7], (it) =>
    asked.push(it.type),
  );
  Object.assign(peer.status, { finalizedNumber: 30 });
  tree.marks.set(tree.live.get(chain[7].hash)!, {} as Justification);
  consensus.isInArrears = true;
  let passes = 0;
  await passUntil("it has had time to ask", () => ++passes > 4);
  assert.ok(asked.includes("getJustifications"));
});
