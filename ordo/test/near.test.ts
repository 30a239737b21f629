/** Round trips, and asking near peers (N16). */

import assert from "node:assert/strict";
import { EventEmitter } from "node:events";
import { PassThrough } from "node:stream";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { sealHeader, shortId, ZERO_HASH } from "../src/core/codec/block.js";
import { bytes, fromHex } from "../src/core/codec/scale.js";
import { Slots } from "../src/core/consensus/slots.js";
import { blake2b, hashOf } from "../src/core/crypto.js";
import { Announces } from "../src/network/announces.js";
import type { Frames } from "../src/network/link.js";
import { decodeMessage, type Message } from "../src/network/messages.js";
import { Peer } from "../src/network/peer.js";
import { Pings } from "../src/network/pings.js";
import { TransactionGossip } from "../src/network/transactions.js";
import { FULL_PRESET, genesisHeader } from "./program.js";
import { member } from "./testnet.js";

const slots = new Slots(FULL_PRESET);
const ids = (...bytes: number[]) => bytes.map((it) => shortId(hashOf(Buffer.of(it))));

function peerAt(roundTripMillis?: number, dialled: string | null = "dialled") {
  const peer = new Peer(new PassThrough() as never, ZERO_HASH, dialled ?? undefined, () => {});
  const sent: any[] = [];
  const decoded = ({ frames }: Frames) =>
    decodeMessage(Buffer.concat(frames.map((it) => it.subarray(3))));
  const send = (it: Message | Frames) => void sent.push("frames" in it ? decoded(it) : it);
  return Object.assign(peer, { roundTripMillis, sent, send, knows: () => true, status: {} });
}

function start() {
  const peers = Object.assign(new EventEmitter(), { connected: new Set<Peer>() });
  const pool = { on() {}, find() {}, entries: new Map(), arrivals: { hasten() {} } };
  const consensus = { slots, slot: 1, clock: { timerUnit: 0 } };
  const parts = { consensus, pool, relays: true, tree: { get: () => true } };
  const node = Object.assign(new EventEmitter(), parts) as never;
  return { node, peers, gossip: new TransactionGossip(node, peers as never) };
}

test("a ping is answered, and only the answer to the last gives a round trip", async () => {
  const { node, peers } = start();
  new Pings(node, peers as never);
  const peer = peerAt();
  for (const event of ["joined", "turn"]) peers.emit(event, peer);
  const other = { type: "ping", value: "0x0102030405060708", isAnswer: true };
  for (const isAnswer of [true, false]) peers.emit("ping", peer, { ...other, isAnswer });
  assert.deepEqual([peer.roundTripMillis, peer.sent.slice(1)], [undefined, [other]]);
  await sleep(30);
  peers.emit("ping", peer, { ...peer.sent[0], isAnswer: true });
  assert.ok(peer.roundTripMillis! > 20 && !peer.isNear);
});

test("a near peer is asked for what a far one was, unless it is a stranger", () => {
  const { peers } = start();
  const [far, near, nearer] = [peerAt(2000), peerAt(5), peerAt(1)];
  const others = [peerAt(2000), peerAt(), peerAt(1, null)];
  const offer = (peer: Peer, ids: string[]) => peers.emit("haveTransactions", peer, { ids });
  for (const peer of [far, ...others]) offer(peer, ids(1, 2));
  offer(near, ids(2, 3));
  offer(nearer, ids(1, 2, 3));
  const asked = [far, ...others, near, nearer].map(({ sent }) => sent.flatMap((it) => it.ids));
  assert.deepEqual(asked, [ids(1, 2), [], [], [], ids(2, 3), ids(1)]);
  assert.equal(far.ledger.missUnits, 0);
});

test("a near peer gets short ids, and a far one the newest transactions whole", async () => {
  const { node, peers, gossip } = start();
  const body = [0, 1, 2].map((it) => bytes().write(Buffer.alloc(15_000, it)));
  for (const index of [1, 2, 0]) await sleep(2, gossip.arrive(shortId(hashOf(body[index]))));
  const takers = [peerAt(5), peerAt(100)];
  for (const peer of takers) peers.connected.add(peer).forEach((it) => (it.wants.entries = true));
  const genesis = genesisHeader(FULL_PRESET, ZERO_HASH, [member(0).key]);
  const header = sealHeader({ ...genesis, number: 1, slot: 1, announcement: null }, member(0));
  new Announces(node, peers as never, gossip, {} as never).announce(header, body);
  assert.deepEqual(
    takers.map(({ sent }) => sent[0].entries.map(Buffer.isBuffer)),
    [
      [false, false, false],
      [true, false, true],
    ],
  );
  const check = blake2b(Buffer.concat([header.hash, hashOf(body[1])].map(fromHex)));
  const entry = shortId(hashOf(body[1])) + check.toString("hex", 0, 2);
  assert.deepEqual(takers[1].sent[0].entries, [body[0], entry, body[2]]);
});
