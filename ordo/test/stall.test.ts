/** Which bodies a node takes in a long stall, when faulty authors would fill its disk (F10). */

import assert from "node:assert/strict";
import { test } from "node:test";
import { bodyRoot, sealHeader, ZERO_CHALLENGE, ZERO_HASH } from "../src/core/codec/block.js";
import type { Header } from "../src/core/codec/block.js";
import { PRECOMMIT, voteMessage } from "../src/core/codec/votes.js";
import { Consensus, emptyChain, type Duty } from "../src/core/consensus/consensus.js";
import { surplusLosers } from "../src/core/consensus/losers.js";
import { back, wantsBody } from "../src/core/consensus/rationing.js";
import { surplus } from "../src/core/consensus/surplus.js";
import type { Status } from "../src/core/consensus/tree-block.js";
import type { Peer } from "../src/network/peer.js";
import { Sync } from "../src/network/sync.js";
import type { Node } from "../src/node/node.js";
import { FULL_PRESET, genesisHeader } from "./program.js";
import { member } from "./testnet.js";

const author = member(0);
const genesis = genesisHeader(FULL_PRESET, ZERO_HASH, [author.key]);
const FILLED = ZERO_HASH;
const inherent = Buffer.of(0);
const EMPTY = bodyRoot([], inherent);

/** A node whose head is so far above genesis, which is F, and the peers that it will have. */
function stalled(length: number) {
  const start = { wallMillis: 2 ** 42, challenge: ZERO_CHALLENGE, isLaunch: false };
  const consensus = new Consensus(genesis, emptyChain(genesis), [], start);
  const { clock, slots, tree } = consensus;
  const peers = new Set<Peer>();
  const sync = new Sync({ consensus, tree, blocks: { trim() {} } } as unknown as Node, peers);
  function add(parent: Header, slot: number, status: Status = "header", root = FILLED) {
    const place = { parentHash: parent.hash, number: parent.number + 1, slot, announcement: null };
    const header = sealHeader({ ...genesis, ...place, inherent, bodyRoot: root }, author);
    tree.add(header, status);
    tree.place();
    return header;
  }
  /** Once T has passed. */
  function isWanted({ hash }: Header): boolean {
    clock.advance(clock.wall + slots.T, clock.timer + slots.T);
    sync.pass();
    return wantsBody(consensus, tree.live.get(hash)!);
  }
  const chain = [genesis];
  while (chain.length <= length) chain.push(add(chain.at(-1)!, chain.length, "valid"));
  return { consensus, tree, peers, chain, add, isWanted };
}

test("a filled block more than 2,048 above F is taken only if it is backed, or below a proof", () => {
  const { consensus, tree, peers, chain, add, isWanted } = stalled(2048);
  assert.equal(isWanted(add(chain[2047], 3000)), true);
  assert.equal(isWanted(add(chain[2048], 3000, "header", EMPTY)), true);
  const [backed, high] = [3001, 3002].map((slot) => add(chain[2048], slot));
  back(tree.live.get(backed.hash)!);
  assert.deepEqual([isWanted(backed), isWanted(high)], [true, false]);

  const target = { round: 1, targetHash: ZERO_HASH, targetNumber: 5000 };
  const signature = author.sign(
    voteMessage({ ...target, kind: PRECOMMIT, setId: consensus.set.id }),
  );
  const precommits = [{ hash: ZERO_HASH, number: 5000, key: author.key, signature }];
  const justifications = [{ ...target, precommits, ancestry: [] }];
  peers.add({ justifications, status: { headNumber: 0 }, announced: [] } as unknown as Peer);
  assert.equal(isWanted(high), true);
});

/** Its head is block 3, and 64 valid blocks have lost. */
function crowded() {
  const stall = stalled(3);
  for (let slot = 10; slot < 73; slot++) stall.add(genesis, slot, "valid");
  assert.equal(stall.isWanted(stall.add(genesis, 73)), true);
  stall.add(genesis, 74, "valid");
  return stall;
}

test("once 64 blocks have lost, a body is taken only if it may lead past the head", () => {
  const { chain, add, isWanted } = crowded();
  assert.equal(isWanted(add(chain[3], 100)), true);
  const low = add(chain[1], 101);
  const level = add(low, 102);
  assert.deepEqual([isWanted(low), isWanted(level)], [false, false]);
  add(level, 103);
  assert.deepEqual([isWanted(low), isWanted(level)], [true, true]);
});

test("a valid block that a vote names, or that a key builds on, is never the one to drop", () => {
  const { consensus, tree, chain, add } = crowded();
  const [voted, builtOn, next] = [100, 101, 102].map((slot) => add(chain[1], slot, "valid"));
  for (let slot = 103; slot < 200; slot++) add(chain[1], slot, "valid");
  const ballot = {
    kind: PRECOMMIT,
    targetHash: voted.hash,
    targetNumber: 2,
    ...consensus.position,
  };
  consensus.takeVote({ ...ballot, key: author.key, signature: author.sign(voteMessage(ballot)) });
  consensus.duty = { parent: tree.get(builtOn.hash) } as Duty;
  const [first] = surplusLosers(consensus, ({ header }) => header.slot >= 100);
  assert.equal(first.header, next);
});

test("bodies above a block whose own is withheld count toward the budget", () => {
  const { consensus, tree, chain, add } = stalled(1);
  const withheld = add(chain[1], 2);
  for (let slot = 3; slot < 2100; slot++) add(withheld, slot, "whole");
  tree.drop(surplus(consensus));
  assert.ok(tree.unexecuted.size < 2048, `${tree.unexecuted.size} bodies are held`);
});

test("an empty body counts for nothing there, though its header has an inherent", () => {
  const { consensus, chain, add } = stalled(1);
  const withheld = add(chain[1], 2);
  for (let slot = 3; slot < 2100; slot++) add(withheld, slot, "whole", EMPTY);
  assert.equal(surplus(consensus).length, 0);
});
