/** An incoming key's calls go to every peer, though no Wants can name it (S7, N8). */

import assert from "node:assert/strict";
import { EventEmitter } from "node:events";
import { test } from "node:test";
import { sealHeader, ZERO_CHALLENGE, ZERO_HASH } from "../src/core/codec/block.js";
import { heartbeatMessage, TRUSTED } from "../src/core/codec/votes.js";
import { Consensus, emptyChain } from "../src/core/consensus/consensus.js";
import { HeartbeatGossip } from "../src/network/heartbeats.js";
import type { Peer } from "../src/network/peer.js";
import type { Peers } from "../src/network/peers.js";
import type { Node } from "../src/node/node.js";
import { FULL_PRESET, genesisHeader } from "./program.js";
import { member } from "./testnet.js";

test("a call is relayed, also to a peer that connects while it is held", (context) => {
  const [old, incoming] = [member(0), member(1)];
  const genesis = genesisHeader(FULL_PRESET, ZERO_HASH, [old.key]);
  const start = { wallMillis: FULL_PRESET.slotMillis, challenge: ZERO_CHALLENGE, isLaunch: false };
  const consensus = new Consensus(genesis, emptyChain(genesis), [], start);
  const place = { parentHash: genesis.hash, number: 1, slot: 1, announcement: [incoming.key] };
  consensus.tree.add(sealHeader({ ...genesis, ...place }, old), "valid");
  consensus.tree.place();

  const sends = [0, 1, 2].map(() => context.mock.fn());
  const [caller, early, late] = sends.map((send) => {
    const wishes = { wants: { members: 0n }, allowance: { wantedBytes: 2 ** 20 } };
    return {
      ...wishes,
      status: consensus.position,
      knownVotes: new Map(),
      send,
    } as unknown as Peer;
  });
  const node = Object.assign(new EventEmitter(), { consensus, wake() {} });
  const peers = Object.assign(new EventEmitter(), { connected: new Set([caller, early]) });
  const gossip = new HeartbeatGossip(node as unknown as Node, peers as unknown as Peers);
  const said = { slot: 1, head: ZERO_HASH, challenge: ZERO_CHALLENGE, standing: TRUSTED };
  const beat = { ...consensus.position, ...said };
  const signature = incoming.sign(heartbeatMessage(genesis.hash, beat));
  const heartbeats = [{ ...beat, key: incoming.key, signature }];
  gossip.take(caller, { heartbeats });
  gossip.flush();
  peers.connected.add(late);
  peers.emit("status", late);
  gossip.flush();
  assert.deepEqual(
    sends.map(({ mock }) => mock.callCount()),
    [0, 1, 1],
  );
});
