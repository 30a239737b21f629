import type { Client } from "../../clients/repository.js";

/** Shows a bug on real processes. */
export interface Case {
  /** Its name in docs/known-issues.md, or in journal/. */
  bug: string;
  /** The case is then an ordinary test. Until then it is expected to fail. */
  isMended?: boolean;
  /** The right behaviour. */
  title: string;
  /** It is played once against each. */
  clients: readonly Client[];
  /** Fails an assertion if the bug shows. Any other error means that it could not be staged. */
  play(client: Client): Promise<void>;
}

/** How the process that plays a case ends. Node's own code for a crash is 1. */
export enum Ending {
  Held = 0,
  NotStaged = 2,
  Broken = 10,
}
