/** Votes that a node has no time for keep it from nothing that lies behind them (N13). */

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { PRECOMMIT, PREVOTE, voteMessage } from "../src/codec/votes.js";
import type { Message } from "../src/network/messages.js";
import { dialler } from "./stranger.js";
import { member, Testnet, until } from "./testnet.js";

const pairs = Array.from({ length: 600 }, (_, index) => member(index));
const EVERY_MEMBER = Buffer.alloc(pairs.length / 8, 255);

/** A node with no keys, and a member that sends it whole rounds, each after its Status. */
async function start(context: TestContext) {
  const net = new Testnet(pairs.length, { slotMillis: 3000 });
  context.after(() => net.close());
  const node = net.add([]).start();
  await node.reaches("it answers", () => true);
  const { peer, status } = await dialler(net.genesis, pairs[0])(node);
  function votes(round: number, kind: number): Message<"votes"> {
    const target = { targetHash: net.genesis.hash, targetNumber: 0 };
    const ballot = { setId: status.setId, round, kind, ...target };
    const message = voteMessage(ballot);
    const signatures = pairs.map((pair) => pair.sign(message));
    return { type: "votes", ...ballot, have: EVERY_MEMBER, included: EVERY_MEMBER, signatures };
  }
  /** One precommit of a round is forged, which shows whether that round is checked. */
  function send(rounds: number, forged: number): void {
    const messages = Array.from({ length: rounds }, (_, index) => index + 1).flatMap((round) => {
      const precommits = votes(round, PRECOMMIT);
      if (round === forged) precommits.signatures[0] = Buffer.alloc(64);
      return [{ ...status, round }, votes(round, PREVOTE), precommits];
    });
    for (const message of messages) peer.send(message);
  }
  return { node, peer, send };
}

test("it skips the rounds that a peer has long left, and follows the last", async (context) => {
  const { node, peer, send } = await start(context);
  send(60, 50);
  await node.reaches("it has left the last round", ({ round }) => round === 61 || !!peer.closedBy);
  assert.doesNotMatch(node.output, /bad signature/);
});

test("a forgery that had to wait still costs its sender the connection", async (context) => {
  const { node, send } = await start(context);
  send(4, 4);
  await until("it is dropped", () => node.output.includes("a vote has a bad signature"));
  await node.reaches("it still answers", () => true);
});
