/** In a stall a node with no key holds heartbeats, and so relays them, whatever its clock says (S7.2). */

import assert from "node:assert/strict";
import { test } from "node:test";
import { ZERO_CHALLENGE, ZERO_HASH } from "../src/core/codec/block.js";
import { VOTING, type Heartbeat } from "../src/core/codec/votes.js";
import { Consensus, emptyChain } from "../src/core/consensus/consensus.js";
import { SigningLog } from "../src/core/signing/log.js";
import { Signer } from "../src/core/signing/signer.js";
import { FULL_PRESET, genesisHeader } from "./program.js";
import { member } from "./testnet.js";

const keys = [0, 1].map((index) => member(index).key);
const genesis = genesisHeader(FULL_PRESET, ZERO_HASH, keys);

function holdsFarBeat(signers: Signer[], stalledUnits: number): boolean {
  const begun = { wallMillis: 2 ** 42, challenge: ZERO_CHALLENGE, isLaunch: false };
  const node = new Consensus(genesis, emptyChain(genesis), signers, begun);
  const millis = stalledUnits * node.slots.U;
  node.clock.advance(begun.wallMillis + millis, millis);
  const beat = { ...node.position, slot: 5, head: genesis.hash, challenge: ZERO_CHALLENGE };
  node.takeHeartbeat({ ...beat, standing: VOTING, key: keys[1] } as Heartbeat, true);
  node.heartbeats.keepTime();
  return node.heartbeats.all.length > 0;
}

test("it holds one of a far slot only in a stall, and only if it has no key", () => {
  const signer = new Signer(member(0), new SigningLog(keys[0]));
  const outcomes = [holdsFarBeat([], 3), holdsFarBeat([], 2), holdsFarBeat([signer], 3)];
  assert.deepEqual(outcomes, [true, false, false]);
});
