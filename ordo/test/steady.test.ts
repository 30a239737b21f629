/** Whether a key behind a signer waits for a standby (G8.2). Scripts have no signer. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { sealHeader, ZERO_CHALLENGE, ZERO_HASH } from "../src/codec/block.js";
import { PREVOTE } from "../src/codec/votes.js";
import { Consensus, emptyChain } from "../src/consensus/consensus.js";
import type { Steady } from "../src/consensus/lease.js";
import { contest } from "../src/consensus/returning.js";
import { ToldLog } from "../src/signing/log.js";
import { Signer } from "../src/signing/signer.js";
import { FULL_PRESET, genesisHeader } from "./program.js";
import { member } from "./testnet.js";

const { key } = member(0);
const genesis = genesisHeader(FULL_PRESET, ZERO_HASH, [key]);

/** Its key is voting from slot 0 on. */
function voting() {
  const signer = new Signer(undefined, new ToldLog(key));
  const start = { wallMillis: 0, challenge: ZERO_CHALLENGE, isLaunch: false };
  const node = new Consensus(genesis, emptyChain(genesis), [signer], start);
  const { clock, lease, slots, tree } = node;
  function tick(slot: number, millis = 0): void {
    clock.advance(slot * slots.millis + millis, slot * slots.millis + millis);
    contest(node);
  }
  /** F moves to a block of the current slot, and nobody is judged. */
  function follow(): void {
    const { hash: parentHash, number } = tree.finalized.header;
    const place = { parentHash, number: number + 1, slot: clock.slot, announcement: null };
    const header = sealHeader({ ...genesis, ...place }, member(0));
    tree.add(header, "valid");
    tree.place();
    tree.finalize(tree.get(header.hash)!);
    lease.renew();
  }
  signer.startVoting();
  tick(0);
  return { node, signer, lease, tick, follow, isSteady: () => lease.steady.keys.length > 0 };
}

test("a key is steady once it has been voting for 20 slots with no break", () => {
  const { signer, tick, isSteady } = voting();
  tick(20, -1);
  assert.equal(isSteady(), false);
  tick(20);
  assert.equal(isSteady(), true);
  signer.fallSilent();
  tick(21);
  signer.startVoting();
  for (const slot of [22, 41]) tick(slot);
  assert.equal(isSteady(), false);
});

/** A key is passed over in round 1, as F moves to slot 30. Its node is then in round 2. */
function waitsDespite(word: Partial<Steady>): boolean {
  const { node, signer, lease, tick, follow, isSteady } = voting();
  tick(30);
  lease.noteEnd(node.position, genesis);
  follow();
  node.enterRound(2);
  lease.partners = { ...node.position, finalizedSlot: 30, keys: [key], ...word };
  tick(31);
  assert.equal(isSteady(), lease.allows(signer));
  return !isSteady();
}

test("a partner's word ends the wait only for its keys, and if it has come as far", () => {
  const words = [{}, { keys: [] }, { round: 1 }, { finalizedSlot: 29 }];
  assert.deepEqual(words.map(waitsDespite), [false, true, true, true]);
});

/** The connection ends in slot 30, and a round ends so many slots later, with F in that slot. */
function isPassedOver(slots: number, wishes: "before" | "after", isBack = false): boolean {
  const { node, signer, lease, tick, follow } = voting();
  const prevote = { ...node.position, kind: PREVOTE, targetHash: ZERO_HASH, targetNumber: 1 };
  tick(30);
  if (wishes === "before") lease.noteVote(key, prevote);
  lease.noteService(false);
  lease.noteVote(key, prevote);
  tick(30 + slots);
  follow();
  if (isBack) lease.noteService(true);
  lease.noteEnd(node.position, genesis);
  return !lease.allows(signer);
}

test("a key is passed over after 13 slots with no signer, and its wishes in them do not count", () => {
  assert.equal(isPassedOver(13, "after"), true);
  assert.equal(isPassedOver(12, "after"), false);
  assert.equal(isPassedOver(13, "before"), false);
  assert.equal(isPassedOver(13, "after", true), false);
});

test("a key passes once a round ends while it has no signer, whatever the partner says", () => {
  const { node, signer, lease, tick } = voting();
  lease.noteEnd(node.position, genesis);
  assert.equal(node.passes(signer), false);
  lease.noteService(false);
  lease.noteEnd(node.position, genesis);
  lease.noteService(true);
  lease.partners = { ...node.position, finalizedSlot: 0, keys: [key] };
  tick(1);
  assert.deepEqual([node.passes(signer), lease.allows(signer)], [true, true]);
});

test("a pair's key does not yield for a seal that its node was not told of", () => {
  const { node, signer, lease, tick } = voting();
  const place = { parentHash: genesis.hash, number: 1, slot: 1, announcement: null };
  node.tree.add(sealHeader({ ...genesis, ...place }, member(0)), "valid");
  node.tree.place();
  tick(1);
  assert.equal(lease.allows(signer), true);
});
