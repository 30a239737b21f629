import { type Check, Findings } from "./findings.js";
import { History } from "./history.js";
import { acceptedIsKept } from "./promises/accepted.js";
import * as answers from "./promises/answers.js";
import { busyRefusals } from "./promises/busy.js";
import * as divergence from "./promises/divergence.js";
import * as execution from "./promises/execution.js";
import { feeds } from "./promises/feeds.js";
import * as finality from "./promises/finality.js";
import * as money from "./promises/money.js";
import { pairsSignNothingInvalid } from "./promises/pairs.js";
import { pausesAreLimited } from "./promises/progress.js";
import * as service from "./promises/service.js";
import * as signing from "./promises/signing.js";
import * as stake from "./promises/stake.js";
import * as wallets from "./promises/wallets.js";
import { wholeRecord } from "./promises/whole-record.js";
import type { RunRecord } from "./record.js";
import { startWorkers, workersFor } from "./workers.js";

/** Each at the number of its promise. */
export const CHECKS: Check[] = [
  wholeRecord,
  finality.agreement,
  finality.oneChain,
  finality.realFinality,
  signing.noDoubleBlock,
  signing.noDoubleVote,
  signing.durableBeforeSent,
  finality.finalizedHeightNeverFalls,
  answers.stateSurvives,
  answers.finalizedReadsNeverChange,
  answers.bestReads,
  divergence.divergenceStopsTheNode,
  divergence.noFalseHalt,
  pausesAreLimited,
  finality.sameForkChoice,
  execution.sameExecution,
  answers.upgrade,
  answers.exactRollback,
  execution.honestReceipts,
  answers.rightAnswers,
  finality.blockLimits,
  wallets.invalidIsFinal,
  wallets.watches,
  wallets.nonces,
  feeds,
  finality.keptJustifications,
  service.catchingUp,
  service.nodesAnswer,
  signing.keysVote,
  stake.noHonestKeySlashed,
  stake.honestDraws,
  acceptedIsKept,
  stake.liveHandovers,
  money.feeCeilings,
  money.ledgerFromEvents,
  pairsSignNothingInvalid,
  busyRefusals,
];

export type Report = ReturnType<typeof reportOn>;

export function checkRecord(record: RunRecord): Report {
  return reportOn(new History(record));
}

/** The same report, sooner. By default it takes as many workers as the record and the machine suit. */
export async function checkOnWorkers(record: RunRecord, wanted?: number): Promise<Report> {
  const history = new History(record);
  const count = wanted ?? workersFor(history);
  const early = new Map<Check, Findings>();
  if (count > 1) {
    const workers = startWorkers(history, record.genesis, count);
    // The two longest checks need no verdicts, so they are made meanwhile.
    early.set(wallets.watches, findingsOf(wallets.watches, history));
    history.genuine = await workers.genuine();
    early.set(signing.noDoubleVote, findingsOf(signing.noDoubleVote, history));
    history.outcomes = await workers.outcomes();
  }
  return reportOn(history, early);
}

function findingsOf(check: Check, history: History): Findings {
  const findings = new Findings();
  check.run(history, findings);
  return findings;
}

export function reportOn(history: History, early = new Map<Check, Findings>()) {
  const found = CHECKS.map((check) => early.get(check) ?? findingsOf(check, history));
  for (const [name, least] of Object.entries(history.manifest.require ?? {})) {
    const evidence = found[CHECKS.findIndex((check) => check.name === name)]?.evidence;
    if (evidence === undefined) throw new Error(`the manifest requires ${name}, which is no check`);
    found[0].expect(
      evidence >= least,
      () => `${name} needs ${least} pieces of evidence, and has ${evidence}`,
    );
  }

  const checks = CHECKS.map(({ name, unit }, promise) => {
    const { evidence, details, violations, examples, openBugs: open_bugs } = found[promise];
    const verdict = verdictOn(found[promise]);
    return { promise, name, verdict, evidence, unit, details, violations, examples, open_bugs };
  });
  const violations = checks.reduce((sum, check) => sum + check.violations, 0);
  const open_bugs = [...new Set(checks.flatMap((check) => Object.keys(check.open_bugs)))];
  return { passed: violations === 0, violations, open_bugs, checks };
}

function verdictOn({ violations, openBugs, evidence }: Findings): string {
  if (violations > 0) return "violated";
  if (Object.keys(openBugs).length > 0) return "open bug";
  return evidence > 0 ? "held" : "no evidence";
}

export function describeReport({ violations, open_bugs, checks }: Report): string {
  const rows = checks.flatMap((check) => {
    const { promise, name, verdict, evidence, unit, details, examples } = check;
    const extras = Object.entries(details).map(([detail, value]) => `; ${detail}: ${value}`);
    const columns = [String(promise).padStart(2), name.padEnd(28), verdict.padEnd(11)];
    const row = `${columns.join(" ")} ${evidence} ${unit}${extras.join("")}`;
    const known = Object.entries(check.open_bugs).map(
      ([bug, { count, example }]) => `${bug}, ${count} times: ${example}`,
    );
    return [row, ...[...examples, ...known].map((example) => `     ! ${example}`)];
  });
  if (open_bugs.length === 0) {
    return [...rows, violations ? `Violations: ${violations}.` : "No violations."].join("\n");
  }
  const broken = `Open bugs broke promises: ${open_bugs.join(", ")}.`;
  return [...rows, `${broken} Other violations: ${violations}.`].join("\n");
}
