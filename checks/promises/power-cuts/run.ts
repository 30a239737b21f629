// The options, the chain and the findings of this process's one run.

import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { launcher } from "../../clients/repository.js";
import { Dice } from "../common/dice.js";
import { command, LOCK_SLOTS, clockOptions } from "../common/layout.js";
import { say } from "../common/time.js";

export const {
  values: options,
  positionals: [folder],
} = parseArgs({
  allowPositionals: true,
  options: {
    seed: { type: "string", default: "1" },
    minutes: { type: "string", default: "3" },
    syncs: { type: "string", default: "slow" },
    acts: { type: "string", default: "" },
    preset: { type: "string", default: "full" },
    slot: { type: "string", default: "1000" },
    "first-starts": { type: "string", default: "" },
    keep: { type: "boolean" },
  },
});

export const SLOT_MILLIS = Number(options.slot);
/** The control, in which syncs do nothing. It must fail. */
export const isControl = options.syncs === "none";
export const plan = new Dice(options.seed, "plan");
export const luck = new Dice(options.seed, "traffic");
export const stage = { isLoaded: true };

/** First starts all come before slot 0. */
export const genesisMillis = Date.now() + (options["first-starts"] ? 3_600_000 : 25_000);
await command(
  launcher("lab"),
  "genesis",
  `--seed=${options.seed}`,
  "--validators=5",
  "--seats=5",
  "--epoch-blocks=24",
  `--lock-slots=${LOCK_SLOTS}`,
  "--accounts=36",
  ...clockOptions(options),
  `--genesis-millis=${genesisMillis}`,
  `--report=${folder}/genesis.json`,
  `${folder}/genesis.bin`,
);
export const genesis = JSON.parse(readFileSync(`${folder}/genesis.json`, "utf8"));

/** Waits for a number of slots between these two. */
export function slots(least: number, most = least): Promise<void> {
  return sleep(SLOT_MILLIS * plan.between(least, most));
}

const EXAMPLES = options["first-starts"] ? Infinity : 3;
export const counts: Record<string, number> = {};
const failures: Record<string, number> = {};

export function count(what: string): void {
  counts[what] = (counts[what] ?? 0) + 1;
}

export function fail(what: string, who: string, detail: string): void {
  const name = `FAILED: ${what} (${who})`;
  failures[name] = (failures[name] ?? 0) + 1;
  if (failures[name] <= EXAMPLES) say(`${name}: ${detail}`);
}

/** Says whether all held. */
export function report(): boolean {
  for (const [what, times] of [...Object.entries(counts).sort(), ...Object.entries(failures)]) {
    console.log(`${String(times).padStart(8)}  ${what}`);
  }
  const hasHeld = Object.keys(failures).length === 0;
  console.log(hasHeld ? "All held." : "FAILED");
  return hasHeld;
}
