import type { Case } from "../harness/case.js";
import { badGhost } from "./bad-ghost-outlasts-the-patch.js";
import { substitute } from "./bad-upgrade.js";
import { batchAllIndexed } from "./batch-all-stops-indexer.js";
import { unreportedBody, unreportedDisagreement } from "./disagreement-goes-unreported.js";
import { dryRunOfAnAbort } from "./dry-run-ignores-fuel-limit.js";
import { failover, overheardFailover } from "./failover.js";
import { importTrustsOldKeys } from "./import-trusts-old-keys.js";
import { loadJump } from "./load-jump-never-recovers.js";
import { lostCopy, lostDisk, lostMachine } from "./lost-disk-gives-out-nonce.js";
import { MISLEADING_COMMANDS } from "./misleading-commands.js";
import { oldHistory } from "./old-history-leaves-stall.js";
import { oneCopy } from "./one-copy.js";
import { joinedNode, refusedForFunds } from "./pays-twice.js";
import { prunedPeers } from "./pruned-peers.js";
import { rehearsal } from "./rehearse-skips-wallet-payments.js";
import { lonePartner } from "./safe-to-stop-beside-lone-partner.js";
import { termAboveChain } from "./skip-leaves-term-above-chain.js";
import { spreadNonces } from "./spread-nonces-trickle.js";
import { subsquidDates } from "./subsquid-dates-1970.js";
import { surrounded } from "./surrounded.js";
import { unseenRollback } from "./unseen-rollback.js";
import { manyWithdrawals } from "./withdrawals-over-http-lock-up.js";
import { missedVotes, rewardsAgain } from "./wrong-counters.js";

/** The longest come first. */
export const CASES: Case[] = [
  oldHistory,
  termAboveChain,
  surrounded,
  badGhost,
  prunedPeers,
  importTrustsOldKeys,
  loadJump,
  substitute,
  rehearsal,
  failover,
  overheardFailover,
  unseenRollback,
  unreportedDisagreement,
  unreportedBody,
  lostCopy,
  lostDisk,
  lostMachine,
  oneCopy,
  spreadNonces,
  joinedNode,
  refusedForFunds,
  manyWithdrawals,
  lonePartner,
  missedVotes,
  rewardsAgain,
  ...MISLEADING_COMMANDS,
  subsquidDates,
  batchAllIndexed,
  dryRunOfAnAbort,
];
