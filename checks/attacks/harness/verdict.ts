import type { Measurements } from "./honest-user.js";

const MAX_LAG_SLOTS = 2;
const MIN_ON_TIME = 0.99;
/** At 6 s slots, 9 s. */
const MAX_P99_SLOTS = 1.5;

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

/** A breach stands even if part of the attack could not be staged, often because of it. */
export function verdictOf(breaches: string[], notStaged: string[]): Verdict {
  if (breaches.length > 0) return "breached";
  return notStaged.length > 0 ? "void" : "withstood";
}

export function seconds(millis: number): string {
  return Number.isFinite(millis) ? `${(millis / 1000).toFixed(1)} s` : "infinity";
}
