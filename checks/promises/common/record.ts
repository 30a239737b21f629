// The record of a run: one line of JSON for each thing that a client did or saw, and for each fault.

import { createReadStream } from "node:fs";
import { createInterface } from "node:readline";

export type LineType =
  | "setup"
  | "act"
  | "end"
  /** A fault could not be staged. */
  | "void"
  | "start"
  | "exit"
  | "paused"
  | "joined"
  /** From now on, some way to or from each of these `nodes` is cut, and no other. */
  | "cut"
  /** A node's folders were copied, while it was frozen. */
  | "backup"
  /** A node's wall clock was set to be so far ahead. */
  | "clock"
  /** Every fault has ended. */
  | "healed"
  /** A quorum was running and connected, since `from`. */
  | "had-quorum"
  | "ask"
  | "notice"
  | "submit"
  /** The same bytes were submitted again, to the node that had accepted them. */
  | "resend"
  /** A notice of a watched transaction. */
  | "update"
  /** A client took an accepted transaction for lost, and signed another with its nonce. */
  | "gave-up"
  /** The sum of all balances at a finalized block, and its total issuance. */
  | "issuance"
  /** A key has gone from one running node to another. */
  | "moved"
  /** A key's metric of rewards, between two finalized balances of its account. */
  | "rewards"
  /** The place in the trees of a node that must have none. */
  | "keeps-to-mesh"
  | "closed"
  | "header"
  | "vote";

export interface Line {
  type: LineType;
  /** When it was written, in milliseconds from the recorder's start. A request also has `sent`. */
  time: number;
  [field: string]: any;
}

export async function loadRecord(file: string): Promise<Line[]> {
  const lines: Line[] = [];
  for await (const text of createInterface({ input: createReadStream(file) })) {
    try {
      lines.push(JSON.parse(text));
    } catch {
      // The recorder was stopped in this line. The checker reports that the run did not end.
    }
  }
  return lines;
}
