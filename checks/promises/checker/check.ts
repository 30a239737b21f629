import type { Line } from "../common/record.js";
import { checkHalts, checkNoFalseHalt } from "./divergence.js";
import { Evidence } from "./evidence.js";
import { checkIssuance } from "./issuance.js";
import { checkKeys } from "./keys.js";
import { checkProgress } from "./progress.js";
import { Reads } from "./reads.js";
import { Rivals } from "./rivals.js";
import { Signatures } from "./signatures.js";
import { Transactions } from "./transactions.js";
import { type Verdicts, WHOLE_RECORD } from "./verdicts.js";

/** Holds a record against docs/promises.md. It excuses nothing because a node had a fault on it. */
export function check(lines: Line[]): Verdicts {
  const evidence = new Evidence(lines);
  checkRunIsWhole(evidence);
  const signatures = new Signatures(evidence);
  signatures.check();
  checkNoFalseHalt(evidence);
  checkHalts(evidence, signatures);
  const rivals = new Rivals(evidence);
  new Reads(evidence, rivals).check();
  new Transactions(evidence, rivals).check();
  checkIssuance(evidence);
  checkKeys(evidence, signatures);
  checkProgress(evidence);
  noteSize(evidence);
  return evidence.verdicts;
}

function checkRunIsWhole({ runs, verdicts }: Evidence): void {
  verdicts.hold(WHOLE_RECORD, runs.linesOf("end").length > 0, "the-run-did-not-end");
  for (const line of runs.linesOf("void")) {
    verdicts.hold(WHOLE_RECORD, false, "a-fault-was-not-staged", line, () => line.why);
  }
}

function noteSize({ runs, blocks, finality: { chain }, verdicts }: Evidence): void {
  const upgrades = chain
    .slice(1)
    .filter((it, at) => it.state?.version !== chain[at]?.state?.version);
  verdicts.note("finalized blocks", chain.length - 1);
  verdicts.note("orphaned blocks", blocks.all.length - chain.length);
  verdicts.note("starts", runs.all.length);
  verdicts.note("starts with an old or empty disk", runs.all.filter(({ lost }) => lost[0]).length);
  verdicts.note("changes of set", chain.slice(1).filter(({ set }) => set).length);
  verdicts.note("upgrades", upgrades.length);
}
