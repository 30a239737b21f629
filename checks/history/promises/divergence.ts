// Promises 11 and 12: a node stops for a justified block that is invalid, and for nothing else.

import { type Block, descends, label } from "../chain.js";
import { groupBy } from "../collections.js";
import type { Check, Findings } from "../findings.js";
import { isGenuine } from "../formats.js";
import type { History } from "../history.js";
import { Code, type LineTypes } from "../record.js";
import { describeVerdict } from "../replay.js";
import { sealedBlocks, seenVotes } from "./signing.js";

type StatusLine = LineTypes["status"];

export const divergenceStopsTheNode: Check = {
  name: "divergence-stops-the-node",
  unit: "answers and signatures once an invalid block was justified",
  run(history, findings) {
    const { timeline, verdicts } = history;
    const invalid = history
      .justified()
      .filter(({ target }) => verdicts.get(target)!.kind === "invalid");
    if (invalid.length === 0) return;
    const justifiedAt = Math.min(...invalid.map(({ t }) => t));

    for (const report of history.finalities.filter(({ t }) => t >= justifiedAt)) {
      const verdict = history.verdictAt(report.hash);
      findings.expect(
        verdict?.kind !== "invalid",
        () => `${report.node} finalized ${label(report)}, despite ${describeVerdict(verdict!)}`,
      );
    }

    const reports = new Map<string, StatusLine>();
    for (const [node, statuses] of groupBy(history.statuses, ({ node }) => node)) {
      const report = statuses.find(({ status }) => status.divergence);
      if (report) reports.set(node, report);
      for (const { sent, t, status } of statuses) {
        const from = sent - history.manifest.deadlines.divergence_millis;
        const hadTime =
          from >= justifiedAt &&
          timeline.isUndisturbed(node, from, t) &&
          !timeline.sides(node, from, t);
        const hadReported =
          report && sent > report.t && timeline.lastLoss(node, "chain", t) < report.t;
        if (!hadTime && !hadReported) continue;
        findings.expect(Boolean(status.divergence), () => `${node} reports no divergence at ${t}`);
      }
    }
    const lastChance = timeline.end - history.manifest.deadlines.divergence_millis;
    for (const { name, watched } of lastChance < justifiedAt ? [] : history.manifest.nodes) {
      const isOwed =
        watched !== false &&
        timeline.isHonest(name, lastChance) &&
        timeline.isUndisturbed(name, lastChance, timeline.end) &&
        !timeline.sides(name, lastChance, timeline.end);
      if (isOwed) findings.expect(reports.has(name), () => `${name} never reported a divergence`);
    }
    findings.count("nodes that reported", reports.size);
    expectNoAdvance(history, findings, reports);
    expectNoSignature(history, findings, reports);
    for (const { node, sent, t, hash, error } of history.honest(history.lines.watch)) {
      const report = reports.get(node);
      if (!report || sent <= report.t || timeline.lastLoss(node, "chain", t) > report.t) continue;
      findings.expect(
        error === Code.Diverged,
        () =>
          `${node} diverged by ${report.t}, but at ${t} did not say so to the sender of ${hash}`,
      );
    }
  },
};

function expectNoAdvance(history: History, findings: Findings, reports: Map<string, StatusLine>) {
  const statusHeads = history.statuses.map(({ node, t, status }) => ({ node, t, ...status.head }));
  const words = { head: [...history.heads, ...statusHeads], finalized: history.finalities };
  for (const kind of ["head", "finalized"] as const) {
    for (const word of words[kind]) {
      const report = reports.get(word.node);
      if (!report || word.t <= report.t) continue;
      findings.expect(
        word.number <= report.status[kind].number,
        () =>
          `${word.node} diverged by ${report.t}, but at ${word.t} its ${kind} is ${label(word)}`,
      );
    }
  }
}

/** A signature may be seen long after it was made, but not made before its block was. */
function expectNoSignature(history: History, findings: Findings, reports: Map<string, StatusLine>) {
  const { chain, manifest } = history;
  const [votes, blocks] = [seenVotes(history), sealedBlocks(history)];
  const logs = history.lines.signing_history.flatMap((line) => line.history.logs);
  for (const [node, report] of reports) {
    const stopped = report.t + (manifest.clock_error_millis ?? 0);
    const isLate = (block?: Block) => block !== undefined && block.madeAfter > stopped;
    for (const key of history.timeline.at(node, report.t)!.node.keys ?? []) {
      const lateVotes = votes.get(key)?.filter(({ hash }) => isLate(chain.get(hash)));
      const lateLogged = logs
        .flatMap((log) => (log.key === key ? log.votes : []))
        .find(({ hash }) => isLate(chain.get(hash)));
      const late = blocks.get(key)?.find(isLate) ?? lateVotes?.find(isGenuine) ?? lateLogged;
      findings.expect(
        !late,
        () => `${node} diverged by ${report.t}, but later signed ${label(late!)}`,
      );
    }
  }
}

export const noFalseHalt: Check = {
  name: "no-false-halt",
  unit: "statuses",
  run(history, findings) {
    const justified = history.justified();
    const mayDisagree =
      history.manifest.nodes.some(({ byzantine }) => byzantine) ||
      history.lines.start.some(({ plant }) => plant);
    for (const line of history.statuses) {
      if (line.status.alarm && !mayDisagree) {
        findings.violation(`${line.node} raised an alarm by ${line.t}, among honest nodes`);
      }
      const flaw = line.status.divergence && flawInReport(line);
      findings.expect(!flaw, () => `${line.node} halted by ${line.t}, but ${flaw}`);
    }

    function flawInReport({ status }: StatusLine): string | undefined {
      const { hash, rule, headerRoot, computedRoot } = status.divergence!;
      const block = history.chain.get(hash);
      if (!block) return `${hash} is not in the record`;
      if (history.verdicts.get(block)!.origin !== block)
        return `${label(block)} is not the first invalid block`;
      if (history.verdicts.get(block)!.kind !== "invalid")
        return `nothing shows ${label(block)} to be invalid`;
      if (!justified.some(({ target }) => descends(target, block))) {
        return `no valid justification covers ${label(block)}`;
      }
      const hasOwnRoot = rule !== "state_root" || (computedRoot && computedRoot !== headerRoot);
      return headerRoot === block.stateRoot && hasOwnRoot
        ? undefined
        : "it does not give both roots";
    }
  },
};
