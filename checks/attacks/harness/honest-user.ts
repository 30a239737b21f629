// The honest user: pays, follows finality and listens to votes while an attack runs. It is a worker
// thread, so that the attacker's own work cannot delay its clock.

import { setTimeout as sleep } from "node:timers/promises";
import { parentPort, workerData } from "node:worker_threads";
import type { Clock } from "../../clients/genesis.js";
import { Random } from "../../clients/random.js";
import type { Hex } from "../../history/scale.js";
import { Signer } from "../protocol/transactions.js";
import { readVotes, slotOf, Tag } from "../protocol/wire.js";
import { type PausedNode, Payments } from "./payments.js";
import { type Endpoint, Peer } from "./peer.js";
import { Session } from "./rpc.js";
import { currentSlot, sleepUntil, waitFor } from "./time.js";
import { VoteTimes } from "./votes.js";

export interface Plan {
  genesis: Hex;
  clock: Clock;
  nodes: { url: string; endpoint: Endpoint }[];
  /** The indices of the members that Kestrel runs. */
  kestrelMembers: number[];
  paused?: PausedNode;
  senderSeeds: Hex[];
  address: string;
  seed: string;
  paymentsPerSecond: number;
  /** How long after the attack a payment may still be finalized. */
  patienceMillis: number;
}

export interface Measurements {
  /** The most by which any node's finalized block's slot was behind the current slot. */
  lagSlots: number;
  kestrelVotes: ReturnType<VoteTimes["count"]>;
  payments: ReturnType<Payments["summary"]>;
}

const REDIAL_MILLIS = 500;

const plan: Plan = workerData;
const votes = new VoteTimes(plan.clock.slotMillis);
const finalizedSlots = plan.nodes.map(() => -1);

async function listenToVotes(endpoint: Endpoint): Promise<never> {
  const onMessage = (message: Buffer) => {
    if (message[0] === Tag.Votes) votes.hear(readVotes(message), Date.now());
  };
  for (let peer; ; await sleep(REDIAL_MILLIS)) {
    if (!peer?.isOpen) {
      peer = await Peer.open(endpoint, plan.genesis, { from: plan.address, onMessage });
    }
  }
}

async function followFinality(url: string, index: number): Promise<Session> {
  const session = await Session.open(url);
  await session.call("chain_subscribeFinalizedHeads", [], (header) => {
    finalizedSlots[index] = slotOf(header);
  });
  await waitFor(plan.patienceMillis, () => finalizedSlots[index] >= 0);
  return session;
}

async function measure(sessions: Session[]): Promise<Measurements> {
  const senders = plan.senderSeeds.map((seed) => new Signer(seed));
  const random = new Random(plan.seed);
  const payments = new Payments(plan.genesis, senders, sessions, random, plan.paused);
  let isOver = false;
  parentPort!.on("message", () => (isOver = true));
  parentPort!.postMessage("ready");

  const began = Date.now();
  let lagSlots = 0;
  for (let due = began; !isOver; due += 1000 / plan.paymentsPerSecond) {
    await sleepUntil(due);
    void payments.send(due);
    lagSlots = Math.max(lagSlots, currentSlot(plan.clock) - Math.min(...finalizedSlots));
  }
  const ended = Date.now();
  await waitFor(plan.patienceMillis, () => payments.isSettled);
  // The last round's votes may still be on time.
  await sleepUntil(ended + plan.clock.slotMillis);
  const kestrelVotes = votes.count(plan.kestrelMembers, began, ended);
  return { lagSlots, kestrelVotes, payments: payments.summary() };
}

plan.nodes.forEach(({ endpoint }) => void listenToVotes(endpoint));
const sessions = await Promise.all(plan.nodes.map(({ url }, index) => followFinality(url, index)));
parentPort!.postMessage(await measure(sessions));
