import { setTimeout as sleep } from "node:timers/promises";

const POLL_MILLIS = 10;

/** Milliseconds since this process began. */
export function now(): number {
  return Math.round(performance.now() * 100) / 100;
}

/** Says whether the condition came true in time. */
export async function until(condition: () => unknown, millis = Infinity): Promise<boolean> {
  const deadline = now() + millis;
  while (!condition()) {
    if (now() > deadline) return false;
    await sleep(POLL_MILLIS);
  }
  return true;
}

export function say(words: string): void {
  console.log(`${(now() / 1000).toFixed(1).padStart(7)} s  ${words}`);
}
