/** Anyone can make up headers, and a member can vote for them. Both must stay cheap (F10). */

import assert from "node:assert/strict";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import type { ChainStore } from "../src/chain/store.js";
import { sealHeader, ZERO_CHALLENGE, ZERO_HASH, type Header } from "../src/core/codec/block.js";
import { byteLength } from "../src/core/codec/scale.js";
import { PREVOTE, voteMessage } from "../src/core/codec/votes.js";
import { Consensus, emptyChain } from "../src/core/consensus/consensus.js";
import { REACH, REACH_BYTES } from "../src/core/consensus/tree.js";
import { hashOf } from "../src/core/crypto.js";
import type { Peer } from "../src/network/peer.js";
import { Sync } from "../src/network/sync.js";
import type { Node } from "../src/node/node.js";
import { RoundsStore } from "../src/signing/rounds.js";
import { FULL_PRESET, genesisHeader } from "./program.js";
import { Random } from "./random.js";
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
function addMadeUpChain(node: Consensus, length: number, slot: number, from = 9): Header {
  let tip = { ...genesis, hash: ZERO_HASH, number: from };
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

/** A peer that has this head, and never answers. */
function naming({ hash: head, number: headNumber }: Header, asked: unknown[]): Peer {
  const status = { head, headNumber, finalized: genesis.hash, finalizedNumber: 0, setId: 0 };
  const request = ({ from }: { from: unknown }) => new Promise(() => asked.push(from));
  return { status, justifications: [], request, credit: 0, room: 16 } as unknown as Peer;
}

function pass(consensus: Consensus, peers: Peer[]): void {
  const node = { consensus, tree: consensus.tree, blocks: { isFinal: () => true, trim() {} } };
  new Sync(node as unknown as Node, new Set(peers)).pass();
}

test("only the headers that are named are kept, with their ancestors, and within a budget", () => {
  const consensus = new Consensus(genesis, emptyChain(genesis), [], START);
  const { tree } = consensus;
  const voted = addMadeUpChain(consensus, 3, 1);
  prevote(consensus, 0, voted);
  addMadeUpChain(consensus, 100, 2);
  const asked: unknown[] = [];
  const heads = [3, 4, 5, 6, 7].map((slot) => addMadeUpChain(consensus, 200, slot));
  pass(
    consensus,
    heads.map((head) => naming(head, asked)),
  );
  assert.deepEqual(
    [tree.waiting.size, [...tree.unplaced(voted.hash, voted.number)].length],
    [3 + 4 * 200 + 1, 3],
  );
  assert.deepEqual(asked, Array(1 + 4).fill(ZERO_HASH));
});

test("waiting headers are bounded in bytes, not only in number", () => {
  for (let seed = 0; seed < 6; seed++) {
    const random = new Random(seed);
    const consensus = new Consensus(genesis, emptyChain(genesis), [], START);
    const { tree } = consensus;
    addMadeUpChain(consensus, 1 + random.below(10), 1);
    const peers = Array.from({ length: seed }, (_, index) => {
      return naming(addMadeUpChain(consensus, 150 + random.below(90), 2 + index), []);
    });
    pass(consensus, peers);
    const bytes = byteLength([...tree.waiting.values()].map(({ header }) => header.bytes));
    assert.ok(bytes <= (peers.length > 0 ? 2 ** 25 : 0), `seed ${seed}: ${bytes} bytes wait`);
  }
});

test("strangers' made-up chains, however small each is, push out no vetted peer's", () => {
  const consensus = new Consensus(genesis, emptyChain(genesis), [], START);
  const real = addMadeUpChain(consensus, 200, 1);
  const peers = [2, 3, 4, 5, 6].map((slot) => naming(addMadeUpChain(consensus, 190, slot), []));
  pass(consensus, [...peers, Object.assign(naming(real, []), { isVetted: true })]);
  assert.equal([...consensus.tree.unplaced(real.hash, real.number)].length, 200);
});

test("a made-up chain whose numbers do not fall is not kept", () => {
  const consensus = new Consensus(genesis, emptyChain(genesis), [], START);
  let tip = { ...genesis, hash: ZERO_HASH };
  for (let added = 0; added < 500; added++) {
    tip = sealHeader({ ...genesis, parentHash: tip.hash, number: 9, slot: 1 }, members[0]);
    consensus.tree.add(tip, "header");
  }
  pass(consensus, [naming(tip, [])]);
  assert.equal(consensus.tree.waiting.size, 2);
});

test("what a vote needs is kept whatever else is claimed, and no more is", () => {
  const node = new Consensus(genesis, emptyChain(genesis), [], START);
  const [near, far] = [addMadeUpChain(node, 55, 1), addMadeUpChain(node, 56, 2)];
  assert.deepEqual([near.number, far.number], [REACH, REACH + 1]);
  prevote(node, 0, near);
  prevote(node, 1, far);
  const asked: unknown[] = [];
  pass(node, [naming(genesis, asked)]);
  const fitting = Math.floor(REACH_BYTES / near.bytes.length);
  const kept = () => [...node.tree.needs(near.hash, near.number)].length;
  assert.deepEqual([node.tree.waiting.size, kept(), asked], [fitting + 1, fitting, []]);

  const heads = Array.from({ length: 420 }, (_, index) => addMadeUpChain(node, 2, 3 + index));
  pass(
    node,
    [near, ...heads].map((head) => Object.assign(naming(head, []), { isVetted: true })),
  );
  assert.equal(kept(), fitting);
});

test("only the chains of votes that stand are saved, and a dead one only while a vote needs it", async (context) => {
  const folder = mkdtempSync(join(tmpdir(), "ordo-rounds-"));
  context.after(() => rmSync(folder, { recursive: true }));
  const open = () => RoundsStore.open(folder, { finalized: genesis } as ChainStore);
  const node = new Consensus(genesis, emptyChain(genesis), [], START);
  const [orphan, dead] = [addMadeUpChain(node, 2, 1), addMadeUpChain(node, 2, 2, 0)];
  node.tree.place();
  for (const [index, tip] of [orphan, dead].entries()) prevote(node, index, tip);
  async function savedIn(round: number) {
    node.enterRound(round);
    const store = await open();
    await store.save(node).then(() => store.close());
    const again = await open();
    await again.close();
    return new Set(again.loaded!.blocks.map(({ header }) => header.hash));
  }
  assert.deepEqual(await savedIn(2), new Set([dead.hash, dead.parentHash]));
  assert.deepEqual(await savedIn(3), new Set());
});
