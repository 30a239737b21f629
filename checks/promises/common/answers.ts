// What RPC answers mean (spec R1, R3).

import type { Hex } from "../../history/scale.js";

export const Code = {
  /** The recorder's own: the connection closed before the answer came. */
  NoAnswer: 0,
  Invalid: 1010,
  AcceptedAlready: 1013,
  Outbid: 1014,
  NoRoom: 1016,
  CatchingUp: 4001,
  Pruned: 4002,
  UnknownBlock: 4003,
  Halted: 4004,
  Behind: 4005,
  Unconfirmed: 4006,
} as const;

/** Whether a submission that ended with this error may still be finalized (spec R5.3). */
export function isUndecided(error?: { code: number }): boolean {
  return error?.code === Code.NoAnswer || error?.code === Code.Unconfirmed;
}

interface BlockId {
  hash: Hex;
  number: number;
}

/** How far a node has come by its `tessera_status`, whether or not it has caught up. */
export function progressOf(status: any): { finalized: BlockId; head: BlockId } {
  return status.progress ?? status;
}

/** Whether a log in a `tessera_signingHistory` holds this signature. */
export function isInLog(log: any, signed: any): boolean {
  if (signed.slot) return log.slots?.includes(signed.slot) ?? false;
  return log.votes.some(
    ({ set, round, kind }: any) =>
      set === signed.set && round === signed.round && kind === signed.kind,
  );
}

/** Whether the log's floors keep its key from signing anything in that place. */
export function isBarredByLog(log: any, { slot, set, round }: any): boolean {
  if (slot) return slot <= log.last_slot;
  return set < log.floor.set || (set === log.floor.set && round <= log.floor.round);
}
