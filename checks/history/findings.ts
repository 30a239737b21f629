import type { History } from "./history.js";

const MAX_EXAMPLES = 10;

/** The open bugs (docs/known-issues.md) whose triggers a record can show. Remove each when it is mended. */
export type OpenBug =
  | "failover"
  | "lost-machine-gives-out-nonce"
  | "transfer-flood"
  | "twin-heard-too-late"
  | "wiped-soon-after-its-keeper";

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
  /** Broken promises that an open bug explains. */
  readonly openBugs: Partial<Record<OpenBug, { count: number; example: string }>> = {};
  readonly details: Record<string, number> = {};

  /** One piece of evidence, which holds or does not. */
  expect(holds: boolean, describe: () => string, bug?: () => OpenBug | undefined): void {
    this.evidence++;
    if (!holds) this.violation(describe(), bug?.());
  }

  /** With a bug, it is reported under that name. */
  violation(description: string, bug?: OpenBug): void {
    if (bug) {
      (this.openBugs[bug] ??= { count: 0, example: description }).count++;
      return;
    }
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
