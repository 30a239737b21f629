/** What a node wants and offers on a busy chain, and while it or its peers are behind (N9, N13). */

import assert from "node:assert/strict";
import { EventEmitter } from "node:events";
import { PassThrough } from "node:stream";
import { test } from "node:test";
import { shortId, ZERO_CHALLENGE, ZERO_HASH } from "../src/core/codec/block.js";
import { Consensus, emptyChain } from "../src/core/consensus/consensus.js";
import { hashOf } from "../src/core/crypto.js";
import { REPORT_PRIORITY } from "../src/core/execution/priority.js";
import type { Message } from "../src/network/messages.js";
import { Offers } from "../src/network/offers.js";
import { Peer } from "../src/network/peer.js";
import { Routes } from "../src/network/routes.js";
import { Wants } from "../src/network/wants.js";
import { FULL_PRESET, genesisHeader } from "./program.js";
import { newPool } from "./toy-pool.js";

const genesis = genesisHeader(FULL_PRESET, ZERO_HASH, [ZERO_HASH]);

/** A node with so many vetted peers, which follow votes. */
function start(count: number) {
  const wallMillis = FULL_PRESET.genesisMillis;
  const begun = { wallMillis, challenge: ZERO_CHALLENGE, isLaunch: false };
  const node = {
    consensus: new Consensus(genesis, emptyChain(genesis), [], begun),
    relays: true,
    load: { standsAside: false },
    executor: { mostTransactions: () => Infinity },
    pool: { leastPriority: () => 0n },
  };
  const told = new Map<Peer, Message<"wants">>();
  const all = Array.from({ length: count }, () => {
    const peer = new Peer(new PassThrough() as never, ZERO_HASH, "dialled", () => {});
    const send = (it: Message<"wants">) => void told.set(peer, it);
    return Object.assign(peer, { status: { round: 1 }, send }) as Peer;
  });
  const chain = { isBusy: false };
  const wants = new Wants(node as never, { connected: new Set(all), on() {} } as never, chain);
  /** After the next U, the places of the peers that were last told so. */
  function wanting(isSo: (told: Message<"wants">) => boolean): number[] {
    wants.onUnit();
    for (const peer of all) wants.tell(peer);
    return [...all.keys()].filter((place) => isSo(told.get(all[place])!));
  }
  return { node, all, chain, wanting };
}

test("on a busy chain it wants the offers of four peers, and of any that asks", () => {
  const { all, chain, wanting } = start(20);
  const offering = () => wanting(({ offers }) => offers);
  assert.equal(offering().length, 8);
  chain.isBusy = true;
  assert.equal(offering().length, 4);
  for (const peer of all.slice(0, 6)) peer.route.asks = true;
  assert.deepEqual(offering().slice(0, 6), [0, 1, 2, 3, 4, 5]);
});

test("peers that are first with votes cannot take all four places", () => {
  const { all, chain, wanting } = start(20);
  chain.isBusy = true;
  for (const place of [0, 1, 2]) all[place].firsts = 1000;
  assert.equal(wanting(({ offers }) => offers).filter((place) => place > 2).length, 2);
});

test("a node that is behind wants only reports, except of a peer that asks", () => {
  const { node, all, wanting } = start(20);
  node.load.standsAside = true;
  all[7].route.asks = true;
  assert.deepEqual(
    wanting(({ leastPriority }) => leastPriority !== REPORT_PRIORITY),
    [7],
  );
  assert.ok(wanting(({ offers }) => offers).includes(7));
});

test("peers that are short of time are its last sources of votes, however early they once were", () => {
  const { all, wanting } = start(20);
  for (const peer of all.slice(4)) {
    peer.wants.leastPriority = REPORT_PRIORITY;
    peer.firsts = 1000;
  }
  const voting = () => wanting(({ members }) => members.length > 0);
  assert.deepEqual(voting(), [0, 1, 2, 3]);
  assert.equal(wanting(({ offers }) => offers).length, 8);
  for (const peer of all) peer.wants.leastPriority = REPORT_PRIORITY;
  assert.equal(voting().length, 4);
});

test("a node that is behind gives a distance of 1, so that askers turn to others", () => {
  const { node, all } = start(1);
  const sent: Message<"route">[] = [];
  all[0].send = (it) => void sent.push(it as Message<"route">);
  const parts = { on() {}, accepted: { on() {}, table: { byHash: new Map() } } };
  const peers = { connected: new Set(all), on() {} };
  const routes = new Routes(Object.assign(node, parts) as never, peers as never, () => false);
  routes["isCentral"] = () => true;
  for (node.load.standsAside of [false, true, false]) routes.review();
  assert.deepEqual(
    sent.map(({ distance, asks }) => `${distance} ${asks}`),
    ["0 false", "1 false", "0 false"],
  );
});

test("a client's payment does not wait with the offers that a node relays", () => {
  const { pool } = newPool();
  const node = { pool, store: { params: FULL_PRESET }, consensus: { slots: { millis: 1, T: 1 } } };
  const peer = { wants: { offers: true, leastPriority: 0n } } as Peer;
  const peers = Object.assign(new EventEmitter(), { connected: [peer] });
  const sent: string[] = [];
  const sendTransactions = (_: Peer, ids: string[]) => sent.push(...ids);
  const sendIds = (_: Peer, __: string, ids: string[]) => sent.push(...ids);
  const gossip = { arrive() {}, holdersOf: () => [], sendTransactions, sendIds };
  const offers = new Offers(node as never, peers as never, gossip as never);
  offers.joined(peer);
  const [relayed, own] = ["a 0 1", "b 0 1"].map((text) => Buffer.from(text));
  pool.submit(relayed, false);
  pool.submit(own, true);
  offers.flush(peer, false);
  assert.deepEqual(sent.splice(0), [shortId(hashOf(own))]);
  peers.emit("turn", peer);
  assert.deepEqual(sent, [shortId(hashOf(relayed))]);
});
