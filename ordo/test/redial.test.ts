/** In a stall a boot name is dialled again, whatever blocks its peer has (N5). */

import assert from "node:assert/strict";
import { EventEmitter } from "node:events";
import { test } from "node:test";
import { sealHeader, ZERO_CHALLENGE, ZERO_HASH, type Hash } from "../src/core/codec/block.js";
import { Consensus, emptyChain } from "../src/core/consensus/consensus.js";
import { identityOf, newIdentityKey } from "../src/network/identity.js";
import { Peers } from "../src/network/peers.js";
import { FULL_PRESET, genesisHeader } from "./program.js";
import { member } from "./testnet.js";

const NAME = "boot.test:1";
const genesis = genesisHeader(FULL_PRESET, ZERO_HASH, [member(0).key]);
const wallMillis = FULL_PRESET.genesisMillis + 100 * FULL_PRESET.slotMillis;
const begun = { wallMillis, challenge: ZERO_CHALLENGE, isLaunch: false };
const consensus = new Consensus(genesis, emptyChain(genesis), [], begun);
const [older, old, recent] = [10, 94, 95].map((slot) => {
  const { hash: parentHash, number } = consensus.tree.head.header;
  const place = { parentHash, number: number + 1, slot, announcement: null };
  const header = sealHeader({ ...genesis, ...place }, member(0));
  consensus.tree.add(header, "valid");
  consensus.tree.place();
  return header.hash;
});

function redials(head: Hash, finalized = genesis.hash): boolean {
  const config = { bootNodes: [NAME], pinned: [] };
  const node = Object.assign(new EventEmitter(), { config, consensus });
  const peers = new Peers(node as never, identityOf(newIdentityKey()), () => ({}) as never);
  const dialledMillis = performance.now() - 20_000;
  Object.assign(peers["book"].contacts.get(NAME)!, { identity: ZERO_HASH, dialledMillis });
  peers.connected.add({ identity: ZERO_HASH, status: { head, finalized } } as never);
  let hasDialled = false;
  peers["dial"] = () => void (hasDialled = true);
  peers["redialNames"]();
  return hasDialled;
}

test("it is dialled again if its peer lacks only blocks of the last 5U", () => {
  assert.deepEqual([redials(recent), redials(old)], [true, true]);
});

test("and also if its peer stays behind for good", () => {
  assert.equal(redials(older, older), true);
});
