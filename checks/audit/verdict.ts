// Judges a record, and then proves each check on a doctored copy of it.

import type { Hex } from "../clients/repository.js";
import { Chain } from "./chain.js";
import { type Check, type Finding, findingOf } from "./check.js";
import { FINALITY_CHECKS } from "./finality-checks.js";
import { READ_CHECKS } from "./read-checks.js";
import { type Deed, History } from "./record.js";
import { PRUNING_BLOCK } from "./story.js";
import { WALLET_CHECKS } from "./wallet-checks.js";

const VIOLATIONS_SHOWN = 6;
/** Without these, the promises about forks, elections, upgrades and pruning hold for want of a case. */
const LEAST_SEEN = {
  finalized_blocks: PRUNING_BLOCK,
  finalized_transactions: 1,
  orphans: 1,
  failed_batches: 1,
  orphaned_clears: 1,
  sets: 3,
  last_version: 2,
};

export interface Verdict {
  passed: boolean;
  checks: Record<string, Finding & { catches_its_plant?: boolean }>;
  /** How often the run reached the cases that it is there for. */
  seen: Record<string, number>;
}

export function judge(history: History): Verdict {
  const checks: Verdict["checks"] = {};
  let seen: Verdict["seen"] = {};
  if (history.all("setup").length > 0) {
    const chain = new Chain(history);
    seen = coverage(history, chain);
    checks.reached = shortfalls(seen);
    for (const check of [...FINALITY_CHECKS, ...READ_CHECKS, ...WALLET_CHECKS]) {
      const finding = findingOf(check, history, chain);
      const caught = violationsOnceDoctored(check, history, chain) > finding.violations.length;
      checks[check.name] = { ...finding, catches_its_plant: caught };
    }
  }
  for (const { check, passed, what } of history.all("probe")) {
    checks[check] ??= { judged: 0, violations: [] };
    checks[check].judged++;
    if (!passed) checks[check].violations.push(what);
  }
  if (Object.keys(checks).length === 0) throw new Error("the record holds nothing to judge");
  const passed = Object.values(checks).every(
    (check) => check.violations.length === 0 && check.catches_its_plant !== false,
  );
  return { passed, checks, seen };
}

export function print({ passed, checks, seen }: Verdict): void {
  for (const [name, { judged, violations, catches_its_plant }] of Object.entries(checks)) {
    const blind = catches_its_plant === false ? ", AND MISSED ITS PLANT" : "";
    console.log(`${name.padEnd(18)} ${judged} judged, ${violations.length} violated${blind}`);
    violations.slice(0, VIOLATIONS_SHOWN).forEach((violation) => console.log(`    ${violation}`));
  }
  console.log(
    Object.entries(seen)
      .map(([name, count]) => `${name}: ${count}`)
      .join(", "),
  );
  console.log(passed ? "PASSED" : "FAILED");
}

function violationsOnceDoctored(check: Check, history: History, chain: Chain): number {
  const copy = new History(structuredClone(history.entries));
  try {
    check.doctor(copy, chain);
  } catch (error) {
    console.log(`The record is too thin to plant a fault for ${check.name}: ${error}`);
  }
  return findingOf(check, copy, new Chain(copy)).violations.length;
}

function shortfalls(seen: Verdict["seen"]): Finding {
  const aims = Object.entries(LEAST_SEEN);
  const violations = aims
    .filter(([name, least]) => seen[name] < least)
    .map(([name, least]) => `${name} is ${seen[name]}, and the story needs ${least}`);
  return { judged: aims.length, violations };
}

function coverage(history: History, chain: Chain): Record<string, number> {
  const orphans = [...chain.blocks.values()].filter((block) => !chain.isFinal(block));
  const among = (transactions: Hex[], op: Deed["op"]) =>
    transactions.filter((hex) => chain.transactions.get(hex)?.deed.op === op).length;
  const failures = chain.final.flatMap((block) => block.failures);
  const seen: Record<string, number> = {
    calls: history.all("call").length,
    starts: history.all("start").length,
    finalized_blocks: chain.final.length - 1,
    orphans: orphans.length,
    orphaned_clears: among(
      orphans.flatMap(({ body }) => body),
      "clear",
    ),
    failed_transfers: among(failures, "transfer"),
    failed_batches: among(failures, "batch"),
    finalized_transactions: chain.final.flatMap(({ body }) => body).length,
    sets: new Set(chain.final.map(({ set }) => set)).size,
    last_version: chain.final.at(-1)!.version,
  };
  const count = (name: string) => (seen[name] = (seen[name] ?? 0) + 1);
  history.all("call").forEach(({ error }) => error && count(`error_${error.code}`));
  for (const { notices } of history.streams("author_submitAndWatchExtrinsic")) {
    notices.forEach(({ result }) =>
      count(typeof result === "string" ? result : Object.keys(result)[0]),
    );
  }
  return seen;
}
