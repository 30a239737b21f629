// Cuts the power of real validators, and of a pair's signer, under load. A cut kills the process,
// shuts its file systems down with no flush, and mounts them again, so unsynced writes are lost.

import { setTimeout as sleep } from "node:timers/promises";
import { now, say, until } from "../common/time.js";
import { ACTS, cut, restart } from "./acts.js";
import { attend } from "./finality.js";
import { cutFirstStarts } from "./first-starts.js";
import type { Machine } from "./machine.js";
import { flushAll, furnishNetwork, machines, nodes } from "./network.js";
import {
  debts,
  followChain,
  followed,
  keepPaying,
  settle,
  settleAll,
  wallets,
} from "./payments.js";
import { count, counts, fail, folder, genesisMillis, isControl, options, plan } from "./run.js";
import { report, SLOT_MILLIS, slots, stage } from "./run.js";
import { overhear, signerAudits } from "./signatures.js";

/** The exit code that `supervisor.ts` looks for. Node's own for a crash is 1. */
const BROKEN = 10;
const RECOVERY_SLOTS = 120;
const SLOWEST = "slowest return, in seconds";

/** Every node must start again unaided, every key vote again, and finality return. */
async function recover(): Promise<boolean> {
  await Promise.all(machines.map(restart));
  const from = now();
  const top = Math.max(...nodes.map(({ told }) => told));
  const owed = [...debts.keys()];
  const isBack = ({ isAudited, status }: Machine) =>
    isAudited && status?.caughtUp && status.finalized.number > top && status.keys[0]?.voting;
  const hasAnyCrashed = () => machines.some(({ hasCrashed }) => hasCrashed);
  await until(() => nodes.every(isBack) || hasAnyCrashed(), RECOVERY_SLOTS * SLOT_MILLIS);
  if (hasAnyCrashed()) return false;
  const away = nodes.filter((node) => !isBack(node));
  for (const { name, status } of away) fail("did not come back", name, JSON.stringify(status));
  if (away.length > 0) return false;

  const seconds = (now() - from) / 1000;
  counts[SLOWEST] = Math.max(counts[SLOWEST] ?? 0, Math.round(seconds));
  say(`  all back after ${seconds.toFixed(1)} s, at #${followed}`);
  // Some acts follow at once, while transactions from before the last cut still wait.
  return (!isControl && plan.chance(0.4)) || settle(owed);
}

function* actNames(): Generator<string> {
  const [first, ...rest] = Object.keys(ACTS);
  for (;;) yield* options.acts ? options.acts.split(",") : [first, ...plan.shuffle(rest)];
}

async function launch(): Promise<void> {
  nodes.forEach(attend);
  nodes.forEach(overhear);
  followChain();
  machines.forEach((machine) => machine.start());
  if (!isControl) {
    const unlucky = plan.pick(machines);
    await sleep(plan.between(0, 5000));
    say(`the first start of ${unlucky.name}`);
    await cut(unlucky);
    unlucky.start();
  }
  await sleep(Math.max(0, genesisMillis - Date.now()));
  wallets.forEach(keepPaying);
}

async function cutNetwork(): Promise<void> {
  await launch();
  let isWell = await recover();
  // The control is to lose recent writes, and not whole folders.
  if (isControl) await flushAll();
  const end = now() + 60_000 * Number(options.minutes);
  for (const name of actNames()) {
    if (!isWell || now() > end) break;
    say(name);
    count(`acts: ${name}`);
    await ACTS[name]();
    isWell = await recover();
  }
  stage.isLoaded = false;
  if (isWell) await slots(2).then(settleAll);
  counts["finalized blocks"] = followed;
}

// The input ends if the supervisor is killed.
process.stdin.on("end", () => process.exit(2)).resume();
say(`seed ${options.seed}, syncs ${options.syncs}, in ${folder}`);
await furnishNetwork();
const firstStarters = machines.filter(({ name }) =>
  options["first-starts"].split(",").includes(name),
);
await (options["first-starts"] ? Promise.all(firstStarters.map(cutFirstStarts)) : cutNetwork());
await Promise.all(signerAudits);
process.exit(report() ? 0 : BROKEN);
