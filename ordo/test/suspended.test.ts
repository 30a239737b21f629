/** A suspended machine's timer stands still, so it wakes in an old slot (S4.1). */

import assert from "node:assert/strict";
import { test } from "node:test";
import { sealHeader, ZERO_CHALLENGE, ZERO_HASH, type Header } from "../src/codec/block.js";
import { PRECOMMIT, PREVOTE, voteMessage } from "../src/codec/votes.js";
import { Consensus, emptyChain } from "../src/consensus/consensus.js";
import { fire } from "../src/consensus/rules.js";
import { SigningLog } from "../src/signing/log.js";
import { Signer } from "../src/signing/signer.js";
import { FULL_PRESET, genesisHeader } from "./program.js";
import { member } from "./testnet.js";

const [other, own] = [member(0), member(1)];
const genesis = genesisHeader(FULL_PRESET, ZERO_HASH, [other.key]);
const childOf = ({ hash: parentHash, number }: Header, slot: number) =>
  sealHeader({ ...genesis, parentHash, number: number + 1, slot, announcement: null }, other);
const finalized = childOf(genesis, 1);

/**
 * It sleeps in slot 1, wakes with its wall clock in that slot, and learns that round 5 ended on a
 * block of slot 40. F moves if the block is valid, and otherwise the node only jumps.
 */
function isPassedOver(wallSlot: number, status: "valid" | "header"): boolean {
  const signer = new Signer(own, new SigningLog(own.key));
  const start = { wallMillis: FULL_PRESET.slotMillis, challenge: ZERO_CHALLENGE, isLaunch: false };
  const node = new Consensus(genesis, { ...emptyChain(genesis), finalized }, [signer], start);
  signer.startVoting();
  node.caughtUp = true;
  node.clock.advance(wallSlot * FULL_PRESET.slotMillis, 0);
  const header = childOf(finalized, 40);
  node.tree.add(header, status);
  for (const kind of [PREVOTE, PRECOMMIT]) {
    const ballot = { kind, targetHash: header.hash, targetNumber: 2, setId: node.set.id, round: 5 };
    node.takeVote({ ...ballot, key: other.key, signature: other.sign(voteMessage(ballot)) });
  }
  Array.from(fire(node));
  assert.equal(node.rounds.current, 6);
  return node.passes(signer);
}

test("a key is passed over by the slot of the new F, or of the ghost, if its wall clock is as late", () => {
  assert.deepEqual([isPassedOver(41, "valid"), isPassedOver(41, "header")], [true, true]);
  assert.deepEqual([isPassedOver(1, "valid"), isPassedOver(1, "header")], [false, false]);
});
