import { setTimeout as sleep } from "node:timers/promises";

const POLL_MILLIS = 100;

/** Gives the first answer that is true, or nothing after so many seconds. */
export async function within<T>(seconds: number, ask: () => T): Promise<Awaited<T> | undefined> {
  for (const end = Date.now() + 1000 * seconds; Date.now() < end; await sleep(POLL_MILLIS)) {
    const answer = await ask();
    if (answer) return answer;
  }
  return undefined;
}

/** For what a case needs. It throws no assertion, so its failure is never an expected one. */
export async function staged<T>(what: string, ask: () => T, seconds = 90) {
  const answer = await within(seconds, ask);
  if (!answer) throw new Error(`this did not happen: ${what}`);
  return answer;
}
