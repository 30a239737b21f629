import { getOrAdd } from "../common/maps.js";
import type { Runs } from "./runs.js";

/** Stands in for a promise's number where the record itself is at fault. */
export const WHOLE_RECORD = 0;

/**
 * The kinds of violation that open bugs cause (README.md, "Known issues"), with the bug's name. They are
 * reported like any other, and change only the exit code.
 */
const KNOWN_BUGS: Record<string, string> = {
  "forgot-a-nonce-with-its-mirror": "lost-machine-gives-out-nonce",
  "forgot-a-nonce-with-a-keeper": "wiped-soon-after-its-keeper",
  "trusts-a-log-that-was-rolled-back": "unseen-rollback",
  "passed-twice-after-a-rollback": "unseen-rollback",
};
const EXAMPLES = 3;
const MAX_EXAMPLE_LENGTH = 700;

export enum Outcome {
  Held = 0,
  Broken = 1,
  OnlyKnownBugs = 3,
}

interface Where {
  node?: string;
  time: number;
}

interface Violations {
  promises: number[];
  count: number;
  bug?: string;
  examples: string[];
}

/** How often each promise of docs/promises.md was judged, and how it was broken. */
export class Verdicts {
  private readonly tally = new Map<number, { judged: number; broken: number }>();
  private readonly violations = new Map<string, Violations>();
  private readonly notes = new Map<string, number>();

  constructor(private readonly runs: Runs) {}

  /** Judges one piece of evidence, and gives back `isKept`. `kind` names the violation. */
  hold(
    promises: number | number[],
    isKept: boolean,
    kind: string,
    where?: Where,
    detail?: () => string,
  ): boolean {
    const numbers = [promises].flat();
    for (const number of numbers) {
      const counts = getOrAdd(this.tally, number, () => ({ judged: 0, broken: 0 }));
      counts.judged++;
      if (!isKept) counts.broken++;
    }
    if (isKept) return true;
    const client = this.runs.clientAt(where?.node, where?.time ?? 0);
    const name = `P${numbers.join(", P")} ${kind} (${client})`;
    const fresh = (): Violations => ({
      promises: numbers,
      count: 0,
      bug: KNOWN_BUGS[kind],
      examples: [],
    });
    const entry = getOrAdd(this.violations, name, fresh);
    if (entry.count++ < EXAMPLES) {
      entry.examples.push(
        `${this.describe(where)}${detail?.() ?? ""}`.slice(0, MAX_EXAMPLE_LENGTH),
      );
    }
    return false;
  }

  /** Counts something that is no violation, for the report. */
  note(name: string, count = 1): void {
    this.notes.set(name, (this.notes.get(name) ?? 0) + count);
  }

  noteLongest(name: string, millis: number): void {
    this.notes.set(name, Math.max(this.notes.get(name) ?? 0, Math.round(millis)));
  }

  /** How often the promise was broken with no open bug to explain it. */
  surprises(promise: number): number {
    const unexplained = [...this.violations.values()].filter(({ bug }) => !bug);
    return unexplained.reduce((sum, it) => sum + (it.promises.includes(promise) ? it.count : 0), 0);
  }

  get outcome(): Outcome {
    if ([...this.violations.values()].some(({ bug }) => !bug)) return Outcome.Broken;
    return this.violations.size > 0 ? Outcome.OnlyKnownBugs : Outcome.Held;
  }

  print(): void {
    for (const name of [...this.notes.keys()].sort()) {
      console.log(`  ${name}: ${this.notes.get(name)}`);
    }
    const summary = [...this.tally]
      .filter(([number]) => number !== WHOLE_RECORD)
      .sort(([a], [b]) => a - b)
      .map(([number, { judged, broken }]) =>
        broken ? `P${number} BROKEN ${broken}/${judged}` : `P${number} held ${judged}`,
      );
    console.log(summary.join("; "));
    for (const [name, { count, bug, examples }] of this.violations) {
      console.log(`${bug ? `KNOWN BUG ${bug}:` : "BROKEN"} ${name}, ${count} times`);
      examples.forEach((example) => console.log(`    ${example}`));
    }
  }

  private describe(where?: Where): string {
    if (!where) return "";
    const act = this.runs.linesOf("act").findLast(({ time }) => time <= where.time);
    return `${where.node ?? ""} at ${(where.time / 1000).toFixed(3)} s in ${act?.name}: `;
  }
}
