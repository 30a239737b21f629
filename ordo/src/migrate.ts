/**
 * Rewrites what earlier releases stored, once, when its folder is opened. No other file reads an
 * earlier format. Format 1 is that of commit eb5758e0.
 */

import { Hash } from "./codec/block.js";
import { EMPTY, struct, tryDecode, u64, u8, type Decoded } from "./codec/scale.js";
import { PRECOMMIT, PREVOTE, PROPOSAL } from "./codec/votes.js";
import { comparePositions } from "./consensus/set.js";
import { ifIntact } from "./disk.js";
import { report } from "./report.js";
import { SigningLog } from "./signing/log.js";
import type { Mirrors } from "./signing/mirrors.js";

/** A mirror of format 1 is no copy of the log. It holds the key's last vote and highest seal. */
type Reach = Decoded<typeof Reach>;
const Reach = struct({ genesis: Hash, setId: u64, round: u64, stage: u8, slot: u64 });
const STAGES = [PROPOSAL, PREVOTE, PRECOMMIT];

function hasReached(log: SigningLog, reach: Reach): boolean {
  const hasVoted = log.votes.some((vote) => {
    return (comparePositions(vote, reach) || STAGES.indexOf(vote.kind) - reach.stage) >= 0;
  });
  return (hasVoted || !log.isAboveFloor(reach)) && !log.allowsSlot(reach.slot);
}

/**
 * Makes a mirror of format 1 a copy of the log that it vouches for (S10). Beside an older log it
 * cannot supply what is missing, so it becomes an untrusted copy whose floors bar that.
 */
export async function migrateMirror(mirrors: Mirrors, log: SigningLog): Promise<void> {
  const reach = tryDecode(Reach, ifIntact("", mirrors.bytes(log.key)) ?? EMPTY);
  if (reach?.genesis !== mirrors.genesis) return;
  // Only an export retires a mirror, since another data folder may have imported the key.
  const copy = SigningLog.fromJSON({ ...log.toJSON(), retired: false });
  if (!hasReached(log, reach)) {
    report(`${mirrors.file(log.key)} shows a vote or a seal that the log of ${log.key} lacks`);
    copy.trusted = false;
    copy.raiseFloor({ setId: reach.setId, round: reach.round });
    copy.recordSlots([], reach.slot);
  }
  await mirrors.write(copy.toJSON(), false);
}
