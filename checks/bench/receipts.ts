// Measures one Kestrel that serves tills and feeds, on the fast preset, beside one validator.
// Each of the two has a quarter of the cores, and the clients have the rest. Every answer is checked.
// Usage: node checks/dist/bench/receipts.js [PAYMENTS_PER_SECOND] [FEEDS] [SECONDS] [receipts|watches]

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { on } from "node:events";
import { readdirSync, readFileSync, statSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Worker } from "node:worker_threads";
import type { Node } from "../bugs/harness/node.js";
import { Site } from "../bugs/harness/site.js";
import { FAST, PRESET } from "../clients/genesis.js";
import { socketOf } from "../clients/shop.js";
import type { Job, Outcome, Sample } from "./receipts-clients.js";

const [RATE = 4000, FEEDS = 1000, SECONDS = 60] = process.argv.slice(2, 5).map(Number);
const isWatching = process.argv[5] === "watches";
const [ACCOUNTS, PAYING_THREADS, FEED_THREADS, WARM_SECONDS] = [4000, 6, 4, 45];
const MICROS_PER_TICK = 10_000;

const cores = /Cpus_allowed_list:\s*(\S+)/
  .exec(readFileSync("/proc/self/status", "utf8"))![1]
  .split(",")
  .flatMap((range) => {
    const [first, last = first] = range.split("-").map(Number);
    return Array.from({ length: last - first + 1 }, (_, index) => first + index);
  });
const quarter = Math.ceil(cores.length / 4);
const [ofValidator, ofNode] = [cores.splice(0, quarter), cores.splice(0, quarter)];

process.env.KESTREL_OPTS ??= "-Xmx5g";
const doubled = (["maxTransactions", "maxBodyBytes", "endFuel", "blockFuel"] as const).map(
  (limit) => [limit, 2 * PRESET[limit]],
);
const site = await Site.open({
  validators: 4,
  accounts: ACCOUNTS,
  preset: { ...FAST, ...Object.fromEntries(doubled) },
});
const validator = site.add("kestrel", { keys: site.keys }).start("taskset", "-c", `${ofValidator}`);
const node = site
  .add("kestrel", { peers: [validator], settings: { "rpc.connections": 8192 } })
  .start("taskset", "-c", `${ofNode}`);
execFileSync("taskset", ["-apc", `${cores}`, `${process.pid}`]);
await node.reach(3);

const common = {
  url: socketOf(node),
  genesis: site.genesis,
  ids: site.payers.map(({ id }) => id),
  seeds: site.payers.map(({ seed }) => seed),
  seconds: WARM_SECONDS + SECONDS,
};
const threads = (length: number, job: (place: number) => Job["task"]) =>
  Array.from({ length }, (_, place): Job => ({ ...common, task: job(place) }));
const jobs = [
  ...threads(PAYING_THREADS, (place) => ({
    kind: "pay",
    place,
    of: PAYING_THREADS,
    rate: RATE / PAYING_THREADS,
    isWatching,
  })),
  ...threads(FEEDS && FEED_THREADS, (place) => ({
    kind: "feeds",
    place,
    of: FEED_THREADS,
    feeds: FEEDS,
  })),
  ...threads(FEEDS && 1, () => ({ kind: "office" })),
  ...threads(1, () => ({ kind: "far" })),
];
const workers = jobs.map(
  (workerData) => new Worker(new URL("receipts-clients.js", import.meta.url), { workerData }),
);
const inboxes = workers.map((worker) => on(worker, "message"));
const hear = async (index: number): Promise<Outcome> => (await inboxes[index].next()).value[0];
const having = (...kinds: string[]) =>
  [...jobs.keys()].filter((index) => kinds.includes(jobs[index].task.kind));

const finalizedAt = new Map<number, number>();
async function noteFinality(): Promise<void> {
  for (let number = (await node.finalized()) + 1; ; await sleep(2000)) {
    for (const last = await node.finalized(); number < last; number++) {
      const times = await node.ask(
        "tessera_blockTimes",
        await node.ask("chain_getBlockHash", number),
      );
      finalizedAt.set(number, times.finalized);
    }
  }
}

function cpuMicros({ process }: Node): number {
  const [user, system] = readFileSync(`/proc/${process!.pid}/stat`, "utf8").split(" ").slice(13);
  return MICROS_PER_TICK * (Number(user) + Number(system));
}

/** What the validator spends on keeping events, which begins with pruning, after 256 s. */
function keeping(): { micros: number; bytes: number; last: number } {
  const tasks = `/proc/${validator.process!.pid}/task`;
  const isPruner = (task: string) =>
    readFileSync(`${tasks}/${task}/comm`, "utf8").startsWith("state-pruner");
  const nanosOf = (task: string) => parseInt(readFileSync(`${tasks}/${task}/schedstat`, "utf8"));
  const folder = `${validator.home}/data/chain/events`;
  const files = readdirSync(folder).filter((name) => !name.startsWith("."));
  return {
    micros: readdirSync(tasks)
      .filter(isPruner)
      .reduce((sum, task) => sum + nanosOf(task) / 1000, 0),
    last: Math.max(0, ...files.map((name) => Number(name.split("-")[1]))),
    bytes: files.reduce((sum, name) => sum + statSync(`${folder}/${name}`).size, 0),
  };
}

/** A feed of an account that has no events, from the first block. */
async function blocksReadPerSecond(): Promise<number> {
  const [began, last] = [performance.now(), await node.finalized()];
  let cursor = "1-0";
  while (parseInt(cursor) <= last)
    cursor = (await node.ask("tessera_events", [site.genesis], cursor)).next;
  return (1000 * last) / (performance.now() - began);
}

await Promise.all([...jobs.keys()].map(hear));
const began = Date.now();
workers.forEach((worker) => worker.postMessage(began));
void noteFinality();
await sleep(1000 * WARM_SECONDS);
const before = [node, validator].map(cpuMicros);
await sleep(1000 * SECONDS);
const used = [node, validator].map((it, index) => cpuMicros(it) - before[index]);
const paying = await Promise.all(having("pay", "far").map(hear));
await sleep(5000);
having("feeds", "office").forEach((index) => workers[index].postMessage("stop"));
const following = await Promise.all(having("feeds", "office").map(hear));

const kept = keeping();
const sent = new Map<string, bigint>();
for (const [to, amount] of paying.flatMap(({ totals }) => [...totals])) {
  sent.set(to, (sent.get(to) ?? 0n) + amount);
}
for (const [account, amount] of following.flatMap(({ totals }) => [...totals])) {
  assert.equal(amount, sent.get(account) ?? 0n, `what a feed told of ${account}`);
}

const samples = [...paying, ...following]
  .flatMap(({ samples }) => samples)
  .filter(({ due }) => due >= began + 1000 * WARM_SECONDS);
function spread(values: number[]): string {
  const sorted = values.toSorted((a, b) => a - b);
  const at = (share: number) => sorted[Math.floor(share * (sorted.length - 1))].toFixed(0);
  return `${at(0.5)}/${at(0.99)}/${at(1)}`;
}
const numbers = new Map<string, number>();
for (const number of finalizedAt.keys())
  numbers.set(await node.ask("chain_getBlockHash", number), number);
const late = ({ block, heard }: Sample) => heard - finalizedAt.get(numbers.get(block)!)!;

console.log("ms as p50/p99/most");
for (const kind of new Set(samples.map(({ kind }) => kind))) {
  const some = samples.filter((sample) => sample.kind === kind);
  const bytes = Math.max(...new Set(some.map(({ bytes }) => bytes ?? 0)));
  console.log(
    `${kind}: ${(some.length / SECONDS).toFixed(1)}/s, after finality ${spread(some.map(late))}` +
      (/feed|office/.test(kind)
        ? ""
        : `, in all ${spread(some.map(({ due, heard }) => heard - due))}`) +
      (bytes ? `, at most ${bytes} B` : ""),
  );
}
const [atNode, atValidator] = used.map((micros) => (micros / SECONDS / RATE).toFixed(0));
console.log(`retries ${paying.reduce((sum, { retries }) => sum + retries, 0)}`);
console.log(
  `node ${(used[0] / SECONDS / 1e6).toFixed(2)} of ${quarter} cores, ${atNode} us a payment; validator ${atValidator} us`,
);
console.log(`history ${(await blocksReadPerSecond()).toFixed(0)} blocks/s`);
if (kept.bytes > 0) {
  const { micros, bytes, last } = kept;
  const isKept = ({ block }: Sample) => numbers.get(block)! <= last;
  const payments = paying.flatMap(({ samples }) => samples).filter(isKept).length;
  console.log(
    `pruning ${(micros / payments).toFixed(2)} us and ${(bytes / payments).toFixed(0)} B a payment`,
  );
}
process.exit(0);
