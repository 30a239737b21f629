import { type Row, SLOT_MILLIS } from "./bench.js";
import type { Measurements } from "./honest-user.js";

const MAX_LAG_SLOTS = 2;
const MIN_ON_TIME = 0.99;
/** At 6 s slots, 9 s. */
const MAX_P99_SLOTS = 1.5;
const MAX_TIMES_TRANSFERS = 5;

export type Verdict = "withstood" | "breached" | "void";

/** What must hold however slow the machine is. */
export function wrongOutcomes({ payments }: Measurements): string[] {
  return Object.entries(payments.failed).map(
    ([fate, count]) => `${count} of ${payments.sent} honest payments: ${fate}`,
  );
}

export function missedTargets(measured: Measurements, slotMillis: number): string[] {
  const { lagSlots, kestrelVotes, payments } = measured;
  const missed = [];
  if (lagSlots > MAX_LAG_SLOTS) missed.push(`finality lagged by ${lagSlots} slots`);
  if (kestrelVotes.due === 0) missed.push("no round of votes was heard");
  if (kestrelVotes.onTime < MIN_ON_TIME * kestrelVotes.due) {
    missed.push(`${kestrelVotes.onTime} of Kestrel's ${kestrelVotes.due} votes were on time`);
  }
  if (payments.p99Millis > MAX_P99_SLOTS * slotMillis) {
    missed.push(`honest payments had a p99 of ${seconds(payments.p99Millis)}`);
  }
  return missed;
}

/** Only a block of the shipped program has transfers to be compared with. */
export function excessCosts(row: Row): string[] {
  const { block, client, millis, diskBytes, keptBytes, transfers } = row;
  const excesses = [];
  if (millis > SLOT_MILLIS / (transfers ? 3 : 2)) excesses.push(seconds(millis));
  if (transfers) {
    const ratios = {
      time: millis / transfers.millis,
      disk: diskBytes / transfers.diskBytes,
      space: keptBytes / transfers.keptBytes,
    };
    for (const [resource, ratio] of Object.entries(ratios)) {
      if (ratio > MAX_TIMES_TRANSFERS)
        excesses.push(`${ratio.toFixed(1)} times the ${resource} of transfers`);
    }
  }
  return excesses.map((excess) => `${client} took ${excess} for ${block}`);
}

/** A breach stands even if part of the attack could not be staged, often because of it. */
export function verdictOf(breaches: string[], notStaged: string[]): Verdict {
  if (breaches.length > 0) return "breached";
  return notStaged.length > 0 ? "void" : "withstood";
}

export function seconds(millis: number): string {
  return Number.isFinite(millis) ? `${(millis / 1000).toFixed(1)} s` : "infinity";
}
