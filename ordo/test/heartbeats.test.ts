/** Every held heartbeat goes to every follower that is not known to have it (N8). */

import assert from "node:assert/strict";
import { EventEmitter } from "node:events";
import { test } from "node:test";
import { ZERO_CHALLENGE, ZERO_HASH } from "../src/core/codec/block.js";
import {
  foldOf,
  heartbeatMessage,
  TRUSTED,
  VOTING,
  type Heartbeat,
} from "../src/core/codec/votes.js";
import { Consensus, emptyChain } from "../src/core/consensus/consensus.js";
import { HeartbeatGossip } from "../src/network/heartbeats.js";
import type { Frames } from "../src/network/link.js";
import { decodeMessage, type Message } from "../src/network/messages.js";
import { RollGossip } from "../src/network/rolls.js";
import { FULL_PRESET, genesisHeader } from "./program.js";
import { member } from "./testnet.js";

const MEMBERS = [...Array(40).keys()];
const keys = MEMBERS.map((index) => member(index).key);
const genesis = genesisHeader({ ...FULL_PRESET, genesisMillis: 0 }, ZERO_HASH, keys);
const FRAME_HEADER_BYTES = 3;

function beatOf(index: number, slot = 10, round = 1, changes: Partial<Heartbeat> = {}): Heartbeat {
  const beat = {
    setId: 0,
    round,
    slot,
    head: ZERO_HASH,
    challenge: ZERO_CHALLENGE,
    standing: VOTING,
    ...changes,
  };
  const pair = member(index);
  return { ...beat, key: pair.key, signature: pair.sign(heartbeatMessage(genesis.hash, beat)) };
}

/** A node with no key, in slot 10. Its peers want nothing. */
function start() {
  const wallMillis = 10 * FULL_PRESET.slotMillis;
  const begun = { wallMillis, challenge: ZERO_CHALLENGE, isLaunch: false };
  const consensus = new Consensus(genesis, emptyChain(genesis), [], begun);
  const peers = Object.assign(new EventEmitter(), { connected: new Set() });
  const node = { consensus, on() {}, wake() {} } as never;
  const gossip = new HeartbeatGossip(node, peers as never);
  new RollGossip(node, peers as never, gossip);
  function connect(round = 1) {
    const heard: Heartbeat[] = [];
    const peer = {
      status: { setId: 0, round },
      allowance: { wantedBytes: 2 ** 20 },
      isClogged: false,
      knows: () => false,
      send({ frames }: Frames) {
        const bytes = Buffer.concat(frames).subarray(FRAME_HEADER_BYTES);
        heard.push(...(decodeMessage(bytes) as Message<"heartbeats">).heartbeats);
      },
      says: (...heartbeats: Heartbeat[]) => peers.emit("heartbeats", peer, { heartbeats }),
      moves(status: { setId: number; round: number }) {
        const earlier = peer.status;
        peer.status = status;
        peers.emit("status", peer, earlier);
      },
      /** How many it has been sent since it was last asked. */
      hears: () => (gossip.flush(), heard.splice(0).length),
    };
    peers.connected.add(peer);
    peers.emit("status", peer);
    return peer;
  }
  return { connect, peers, consensus };
}

test("however many are held, each goes once to each follower but those that sent it", () => {
  const { connect } = start();
  const [source, echo, follower, resting] = [connect(), connect(), connect(), connect(0)];
  source.says(...MEMBERS.map((index) => beatOf(index)));
  echo.says(beatOf(0), beatOf(1));
  assert.deepEqual(
    [source, echo, follower, resting].map((it) => it.hears()),
    [0, 38, 40, 0],
  );
  echo.says(beatOf(2));
  assert.equal(follower.hears(), 0);
  source.says(beatOf(0, 10, 2));
  assert.equal(follower.hears(), 1, "a twin's second one goes too");
});

test("all go to a peer that connects, starts to follow or changes set, and none for a new round", () => {
  const { connect } = start();
  const [source, resting] = [connect(), connect(0)];
  source.says(...MEMBERS.map((index) => beatOf(index)));
  assert.equal(connect().hears(), 40);
  const heardAfter = (setId: number, round: number) => (
    resting.moves({ setId, round }),
    resting.hears()
  );
  assert.deepEqual([heardAfter(0, 1), heardAfter(0, 2), heardAfter(1, 1)], [40, 0, 40]);
});

test("past six of a key, the rest wait for the next U, and go if they are still held", () => {
  const { connect, peers } = start();
  const [source, follower] = [connect(), connect()];
  const heard = [9, 10, 11].map((slot) => {
    source.says(...[1, 2, 3].map((round) => beatOf(0, slot, round)));
    return follower.hears();
  });
  assert.deepEqual(heard, [3, 3, 0]);
  peers.emit("unit");
  assert.equal(follower.hears(), 3);
});

test("they wait for a congested link, which then gets only those that are still held", () => {
  const { connect } = start();
  const [source, follower] = [connect(), connect()];
  follower.isClogged = true;
  source.says(beatOf(0, 9), beatOf(1));
  assert.equal(follower.hears(), 0);
  source.says(beatOf(0));
  follower.isClogged = false;
  assert.equal(follower.hears(), 2);
});

test("a roll is worked out from its maker's heartbeat, if that names the list of the waiting", () => {
  const { connect, consensus } = start();
  const maker = keys.indexOf(consensus.rolls["makerOf"](10));
  const values = ["01", "02"].map((it) => `0x${it.repeat(16)}`);
  const source = connect();
  const waiting = (challenge: string, index: number) =>
    beatOf((maker + 1 + index) % keys.length, 10, 1, { standing: TRUSTED, challenge });
  source.says(...values.map(waiting));
  const naming = (list: string[]) => ({ head: ZERO_HASH.slice(0, 34) + foldOf(list).slice(2) });
  source.says(beatOf(maker, 10, 1, naming(values.slice(1))));
  assert.equal(consensus.rolls.all.length, 0);
  source.says(beatOf(maker, 10, 1, naming(values)));
  assert.deepEqual(
    consensus.rolls.all.map((it) => it.values),
    [values],
  );
});
