// An act may leave machines down: all are started when it ends.

import { type Act, withQuorum } from "../faults.js";
import { plan, slots } from "../run.js";
import { CHANGES } from "./changes.js";
import { chaos } from "./chaos.js";
import { LOST_DISKS } from "./disks.js";
import { KEYS } from "./keys.js";
import { LONG_OUTAGES, OUTAGES } from "./outages.js";
import { ROUTES, TREES } from "./routes.js";

const USUAL: Record<string, Act> = {
  ...OUTAGES,
  ...LOST_DISKS,
  ...CHANGES,
  ...ROUTES,
  ...KEYS,
  chaos,
};
const SHORT = [
  "calm",
  "upgrade",
  "kill-one",
  "pause-long",
  "cut-one-way",
  "accept-and-die",
  "empty-chain",
  "old-data",
  "kill-all",
  "hidden-restarts",
  "crowd-in-a-stall",
  "upgrade",
];

export const ACTS: Record<string, Act> = {
  calm: withQuorum(() => slots(8)),
  ...USUAL,
  ...LONG_OUTAGES,
  ...TREES,
};

/** Those of a list with commas, or else the usual ones in an order that the seed decides. */
export function actsNamed(list: string): string[] {
  if (!list) return ["calm", ...plan.shuffle(Object.keys(USUAL))];
  return list.split(",").flatMap((name) => (name === "short" ? SHORT : [name]));
}
