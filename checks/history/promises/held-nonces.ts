// When a node may answer 4005 in place of the next nonce (spec R1.1).

import { type Block, descends } from "../chain.js";
import { groupBy, remembering } from "../collections.js";
import type { History } from "../history.js";
import type { Signed } from "../ledger/transactions.js";
import type { LineTypes } from "../record.js";
import type { Hex } from "../scale.js";
import { spendingIn, unrefused } from "./spending.js";

type Refusal = LineTypes["error"];

/**
 * A payment has expired at the head but not at F, or the head may lack the block at which its era
 * began, and F does not yet decide it. Each condition is taken as met unless the record shows that it was not.
 */
export function mayHoldNonceBack(history: History, refusal: Refusal): boolean {
  const { finalChain } = history;
  const { highest } = history.finalizedBefore(refusal.node, refusal.sent);
  const finalized = finalChain[Math.min(Math.max(0, highest), finalChain.length - 1)];
  const payments = openPayments(history, refusal, finalized);
  if (!payments) return true;
  const eras = payments.map((signed) => ({
    ...signed.era!,
    birth: spendingIn(history).birthOf(signed),
  }));
  const top = highestHead(history, refusal);
  if (eras.some(({ birth, period }) => !birth || birth.number + period - 1 <= top)) return true;
  const isStranded = (signed: Signed, at: number) =>
    !history.isFinal(eras[at].birth!.hash) && finalized.number < headWhenTaken(history, signed);
  if (payments.some(isStranded)) return true;
  return (
    eras.some(({ birth }) => !descends(finalized, birth!)) &&
    (finalized.slot < slotOfStart(history, refusal) || mayHaveLeft(history, refusal, finalized))
  );
}

/**
 * The account's payments with an era at which the node's count can have stopped, or nothing if the
 * record cannot tell. The count does not pass a nonce that nobody had sent.
 */
function openPayments(history: History, { t, params }: Refusal, finalized: Block) {
  const spending = spendingIn(history);
  const sender = params?.[0] as Hex | undefined;
  if (!sender || spending.mayHaveSentMore(sender, t)) return undefined;
  let gap = (spending.lastNonce(sender, finalized.number) ?? -1) + 1;
  while (spending.mayHaveBeenSent({ sender, nonce: gap }, t)) gap++;
  return (mortalPayments(history).get(sender) ?? [])
    .filter(({ sent, signed }) => sent <= t && signed.nonce < gap)
    .map(({ signed }) => signed)
    .filter((signed) => (spending.decidedAt(signed) ?? Infinity) > finalized.number);
}

/** Those with an era that a node may have taken, by sender. */
const mortalPayments = remembering((history: History) => {
  const mortal = unrefused(history).flatMap(({ hash, sent }) => {
    const signed = spendingIn(history).of(hash);
    return signed?.era ? { signed, sent } : [];
  });
  return groupBy(mortal, ({ signed }) => signed.sender);
});

/** A node may take it at any head above its birth, and F must reach that head's number (spec R5). */
function headWhenTaken(history: History, signed: Signed): number {
  const birth = spendingIn(history).birthOf(signed)!;
  const above = [...history.chain.blocks.values()].filter((block) => descends(block, birth));
  return above.reduce((top, { number }) => Math.max(top, number), 0);
}

/** The highest number that the node's head can have had. */
function highestHead({ chain, heads, timeline, manifest }: History, { t }: Refusal): number {
  const heardBy = t + manifest.deadlines.finality_millis;
  if (heardBy > timeline.end) return Infinity;
  const made = [...chain.blocks.values()].filter((it) => (it.seen ?? it.madeAfter) <= heardBy);
  const told = heads.filter((head) => head.t <= heardBy);
  return [...made, ...told].reduce((top, { number }) => Math.max(top, number), 0);
}

/** The highest slot that the node's wall clock can have shown when it started. */
function slotOfStart({ timeline, statuses, chain, manifest }: History, { node, t }: Refusal) {
  const { start } = timeline.at(node, t)!;
  const firstAnswer = statuses.find((line) => line.node === node && line.sent >= start)?.t ?? t;
  const startedBy = Math.min(firstAnswer, t);
  if (timeline.hadWrongClock(node, start, startedBy)) return Infinity;
  const { genesisMillis, slotMillis } = chain.genesis;
  return Math.floor((startedBy + (manifest.clock_error_millis ?? 0) - genesisMillis) / slotMillis);
}

/** Whether a reorg may have taken its head off a block of a later slot than the finalized one. */
function mayHaveLeft(history: History, { node, t }: Refusal, finalized: Block): boolean {
  const { chain, timeline, manifest } = history;
  const { start } = timeline.at(node, t)!;
  const heardBy = t + manifest.deadlines.finality_millis;
  const heads = history.heads
    .filter((head) => head.node === node && head.t >= start && head.t <= heardBy)
    .map(({ hash }) => chain.get(hash));
  if (heads.length === 0 || heads.includes(undefined)) return true;
  const left = heads.slice(0, -1).filter((head, at) => !descends(heads[at + 1]!, head!));
  // A feed may skip heads, so any orphan counts.
  const orphans = [...chain.blocks.values()].filter(
    ({ hash, seen, madeAfter }) => !history.isFinal(hash) && (seen ?? madeAfter) <= heardBy,
  );
  return [...left, ...orphans].some((block) => block!.slot > finalized.slot);
}
