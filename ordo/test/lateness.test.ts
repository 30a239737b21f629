/** What a running node does about late blocks, and a script does not (B7, B8, F9). */

import assert from "node:assert/strict";
import { test } from "node:test";
import { authors } from "../src/core/execution/schedule.js";
import { sealHeader, ZERO_CHALLENGE, ZERO_HASH } from "../src/core/codec/block.js";
import { Consensus, emptyChain } from "../src/core/consensus/consensus.js";
import { fire } from "../src/core/consensus/rules.js";
import type { Status } from "../src/core/consensus/tree-block.js";
import type { KeyPair } from "../src/core/crypto.js";
import type { Node } from "../src/node/node.js";
import { Drafts } from "../src/pairing/drafts.js";
import { SigningLog } from "../src/core/signing/log.js";
import { Signer } from "../src/core/signing/signer.js";
import { FULL_PRESET, genesisHeader } from "./program.js";
import { member } from "./testnet.js";

const members = [0, 1, 2, 3].map(member);
const keys = members.map(({ key }) => key);
const timings = { gossipMillis: 500, widthMillis: 200, heardMillis: 1000 };
const genesis = genesisHeader({ ...FULL_PRESET, slotMillis: 500, timings }, ZERO_HASH, keys);
const authorOf = (slot: number, rank = 0) =>
  members[keys.indexOf(authors(genesis, keys, genesis, slot)[rank])];

/** A launched node with that key, and one child of genesis. */
function holding(pair: KeyPair, slot: number, rank: number, status: Status): Consensus {
  const start = { wallMillis: -1000, challenge: ZERO_CHALLENGE, isLaunch: true, isAdmitted: true };
  const signer = new Signer(pair, new SigningLog(pair.key));
  signer.log.slotFloor = slot;
  const node = new Consensus(genesis, emptyChain(genesis), [signer], start);
  const place = { parentHash: genesis.hash, number: 1, slot, rank, announcement: null };
  node.tree.add(sealHeader({ ...genesis, ...place }, authorOf(slot, rank)), status);
  node.isRunning = true;
  return node;
}

/** The first time after genesis at which that holds, given the effects. */
function timeOf(node: Consensus, holds: (effects: string[]) => boolean): number | undefined {
  for (let millis = 0; millis < 2000; millis++) {
    node.clock.advance(millis, millis + 1000);
    if (holds([...fire(node)].map(({ type }) => type))) return millis;
  }
}

test("a prevote for a block that may have a better rival waits for the next window", () => {
  const prevoteMillis = ([slot, rank]: number[]) =>
    timeOf(holding(members[0], slot, rank, "valid"), (it) => it.includes("voted"));
  assert.deepEqual(
    [
      [1, 0],
      [1, 1],
      [1, 2],
      [2, 0],
    ].map(prevoteMillis),
    [500, 900, 1000, 1200],
  );
});

test("or for the verdict on a better rival that is ready, for a slot more at most", () => {
  function prevoteMillis(status: Status) {
    const node = holding(members[0], 1, 1, "valid");
    node.signers[0].log.slotFloor = 9;
    const place = { parentHash: genesis.hash, number: 1, slot: 1, rank: 0, announcement: null };
    node.tree.add(sealHeader({ ...genesis, ...place }, authorOf(1)), status);
    return timeOf(node, (it) => it.includes("voted"));
  }
  assert.deepEqual((["header", "whole", "rejected"] as const).map(prevoteMillis), [900, 1500, 900]);
});

test("an author waits half a slot for the last block's verdict", () => {
  const buildMillis = (status: Status) =>
    timeOf(holding(authorOf(2), 1, 0, status), (it) => it.includes("build"));
  assert.deepEqual(
    (["header", "whole", "valid", "rejected"] as const).map(buildMillis),
    [1250, 1250, 1000, 1000],
  );
});

test("a node that follows no votes knows no turns, and takes any rank's block at once", () => {
  function headMillis(followsVotes: boolean) {
    const node = holding(member(9), 1, 2, "valid");
    node.turns.follow(followsVotes);
    return timeOf(node, () => node.tree.head.header.number === 1);
  }
  assert.deepEqual([true, false].map(headMillis), [900, 500]);
});

test("a pair's other node drafts after a third of a slot, though T is longer (G6)", () => {
  const consensus = holding(authorOf(2), 1, 0, "valid");
  const drafts = new Drafts({ consensus } as Node, {} as never, () => ({ drafts: false }) as never);
  consensus.mayDraft = (duty) => drafts.mayDraft(duty);
  assert.equal(
    timeOf(consensus, (it) => it.includes("build")),
    1166,
  );
});

test("a block of turn 0 that passes over a slot waits for half a slot at most", () => {
  const node = holding(members[0], 2, 0, "valid");
  Object.assign(node.slots, { width: 500 });
  assert.equal(
    timeOf(node, (it) => it.includes("voted")),
    1250,
  );
});
