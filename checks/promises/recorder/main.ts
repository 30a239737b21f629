// `bin/promises record`: runs a mixed network, one process for each node, and records all that
// clients send and get back while nodes fail under load. Then it checks the record.

import { rmSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { check } from "../checker/check.js";
import { UNSEEN_MILLIS } from "../checker/nonces.js";
import { Outcome } from "../checker/verdicts.js";
import { loadRecord } from "../common/record.js";
import { now, say, until } from "../common/time.js";
import { ACTS, actsNamed } from "./acts/index.js";
import { view } from "./chain-view.js";
import { attend, fetchBodies, overhear } from "./clients.js";
import { start, stop } from "./faults.js";
import { describeGenesis, genesisMillis } from "./genesis.js";
import type { Machine } from "./machine.js";
import { furnishNetwork, machines, nodes } from "./network.js";
import { ask } from "./requests.js";
import { closeRecord, folder, options, record, recordFile, slots, stage } from "./run.js";
import { fillGaps, keepSending, patientUsers } from "./traffic.js";
import { keepTreasury } from "./treasurers.js";

const COULD_NOT_RUN = 2;
const RECOVERY_MILLIS = 120_000;

/** Starts what is down, and says whether every node then finalized a new block and voted. */
async function recover(): Promise<boolean> {
  start(machines);
  record("healed");
  const [from, oldBlocks] = [now(), view.seen.length];
  const isBack = ({ status }: Machine) =>
    status?.caughtUp &&
    view.seen.includes(status.finalized.hash, oldBlocks) &&
    status.keys.every(({ voting }: any) => voting);
  const isWell = await until(() => nodes.every(isBack), RECOVERY_MILLIS);
  stage.healedAt = now();
  if (isWell) say(`  all back after ${((now() - from) / 1000).toFixed(1)} s, at #${view.height}`);
  for (const { name, status } of nodes.filter((node) => !isBack(node))) {
    say(`  NOT BACK: ${name} ${JSON.stringify(status)}`);
  }
  return isWell;
}

/** This is also the calm in which a lost transaction is given up, so that it blocks its sender no longer. */
async function letBacklogClear(millis: number): Promise<void> {
  const owed = patientUsers.map((user) => ({ user, nonce: user.nonce }));
  await until(() => owed.every(({ user, nonce }) => user.finalNonce >= nonce), millis);
}

/** Says whether the network came back after each. */
async function play(names: string[]): Promise<boolean> {
  if (!(await recover())) return false;
  keepSending();
  keepTreasury();
  for (const name of names) {
    say(name);
    record("act", { name });
    stage.healedAt = Infinity;
    await ACTS[name]();
    if (!(await recover())) return false;
    await letBacklogClear(100_000);
  }
  return true;
}

async function windDown(isWell: boolean): Promise<void> {
  stage.isLoaded = false;
  record("act", { name: "the end" });
  if (isWell) await letBacklogClear(150_000);
  await slots(12);
  stage.isOver = true;
  const askForLastJustification = async (node: Machine) => {
    const hash = (await ask(node, "chain_getFinalizedHead")) ?? view.chain.at(-1);
    await ask(node, "tessera_justification", hash);
  };
  await Promise.race([sleep(5000), Promise.all(nodes.map(askForLastJustification))]);
  // A read of the head is judged by every block that may have been the head, which takes their bodies.
  await sleep(UNSEEN_MILLIS + 1500);
}

/** The record and the logs are kept unless all held. */
function cleanUp(outcome: Outcome): void {
  if (options.keep) return;
  if (outcome === Outcome.Held) return rmSync(folder, { recursive: true });
  for (const machine of machines) ["data", "old"].forEach((path) => machine.remove(path));
}

const names = actsNamed(options.acts);
if (!names.every((name) => name in ACTS)) {
  console.error(`The acts are: short, ${Object.keys(ACTS).join(", ")}.`);
  rmSync(folder, { recursive: true });
  process.exit(COULD_NOT_RUN);
}
process.on("exit", () => machines.forEach((machine) => machine.process?.kill("SIGKILL")));
for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(COULD_NOT_RUN));

await furnishNetwork();
const described = nodes.map(({ name, client, keys, role }) => {
  return { name, client, keys: keys.map(({ id }) => id), isPaired: role === "paired" };
});
const genesisAt = now() + genesisMillis - Date.now();
record("setup", { options, genesisAt, ...describeGenesis(), nodes: described });
say(`seed ${options.seed}; the nodes' files and the record are in ${folder}`);
start(machines);
nodes.forEach(attend);
nodes.forEach(overhear);
const timers = [setInterval(fillGaps, 200), setInterval(fetchBodies, 50)];
await sleep(Math.max(0, genesisMillis - Date.now()));

await windDown(await play(names));
timers.forEach(clearInterval);
await closeRecord();
await stop(machines);

const verdicts = check(await loadRecord(recordFile));
verdicts.print();
cleanUp(verdicts.outcome);
process.exit(verdicts.outcome);
