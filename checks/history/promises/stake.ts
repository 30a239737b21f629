// Promises 29, 30 and 32: what the stake asks of honest validators, and what it may not do to them.

import { type Block, label } from "../chain.js";
import { groupBy } from "../collections.js";
import type { Check } from "../findings.js";
import { Key } from "../ledger/state.js";
import type { Hex } from "../scale.js";
import { bugOfTwins } from "../twins.js";
import { isHonestKey } from "./signing.js";

/** A roll call lasts for a period and this many blocks more (runtime/STAKE.md). */
const ROLL_SLACK_UNITS = 3;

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
          findings.violation(
            `${label(block)} slashes the honest key ${key}`,
            bugOfTwins(history, key, "seal"),
          );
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

/** Check 13 excuses a set that has no quorum, so an election must not hand over to one. */
export const liveHandovers: Check = {
  name: "live-handovers",
  unit: "finalized changes of set",
  run({ chain, finalChain, heads, holders, timeline }, findings) {
    const period = chain.genesis.pairs.find(([key]) => key === Key.Stake)?.[1].readUInt32LE();
    if (!period) return;
    const notices = groupBy(heads, ({ hash }) => hash);
    const firstHeard = ({ hash, seen }: Block) =>
      Math.min(seen ?? Infinity, notices.get(hash)?.[0].t ?? Infinity);

    for (const block of finalChain.slice(1).filter(({ announced }) => announced)) {
      // A block is heard of after it is made, so this starts from the one before the roll call.
      const before = finalChain[block.number - period - chain.blocksIn(ROLL_SLACK_UNITS) - 1];
      const from = before?.parent ? firstHeard(before) : -Infinity;
      if (from === Infinity) continue;
      const to = firstHeard(block);
      const wasRunning = (key: Hex) =>
        (holders.get(key) ?? [])
          .flatMap(({ name }) => timeline.incarnationsOf(name))
          .some(({ start, exit }) => start < to && exit > from);
      const { members, threshold } = block.nextSet;
      const running = members.filter(wasRunning).length;
      findings.expect(
        running >= threshold,
        () =>
          `${label(block)} hands over to ${members.length} keys, of which ${running} ran in its roll call`,
      );
    }
  },
};
