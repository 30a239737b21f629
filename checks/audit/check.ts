import type { Chain } from "./chain.js";
import type { History, Source } from "./record.js";

const EVIDENCE_CHARACTERS = 600;

/** Counts one judgement, and keeps the evidence if it went badly. */
export type Expect = (holds: unknown, evidence: Source | object, why: string) => void;

export interface Check {
  name: string;
  judge(history: History, chain: Chain, expect: Expect): void;
  /** Plants the fault that this check is there to catch, in a copy of a real record. */
  doctor(history: History, chain: Chain): void;
}

export interface Finding {
  judged: number;
  violations: string[];
}

export function findingOf(check: Check, history: History, chain: Chain): Finding {
  const finding: Finding = { judged: 0, violations: [] };
  check.judge(history, chain, (holds, evidence, why) => {
    finding.judged++;
    if (holds) return;
    const brief = JSON.stringify(evidence).replaceAll(/(0x\w{8})\w{40,}(\w{8})/g, "$1…$2");
    finding.violations.push(`${why}: ${brief.slice(0, EVIDENCE_CHARACTERS)}`);
  });
  return finding;
}

/** An item from the thick of the run. */
export function middle<T>(items: T[]): T {
  return items[items.length >> 1];
}

export function longest<T extends { notices: unknown[] }>(streams: T[]): T {
  return streams.reduce((best, next) => (next.notices.length > best.notices.length ? next : best));
}
