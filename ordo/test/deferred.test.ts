/** Votes that a node has no time for keep it from nothing that lies behind them (N13). */

import assert from "node:assert/strict";
import { EventEmitter } from "node:events";
import { PassThrough } from "node:stream";
import { mock, test } from "node:test";
import { quickest } from "../src/core/batches.js";
import { ZERO_CHALLENGE, ZERO_HASH } from "../src/core/codec/block.js";
import { PREVOTE, voteMessage } from "../src/core/codec/votes.js";
import { Consensus, emptyChain } from "../src/core/consensus/consensus.js";
import { Peer } from "../src/network/peer.js";
import { VoteGossip } from "../src/network/votes.js";
import { FULL_PRESET, genesisHeader } from "./program.js";
import { member, until } from "./testnet.js";

const ROUNDS = 40;
const pairs = Array.from({ length: 600 }, (_, index) => member(index));
const keys = pairs.map(({ key }) => key);
const genesis = genesisHeader(FULL_PRESET, ZERO_HASH, keys);

/** However quick this machine is, the node's clock shows a tenth of a millisecond more for each check. */
let checkingMillis = 0;
const [judge, now] = [quickest.now.bind(quickest), performance.now.bind(performance)];
mock.method(performance, "now", () => now() + checkingMillis);
quickest.now = (questions) => {
  const verdicts = judge(questions);
  checkingMillis += verdicts.length / 10;
  return verdicts;
};

/** A node with one vetted peer. All that `read` gives it comes in one turn of the event loop. */
function start() {
  const begun = { wallMillis: 2 ** 42, challenge: ZERO_CHALLENGE, isLaunch: false };
  const consensus = new Consensus(genesis, emptyChain(genesis), [], begun);
  const peer = new Peer(new PassThrough() as never, ZERO_HASH, "dialled", () => {});
  peer.allowance.farRounds = ROUNDS;
  const peers = Object.assign(new EventEmitter(), { connected: [peer] });
  new VoteGossip({ consensus, on() {}, wake() {} } as never, peers as never);
  function read(round: number, isForged = false): void {
    const position = { setId: consensus.set.id, round };
    const ballot = { ...position, kind: PREVOTE, targetHash: genesis.hash, targetNumber: 0 };
    const message = isForged ? Buffer.of(0) : voteMessage(ballot);
    const signatures = pairs.map((pair) => pair.sign(message));
    const all = Buffer.alloc(pairs.length / 8, 255);
    peer.status = position as never;
    peers.emit("votes", peer, { ...ballot, have: all, included: all, signatures });
  }
  for (let round = 1; round < ROUNDS; round++) read(round);
  return { rounds: consensus.rounds, peer, read };
}

test("it skips the rounds that a peer has long left, and checks the last", async () => {
  const { rounds, read } = start();
  read(ROUNDS);
  await until("it has the last", () => rounds.votes(ROUNDS).length === pairs.length);
  assert.ok(rounds.held.length < ROUNDS / 2, `it checked ${rounds.held.length} rounds`);
});

test("a forgery that had to wait still costs its sender the connection", async () => {
  const { peer, read } = start();
  read(ROUNDS, true);
  assert.match(await until("it is dropped", () => peer.closedBy), /bad signature/);
});
