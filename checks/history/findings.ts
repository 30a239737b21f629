import type { History } from "./history.js";

const MAX_EXAMPLES = 10;

export interface Check {
  name: string;
  /** What one piece of its evidence is. */
  unit: string;
  run(history: History, findings: Findings): void;
}

/** What one check found, and how much it had to go on. */
export class Findings {
  evidence = 0;
  violations = 0;
  readonly examples: string[] = [];
  readonly details: Record<string, number> = {};

  /** One piece of evidence, which holds or does not. */
  expect(holds: boolean, describe: () => string): void {
    this.evidence++;
    if (!holds) this.violation(describe());
  }

  violation(description: string): void {
    this.violations++;
    if (this.examples.length < MAX_EXAMPLES) this.examples.push(description);
  }

  count(detail: string, by = 1): void {
    this.details[detail] = (this.details[detail] ?? 0) + by;
  }

  greatest(detail: string, value: number): void {
    this.details[detail] = Math.max(this.details[detail] ?? 0, value);
  }
}
