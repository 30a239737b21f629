// When a node may answer 4005 in place of the next nonce (spec R1.1).

import { type Block, descends } from "../chain.js";
import { groupBy, remembering } from "../collections.js";
import type { History } from "../history.js";
import type { Signed } from "../ledger/transactions.js";
import { Code, type LineTypes } from "../record.js";
import type { Hex } from "../scale.js";
import { spendingIn } from "./spending.js";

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

/** The account's payments with an era that could still run, or nothing if the record cannot tell. */
function openPayments(history: History, { t, params }: Refusal, finalized: Block) {
  // A power cut can end the recorder too, before it has written what it sent.
  const wasCut = history.lines.exit.some((line) => line.cause === "power" && line.t < t);
  if (!params?.[0] || wasCut) return undefined;
  const { bySender, firstUnknown } = mortalPayments(history);
  // One whose bytes the record lacks may be anyone's.
  if (firstUnknown <= t) return undefined;
  return (bySender.get(params[0] as Hex) ?? [])
    .filter(({ sent }) => sent <= t)
    .map(({ signed }) => signed)
    .filter((signed) => (spendingIn(history).decidedAt(signed) ?? Infinity) > finalized.number);
}

/** Those with an era that a node may have taken, and when the first with unknown bytes was sent. */
const mortalPayments = remembering((history: History) => {
  const { watch, transaction } = history.lines;
  const unrefused = watch.filter(({ error }) => !error || error === Code.Unconfirmed);
  const sound = transaction.filter((one) => one.expect !== "never" && one.outcome !== "refused");
  const mortal = [];
  let firstUnknown = Infinity;
  for (const { hash, sent } of [...unrefused, ...sound]) {
    const signed = spendingIn(history).of(hash);
    if (signed?.era) mortal.push({ signed, sent });
    if (!signed && !history.finalIn.has(hash)) firstUnknown = Math.min(firstUnknown, sent);
  }
  return { bySender: groupBy(mortal, ({ signed }) => signed.sender), firstUnknown };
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
