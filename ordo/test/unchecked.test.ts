/** Votes that wait for another thread's verdict. */

import assert from "node:assert/strict";
import { EventEmitter } from "node:events";
import { PassThrough } from "node:stream";
import { test } from "node:test";
import { Worker } from "node:worker_threads";
import { ZERO_CHALLENGE, ZERO_HASH } from "../src/core/codec/block.js";
import { PREVOTE, voteMessage } from "../src/core/codec/votes.js";
import { Consensus, emptyChain } from "../src/core/consensus/consensus.js";
import { toBitmap } from "../src/network/members.js";
import { Peer } from "../src/network/peer.js";
import { VoteGossip } from "../src/network/votes.js";
import { FULL_PRESET, genesisHeader } from "./program.js";
import { member, until } from "./testnet.js";

const pairs = Array.from({ length: 200 }, (_, index) => member(index));
const keys = pairs.map(({ key }) => key);
const genesis = genesisHeader({ ...FULL_PRESET, slotMillis: 300 }, ZERO_HASH, keys);

function start() {
  const begun = { wallMillis: 2 ** 42, challenge: ZERO_CHALLENGE, isLaunch: false };
  const consensus = new Consensus(genesis, emptyChain(genesis), [], begun);
  const { rounds, set } = consensus;
  const peers = Object.assign(new EventEmitter(), { connected: [] });
  const node = { consensus, wakes: 0, on() {}, now() {}, wake: () => node.wakes++ };
  new VoteGossip(node as never, peers as never);
  const ballot = { ...consensus.position, kind: PREVOTE, targetHash: ZERO_HASH, targetNumber: 0 };
  /** From a new vetted peer. */
  function send(members: number[], forged?: number): Peer {
    const peer = new Peer(new PassThrough() as never, ZERO_HASH, "dialled", () => {});
    const signatures = members.map((it) =>
      pairs[it === forged ? 199 : it].sign(voteMessage(ballot)),
    );
    const bits = toBitmap(set.bitsOf(members.map((it) => keys[it])), keys.length);
    peers.emit("votes", peer, { ...ballot, have: bits, included: bits, signatures });
    return peer;
  }
  const holds = (count: number) => until("they are held", () => rounds.votes(1).length === count);
  return { node, rounds, send, holds };
}

test("copies of a vote are checked once, and count for the first sender", async (context) => {
  const { mock } = context.mock.method(Worker.prototype, "postMessage");
  const { send, holds } = start();
  const peers = [send([0, 1]), send([1, 2]), send([0, 2])];
  await holds(3);
  const jobs = mock.calls.flatMap(({ arguments: [job] }) => job.keys?.length ?? []);
  assert.deepEqual(
    [jobs, peers.map(({ firsts }) => firsts)],
    [
      [2, 1],
      [2, 1 - 2 / keys.length, 0],
    ],
  );
});

test("a forger hides no true vote, and each sender of its forgery is dropped", async () => {
  const { rounds, send, holds } = start();
  const peers = [send([0, 1, 2], 1), send([1], 1), send([1, 2])];
  await holds(3);
  assert.deepEqual(
    peers.map(({ closedBy }) => !!closedBy),
    [true, true, false],
  );
  for (const vote of rounds.votes(1)) {
    assert.deepEqual(vote.signature, pairs[keys.indexOf(vote.key)].sign(voteMessage(vote)));
  }
});

test("the rules are woken by the vote that completes a quorum, and by no other", async () => {
  const { node, rounds, send, holds } = start();
  const { t } = rounds.set;
  const wakes = [];
  for (const count of [t - 1, t, t + 1]) {
    send([...Array(count).keys()]);
    await holds(count);
    wakes.push(node.wakes);
  }
  assert.deepEqual(wakes, [0, 1, 1]);
});
