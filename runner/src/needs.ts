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

  [/^static checks of java/, { seconds: 200 }],
  [/^static checks of (?!java)/, { cores: 1, seconds: 10 }],

  [/^runtime\//, { cores: 1 }],

  [/^ordo\//, { seconds: 10, uses: ["runtime"] }],
  [
    /^ordo\/test\/(accepted|claims|copies|disk|fast|history|losers|pause|pruning|unplaced)\./,
    { seconds: 30 },
  ],
  [/^ordo\/test\/(door|durable|pair-terms|serving|vectors)\./, { seconds: 55 }],
  [
    /^ordo\/test\/(clock|keepers|pairing|pins|plants|prices|recall|routes|rpc|terms|trust)\./,
    { seconds: 90 },
  ],
  [/^ordo\/test\/network\./, { cores: 3, seconds: 300 }],

  [/^kestrel\/(node|statesync|store|conformance)\//, { seconds: 10 }],
  [/\/(KeepersUnderFaults|PrunedHistory|RandomClients|StoreModel)Test/, { seconds: 60 }],
  // These look for races between many threads.
  [/^kestrel\/execution\/|\/VectorsTest/, { cores: 4, seconds: 15 }],

  [/^checks\//, { seconds: 20, uses: ["programs"] }],
  [/^checks\/spec\//, { cores: 1, seconds: 5, uses: [] }],
  [/^checks\/history\/(doctored|model)\./, { cores: 1, seconds: 120 }],
  [/^checks\/clients\/rivals\./, { seconds: 70 }],
  [/^checks\/bugs\/suite/, { seconds: 60, isSplit: true }],
  [/^checks\/bugs\/passing-faults/, { seconds: 200, isSplit: true }],
  [/^checks\/bugs\/stalls\//, { seconds: 130, isSplit: true }],
  [/^checks\/clients\/(busy|libraries|mixed-network|quotes|rust)\./, { cores: 3, seconds: 110 }],
  [
    /^checks\/clients\/(guides|exposed-guides|pairs-guide|operator|commands)\./,
    { cores: 4, seconds: 130 },
  ],
  [/^checks\/clients\/launching\./, { cores: 4, seconds: 200 }],
  [/^checks\/clients\/payments-guide/, { seconds: 30, uses: ["programs", "light"] }],
  [/^checks\/clients\/light/, { cores: 3, seconds: 90, uses: ["programs", "light"] }],
  [
    /^light\/test\/ledger|\/(ProposedProgram|InitCommand|Genesis\w+|Receipts|EventFeed)Test/,
    { uses: ["runtime"] },
  ],
  [/^checks\/attacks\/short-forms/, { cores: 4, seconds: 50, isSplit: true }],
  [/#from (rpc-from-a-web-page|foreign-evidence)$/, { seconds: 400 }],

  [/^lab\//, { seconds: 20, uses: ["programs"] }],
  [/^lab\/.*\/(operating|scripts)\//, { seconds: 55, isSplit: true }],
  [/^lab\/.*\/(bench|samples)\//, { cores: 4, seconds: 90, isSplit: true }],
  [/^lab\/.*\/sim\//, { cores: 1, seconds: 50, uses: [], isSplit: true }],
  [/\/SimulatorTest.java#everyPromise/, { cores: 4, seconds: 70 }],
  [/\/DiffTest/, { seconds: 130 }],
  [/\/scenario\/ShortFormsTest/, { cores: 4, seconds: 100, isSplit: true }],
  [/\/scenario\/ShortFormsTest.java#everyKeyOfASite/, { cores: 6, seconds: 380 }],

  [/^static checks|^runtime\/|^kestrel\/engine\/|^lab\/.*\/sim\//, { isPatient: true }],
  [/^ordo\/test\/(plants|vectors)\./, { isPatient: true }],
  [/^checks\/history\/(doctored|model)\./, { isPatient: true }],
];

export function needsOf(name: string): Needs {
  return Object.assign({}, ...ROWS.filter(([row]) => row.test(name)).map(([, needs]) => needs));
}
