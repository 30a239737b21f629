// Promises 29 and 30: what the stake asks of honest validators, and what it may not do to them.

import { label } from "../chain.js";
import type { Check } from "../findings.js";
import { isHonestKey } from "./signing.js";

/** A fork counts too: evidence that one valid block holds, any other could. */
export const noHonestKeySlashed: Check = {
  name: "no-honest-key-slashed",
  unit: "honest keys that held a seat on a chain with stake",
  run(history, findings) {
    const staked = [...history.verdicts].filter(([, { notes }]) => notes?.draw);
    const sets = new Set(staked.map(([{ parent }]) => parent!.nextSet));
    const members = new Set([...sets].flatMap(({ members }) => members));
    findings.evidence += [...members].filter((key) => isHonestKey(history, key)).length;

    for (const [block, { notes }] of history.verdicts) {
      for (const key of notes?.offenders ?? []) {
        if (isHonestKey(history, key)) {
          findings.violation(`${label(block)} slashes the honest key ${key}`);
        } else if (history.isFinal(block.hash)) {
          findings.count("other keys slashed");
        }
      }
    }
  },
};

export const honestDraws: Check = {
  name: "honest-draws",
  unit: "blocks of honest authors on a chain with stake",
  run(history, findings) {
    for (const [block, { notes }] of history.verdicts) {
      if (!notes?.draw || !isHonestKey(history, block.author)) continue;
      const flaw = notes.draw === "no draw" ? "has no draw" : "withholds its author's secret";
      findings.expect(
        notes.draw === "first" || notes.draw === "revealed",
        () => `${label(block)} by ${block.author} ${flaw}`,
      );
    }
  },
};
