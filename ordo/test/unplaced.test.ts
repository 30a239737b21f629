/** Anyone can make up headers, and a member can vote for them. Both must stay cheap (F10). */

import assert from "node:assert/strict";
import { test } from "node:test";
import type { ChainStore } from "../src/chain/store.js";
import {
  genesisHeader,
  sealHeader,
  ZERO_CHALLENGE,
  ZERO_HASH,
  type Header,
} from "../src/codec/block.js";
import { PREVOTE, voteMessage } from "../src/codec/votes.js";
import { Consensus, nothingSaved } from "../src/consensus/consensus.js";
import { hashOf } from "../src/crypto.js";
import { Records } from "../src/node/records.js";
import { FULL_PRESET } from "./program.js";
import { member } from "./testnet.js";

const START = { wallMillis: 0, challenge: ZERO_CHALLENGE, isLaunch: false };
const members = [0, 1, 2, 3].map(member);
const genesis = genesisHeader(
  FULL_PRESET,
  ZERO_HASH,
  members.map(({ key }) => key),
);
const announcement = Array.from({ length: 1000 }, (_, index) => hashOf(Buffer.from(`${index}`)));

/** Gives the tip of a chain of 40 KB headers, which hangs from nothing. */
function addMadeUpChain(node: Consensus, length: number, slot: number): Header {
  let tip = { ...genesis, hash: ZERO_HASH, number: 9 };
  for (let added = 0; added < length; added++) {
    const place = { parentHash: tip.hash, number: tip.number + 1, slot };
    tip = sealHeader({ ...genesis, ...place, announcement }, members[0]);
    node.tree.add(tip, "header");
  }
  return tip;
}

function prevote(node: Consensus, index: number, { hash, number }: Header): void {
  const ballot = { kind: PREVOTE, targetHash: hash, targetNumber: number, ...node.position };
  const { key } = members[index];
  assert.ok(node.takeVote({ ...ballot, key, signature: members[index].sign(voteMessage(ballot)) }));
}

test("waiting headers are bounded in bytes, not only in number", () => {
  const node = new Consensus(genesis, nothingSaved(genesis), [], START);
  addMadeUpChain(node, 10, 1);
  node.tree.shed(1000, 500_000);
  assert.equal(node.tree.waiting.size, 10);
  addMadeUpChain(node, 10, 2);
  node.tree.shed(1000, 500_000);
  assert.equal(node.tree.waiting.size, 0);
});

test("a vote for a long made-up chain is saved with little of it, and crowds out no other", async () => {
  const node = new Consensus(genesis, nothingSaved(genesis), [], START);
  prevote(node, 0, addMadeUpChain(node, 100, 1));
  const other = addMadeUpChain(node, 2, 2);
  prevote(node, 1, other);
  let saved: string[] = [];
  const store = {
    write: (_: unknown, __: string, { unplaced }: { unplaced: Header[] }) => {
      saved = unplaced.map(({ hash }) => hash);
    },
    sync() {},
  };
  await new Records(store as unknown as ChainStore).saveProgress(node);
  assert.ok(saved.length < 30, `${saved.length} were saved`);
  assert.ok(saved.includes(other.hash) && saved.includes(other.parentHash));
});
