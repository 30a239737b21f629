// What each job needs. A test that no row names gets the first row's, so a new one needs no entry.

import type { Need } from "./pool.js";

export interface Needs extends Need {
  /** Builds besides its own: npm packages, or `programs` for all that real nodes need. */
  uses: string[];
  /** Each test of a class is a job, or each part that a Node file lists (README.md). */
  isSplit: boolean;
}

/**
 * Each row is tried on the source's path, which for one test of a class is followed by `#` and its
 * name. A later row overrides an earlier one. target/test-logs/timetable.tsv has the true times.
 */
const ROWS: [RegExp, Partial<Needs>][] = [
  // With one core, threads would never race, and a JVM would choose another collector.
  [/^/, { cores: 2, seconds: 5, uses: [], isSplit: false }],

  [/^static checks of java/, { cores: 2, seconds: 200 }],
  [/^static checks of (?!java)/, { cores: 1, seconds: 10 }],

  [/^ordo\//, { cores: 2, seconds: 20, uses: ["runtime"] }],
  [/^checks\//, { cores: 2, seconds: 20, uses: ["programs"] }],
  [/^checks\/bugs\/suite/, { seconds: 60, isSplit: true }],
  [/^checks\/attacks\/short-forms/, { cores: 4, seconds: 150, isSplit: true }],
  [/^checks\/attacks\/short-forms.*#from rpc-from-a-web-page/, { seconds: 500 }],
  [/^checks\/clients\/(guides|pairs-guide|operator|commands)\./, { cores: 4, seconds: 140 }],
  [/^checks\/clients\/(libraries|mixed-network|quotes)\./, { cores: 3, seconds: 80 }],

  [/^lab\//, { cores: 2, seconds: 20, uses: ["programs"] }],
  [/^lab\/.*\/(operating|scripts|bench)\//, { seconds: 40, isSplit: true }],
  [/^lab\/.*\/sim\//, { cores: 1, seconds: 50, uses: [], isSplit: true }],
  [/\/SimulatorTest.java#everyPromise/, { cores: 4 }],
  [/\/scenario\/ShortFormsTest/, { cores: 4, seconds: 100, isSplit: true }],
];

export function needsOf(name: string): Needs {
  return Object.assign({}, ...ROWS.filter(([row]) => row.test(name)).map(([, needs]) => needs));
}
