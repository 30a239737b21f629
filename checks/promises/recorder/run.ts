// The options, the folder and the record of this process's one run.

import { once } from "node:events";
import { createWriteStream, mkdtempSync } from "node:fs";
import { tmpdir } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { Dice } from "../common/dice.js";
import type { LineType } from "../common/record.js";
import { now, say, until } from "../common/time.js";

export const options = parseArgs({
  options: {
    seed: { type: "string", default: "1" },
    acts: { type: "string", default: "" },
    preset: { type: "string", default: "full" },
    slot: { type: "string", default: "1000" },
    keys: { type: "string", default: "600" },
    rate: { type: "string", default: "25" },
    keep: { type: "boolean", default: false },
  },
}).values;

export const SLOT_MILLIS = Number(options.slot);
export const folder = mkdtempSync(`${tmpdir()}/tessera-promises-`);
export const recordFile = `${folder}/record.jsonl`;

/** Decides the faults. Clients draw from `luck`, so that their timing does not change the plan. */
export const plan = new Dice(options.seed, "plan");
export const luck = new Dice(options.seed, "traffic");

export const stage = {
  /** Whether clients are still sending new transactions. */
  isLoaded: true,
  isOver: false,
  /** Since when no fault has been on. */
  healedAt: Infinity,
};

const output = createWriteStream(recordFile);

export function record(type: LineType, fields: object = {}): void {
  if (output.writableEnded) return;
  output.write(`${JSON.stringify({ type, ...fields, time: now() })}\n`);
}

export async function closeRecord(): Promise<void> {
  record("end");
  await once(output.end(), "finish");
}

/** Waits for a number of slots between these two. */
export function slots(least: number, most = least): Promise<void> {
  return sleep(SLOT_MILLIS * plan.between(least, most));
}

export function notStaged(why: string): void {
  record("void", { why });
  say(`NOT STAGED: ${why}`);
}

/** Waits for something that an act needs. */
export async function need(orElse: string, condition: () => unknown, millis: number) {
  if (!(await until(condition, millis))) notStaged(orElse);
}
