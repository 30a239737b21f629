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
import { startThreads, threadsFor } from "./threads.js";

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
  return reportOn(new History(record), new Map());
}

/** The same report, sooner. By default it takes as many threads as the record and the machine suit. */
export async function checkOnThreads(record: RunRecord, wanted?: number): Promise<Report> {
  const history = new History(record);
  const count = wanted ?? threadsFor(history);
  const early = new Map<Check, Findings>();
  if (count > 1) {
    const threads = startThreads(history, record.genesis, count);
    // The two longest checks need no verdicts, so they are made meanwhile.
    early.set(wallets.watches, findingsOf(wallets.watches, history));
    history.genuine = await threads.genuine();
    early.set(signing.noDoubleVote, findingsOf(signing.noDoubleVote, history));
    history.outcomes = await threads.outcomes();
  }
  return reportOn(history, early);
}

function findingsOf(check: Check, history: History): Findings {
  const findings = new Findings();
  check.run(history, findings);
  return findings;
}

function reportOn(history: History, early: Map<Check, Findings>) {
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
    const { evidence, details, violations, examples } = found[promise];
    const verdict = violations > 0 ? "violated" : evidence > 0 ? "held" : "no evidence";
    return { promise, name, verdict, evidence, unit, details, violations, examples };
  });
  const violations = checks.reduce((sum, check) => sum + check.violations, 0);
  return { passed: violations === 0, violations, checks };
}

export function describeReport({ passed, violations, checks }: Report): string {
  const rows = checks.flatMap(({ promise, name, verdict, evidence, unit, details, examples }) => {
    const extras = Object.entries(details).map(([detail, value]) => `; ${detail}: ${value}`);
    const columns = [String(promise).padStart(2), name.padEnd(28), verdict.padEnd(11)];
    const row = `${columns.join(" ")} ${evidence} ${unit}${extras.join("")}`;
    return [row, ...examples.map((example) => `     ! ${example}`)];
  });
  return [...rows, passed ? "No violations." : `Violations: ${violations}.`].join("\n");
}
