// Measures how long a Kestrel takes to accept a payment, and what that costs it and its keeper.
// A full node with one keeper takes transfers at a steady rate, from a few busy senders and many others.
// Usage: node checks/dist/bench/acceptance.js [TRANSACTIONS_PER_SECOND]

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Session } from "../attacks/harness/rpc.js";
import { call, TSR } from "../attacks/protocol/transactions.js";
import type { Node } from "../bugs/harness/node.js";
import { Site } from "../bugs/harness/site.js";
import { staged } from "../bugs/harness/staging.js";

const RATE = Number(process.argv[2] ?? 1000);
const SENDERS = 200;
const [WARM_SECONDS, SECONDS] = [20, 20];
const MILLIS_PER_TICK = 10;

function cpuMillis({ process }: Node): number {
  const [user, system] = readFileSync(`/proc/${process!.pid}/stat`, "utf8").split(" ").slice(13);
  return MILLIS_PER_TICK * (Number(user) + Number(system));
}

const site = await Site.open({ accounts: SENDERS });
const validator = site.add("kestrel", { keys: site.keys }).start();
const keeper = site.add("kestrel", { peers: [validator] }).start();
const node = site.add("kestrel", { peers: [keeper] }).start();
await node.reach(3);

const nonces = site.payers.map(() => 0);
const payments = Array.from({ length: RATE * (WARM_SECONDS + SECONDS) }, () => {
  const sender = Math.floor(SENDERS * Math.random() ** 3);
  const action = call.transfer(site.keys[0].id, TSR);
  return site.payers[sender].transaction(site.genesis, nonces[sender]++, action);
});
const session = await Session.open(node.url);

/** Gives each one's wait from the time at which it was due, in ascending order. */
async function send(seconds: number): Promise<number[]> {
  const began = performance.now();
  const waits = [];
  for (const [index, payment] of payments.splice(0, RATE * seconds).entries()) {
    const due = began + (1000 * index) / RATE;
    if (due > performance.now()) await sleep(due - performance.now());
    waits.push(
      session.call("author_submitExtrinsic", [payment]).then(({ error }) => {
        assert.equal(error, undefined);
        return performance.now() - due;
      }),
    );
  }
  return (await Promise.all(waits)).sort((a, b) => a - b);
}

await send(WARM_SECONDS);
const before = [node, keeper].map(cpuMillis);
const waits = await send(SECONDS);
const [atNode, atKeeper] = [node, keeper].map((it, index) =>
  ((1000 * (cpuMillis(it) - before[index])) / waits.length).toFixed(0),
);
for (const [index, payer] of site.payers.entries()) {
  await staged("all are final", async () => (await node.finalizedNonce(payer)) === nonces[index]);
}
const [p50, p99] = [0.5, 0.99].map((share) => waits[Math.floor(share * waits.length)].toFixed(1));
console.log(`answer p50 ${p50} ms, p99 ${p99} ms; CPU ${atNode} us a payment, keeper ${atKeeper}`);
process.exit(0);
