import type { Client } from "../../clients/repository.js";

/** Shows a bug on real processes. */
export interface Case {
  /** Its name in docs/known-issues.md, or in journal/bugs/. */
  bug: string;
  /** While the bug is open: words of the one assertion that is expected to fail. */
  failsWith?: string;
  /** The right behaviour. */
  title: string;
  /** It is played once against each. */
  clients: readonly Client[];
  /** Fails an assertion if the bug shows. Any other error fails the run, even for an open bug. */
  play(client: Client): Promise<void>;
}

/** How the process that plays a case ends. Node's own code for a crash is 1. */
export enum Ending {
  Held = 0,
  Broken = 10,
}
