/** The tree's short cuts give what a walk over every block would, and do not grow with a stall. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { authors } from "../src/core/execution/schedule.js";
import { sealHeader, ZERO_CHALLENGE, ZERO_HASH, type Header } from "../src/core/codec/block.js";
import { Consensus, emptyChain } from "../src/core/consensus/consensus.js";
import { fire } from "../src/core/consensus/rules.js";
import type { TreeBlock } from "../src/core/consensus/tree-block.js";
import { Blocks } from "../src/node/blocks.js";
import { Records } from "../src/node/records.js";
import { FULL_PRESET, genesisHeader } from "./program.js";
import { Random } from "./random.js";
import { member } from "./testnet.js";

const members = [0, 1, 2, 3].map(member);
const keys = members.map(({ key }) => key);
const genesis = genesisHeader({ ...FULL_PRESET, slotMillis: 60, ranks: 3 }, ZERO_HASH, keys);

function childOf(parent: Header, slot = parent.slot + 1, rank = 0): Header {
  const author = authors(genesis, keys, parent, slot)[rank];
  const place = { parentHash: parent.hash, number: parent.number + 1, slot, rank };
  return sealHeader({ ...genesis, ...place, announcement: null }, members[keys.indexOf(author)]);
}

function nodeInSlot(slot: number) {
  const wallMillis = genesis.params!.genesisMillis + 60 * slot;
  const start = { wallMillis, challenge: ZERO_CHALLENGE, isLaunch: false };
  const consensus = new Consensus(genesis, emptyChain(genesis), [], start);
  const { clock, tree } = consensus;
  const wait = (millis: number) => clock.advance(clock.wall + millis, clock.timer + millis);
  return { consensus, tree, wait };
}

test("through random changes, the tree's short cuts agree with whole walks", () => {
  for (let seed = 0; seed < 20; seed++) {
    const random = new Random(seed);
    const { tree, wait } = nodeInSlot(10);
    const above = (block: TreeBlock) => [...block.chain()].slice(0, -1);
    const isBanned = (block: TreeBlock) => above(block).some((it) => tree.bans.has(it.header.hash));
    for (let step = 0; step < 300; step++) {
      const block = random.oneOf([tree.finalized, tree.head, ...tree.tips, ...tree.unexecuted]);
      const lower = random.oneOf([...block.chain()]);
      const { header } = random.below(4) === 0 ? lower : block;
      const choice = random.below(40);
      if (choice < 26) {
        const child = childOf(header, header.slot + 1 + random.below(2), random.below(3));
        tree.add(child, choice < 20 ? "valid" : "header");
        tree.place();
      } else if (choice < 31) tree.add(header, choice === 30 ? "rejected" : "valid");
      else if (choice < 36) wait(random.below(100));
      else if (choice === 36) tree.bans = new Set([header.hash, lower.header.hash]);
      else if (choice === 37 && lower.parent && lower.status === "valid") tree.finalize(lower);
      else if (![...tree.head.chain()].includes(lower)) tree.drop([lower]);
      if (choice === 36) tree.chooseHead();
      tree.keepTime();

      const live = [...tree.live.values()];
      const having = (holds: (it: TreeBlock) => boolean) => new Set(live.filter(holds));
      const sameAs = (a: Set<TreeBlock>, b: Set<TreeBlock>) =>
        assert.ok(a.size === b.size && [...a].every((it) => b.has(it)), `seed ${seed}`);
      sameAs(
        tree.tips,
        having(({ children }) => children.length === 0),
      );
      sameAs(
        tree.rejected,
        having(({ status }) => status === "rejected"),
      );
      const mayLead = (it: TreeBlock) =>
        it.status === "valid" && !isBanned(it) && !above(it).some((one) => tree.isEarly(one));
      const bestFrom = (base: TreeBlock) =>
        tree.best(live, (it) => mayLead(it) && [...it.chain()].includes(base)) ?? base;
      assert.ok(tree.head === bestFrom(tree.finalized), `the head, with seed ${seed}`);
      const [a, b] = [0, 1].map(() => random.oneOf([tree.finalized, ...live]));
      assert.equal(a.reaches(b), [...a.chain()].includes(b));
      assert.equal(tree.isBanned(a), isBanned(a));
      assert.ok(a.firstNotValid === above(a).findLast(({ status }) => status !== "valid"));
      if (tree.isUsable(a)) assert.ok(tree.bestValidFrom(a) === bestFrom(a), `seed ${seed}`);
    }
  }
});

test("after a long split, a new slot or block visits few of the old blocks", () => {
  const { consensus, tree, wait } = nodeInSlot(3000);
  const store = { write() {} };
  const records = new Records(store as never);
  const blocks = new Blocks({ consensus, records, store, tree } as never);
  const grow = (parent: Header, slot?: number) => {
    const header = childOf(parent, slot);
    tree.add(header, "valid");
    tree.place();
    return header;
  };
  let [own, other] = [grow(genesis), grow(genesis, 2)];
  while (own.number < 2000) [own, other] = [grow(own), grow(other)];
  const visited = new Set<TreeBlock>();
  for (const block of tree.live.values()) {
    for (const field of ["header", "parent", "children", "status"] as const) {
      const value = block[field];
      Object.defineProperty(block, field, { get: () => (visited.add(block), value) });
    }
  }
  const deeds = {
    "a new slot": () => (wait(60), [...fire(consensus)]),
    "a step of the wall clock": () => {
      consensus.clock.advance(consensus.clock.wall + 60_000, consensus.clock.timer);
      return [...fire(consensus)];
    },
    "a new block": () => (grow(own), blocks.trim()),
    "a prevote": () => consensus.rounds.candidate(),
    "a ban": () => (tree.bans.add(other.hash), tree.isBanned(tree.head)),
    "a request by number": () => blocks.chainFrom(100, 10),
  };
  const costly = Object.entries(deeds).flatMap(([name, deed]) => {
    visited.clear();
    deed();
    return visited.size < 200 ? [] : `${name} visited ${visited.size} blocks`;
  });
  assert.deepEqual(costly, []);
});
