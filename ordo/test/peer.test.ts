/** Bounds that must not catch an honest peer (N3, N4), on a socket that the test feeds. */

import assert from "node:assert/strict";
import { Duplex } from "node:stream";
import { test } from "node:test";
import { setImmediate as breathe } from "node:timers/promises";
import type { TLSSocket } from "node:tls";
import { genesisHeader, sealHeader, ZERO_HASH } from "../src/codec/block.js";
import { frame } from "../src/network/link.js";
import type { Message } from "../src/network/messages.js";
import { Peer } from "../src/network/peer.js";
import { SHARES } from "../src/steps.js";
import { FULL_PRESET } from "./program.js";
import { member, until } from "./testnet.js";

function connect() {
  const socket = new Duplex({ read() {}, write: (_, __, done) => done() });
  const peer = new Peer(socket as TLSSocket, "", undefined, (_, message) => {
    if ("id" in message) peer.takeAnswer(message as Message<"blocks">);
  });
  return { peer, socket };
}

test("a peer may pass on the most crowded blocks that a faulty member can seal", async () => {
  const { peer, socket } = connect();
  const announcement = [member(0).key];
  const genesis = genesisHeader(FULL_PRESET, ZERO_HASH, announcement);
  const header = sealHeader({ ...genesis, number: 1, slot: 1, announcement }, member(0));
  const body = Array(65_535).fill(Buffer.of(0));
  const blocks = Array(16).fill({ header, body, justification: null });
  const answer = peer.request({ type: "getBlocks", from: header.hash, count: 16, bodies: true });
  for (const bytes of frame({ type: "blocks", id: 0, blocks }).frames) socket.push(bytes);
  assert.equal((await answer)?.blocks.length, 16, peer.closedBy);
});

test("a peer is not silent while it waits for its turn, or is part way through a message", async (context) => {
  const { peer, socket } = connect();
  const clock = context.mock.method(performance, "now", () => 1e9);
  assert.ok(peer.silentMillis > 60_000);
  SHARES.strangers.charge(10);
  socket.push(Buffer.of(1, 1, 0, 11));
  await breathe();
  clock.mock.mockImplementation(() => 2e9);
  assert.equal(peer.silentMillis, 0);

  await until("it has had its turn", () => !socket.isPaused());
  clock.mock.mockImplementation(() => 2e9 + 7);
  assert.equal(peer.silentMillis, 7);
});
