// When a node may answer 4005 in place of the next nonce (spec R1.1).

import { type Block, descends } from "../chain.js";
import type { History } from "../history.js";
import { Code, type LineTypes } from "../record.js";
import { spendingIn } from "./spending.js";

type Refusal = LineTypes["error"];

/** Each condition is taken as met unless the record shows that it was not. */
export function mayHoldNonceBack(history: History, refusal: Refusal): boolean {
  const { finalChain } = history;
  const { highest } = history.finalizedBefore(refusal.node, refusal.sent);
  const finalized = finalChain[Math.min(Math.max(0, highest), finalChain.length - 1)];
  return (
    mayKeepOneInDoubt(history, refusal, finalized) &&
    (finalized.slot < slotOfStart(history, refusal) || mayHaveLeft(history, refusal, finalized))
  );
}

/** Case 3: a payment of the account can still run, and its era's block may be off the head's chain. */
function mayKeepOneInDoubt(history: History, { t, params }: Refusal, finalized: Block): boolean {
  const { watch, transaction, exit } = history.lines;
  // A power cut can end the recorder too, before it has written what it sent.
  if (!params?.[0] || exit.some((line) => line.cause === "power" && line.t < t)) return true;
  const spending = spendingIn(history);
  const unrefused = watch.filter(({ error }) => !error || error === Code.Unconfirmed);
  const sent = [...unrefused, ...transaction.filter(({ expect }) => expect !== "never")];
  return sent.some((line) => {
    if (line.sent > t) return false;
    // One whose bytes the record lacks may be anyone's.
    const signed = spending.of(line.hash);
    if (!signed) return !history.finalIn.has(line.hash);
    if (signed.sender !== params[0] || !signed.era) return false;
    const birth = spending.birthOf(signed);
    const isOpen = (spending.decidedAt(signed) ?? Infinity) > finalized.number;
    return isOpen && !(birth && descends(finalized, birth));
  });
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
