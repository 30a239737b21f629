// P33: the next nonce is neither final, nor that of a transaction which the node keeps.

import { append } from "../common/maps.js";
import type { Line } from "../common/record.js";
import type { Evidence } from "./evidence.js";
import { hasLostJournal, isLetGo } from "./transactions.js";

export class NextNonces {
  /** By node and sender. */
  private readonly accepted = new Map<string, Line[]>();
  private readonly letGoAt = new Map<string, number>();

  constructor(private readonly evidence: Evidence) {
    for (const line of evidence.runs.linesOf("submit")) {
      if (!line.error) append(this.accepted, `${line.node} ${line.sender}`, line);
    }
    for (const { hash, result, time } of evidence.runs.linesOf("update")) {
      if (isLetGo(result)) this.letGoAt.set(hash, time);
    }
  }

  /** Only a payment with an era, which the node has not seen end, can hold a nonce back (R1.1). */
  mayBeContested({ method, params, node, sent, time }: Line): boolean {
    if (method !== "system_accountNextIndex") return false;
    const { runs, finality } = this.evidence;
    const height = finality.heightOf(node, sent);
    return runs
      .linesOf("submit")
      .some((it) => it.sender === params[0] && it.sent < time && it.lastBlock >= height);
  }

  check(line: Line, alsoAtStake: number[], show: () => string): void {
    const { runs, finality, verdicts } = this.evidence;
    const [sender] = line.params;
    const finalized = finality.chain[finality.heightOf(line.node, line.sent)];
    const used = finalized?.state?.nonceOf(sender) ?? 0;
    verdicts.hold([33, ...alsoAtStake], line.result >= used, "next-nonce-is-finalized", line, show);

    const kept = (this.accepted.get(`${line.node} ${sender}`) ?? [])
      .filter(({ nonce, time, lastBlock }) => nonce >= used && time < line.sent && !lastBlock)
      .filter(({ hash }) => (this.letGoAt.get(hash) ?? Infinity) >= line.time)
      .filter((submission) => !hasLostJournal(runs, submission, line.time))
      .map(({ nonce }) => nonce);
    if (kept.length === 0) return;
    const detail = () =>
      `${show()}; ${Math.round(line.time - finality.caughtUpAt(runs.of(line)))} ms after it caught ` +
      `up; it had accepted ${kept.length}, from ${Math.min(...kept)} to ${Math.max(...kept)}`;
    verdicts.hold(33, !kept.includes(line.result), "next-nonce-is-one-it-accepted", line, detail);
  }
}
