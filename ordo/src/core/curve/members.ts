/** The signatures of members, who sign thousands of votes each. The verdicts are E7's. */

import type { Key } from "../codec/block.js";
import { fromHex } from "../codec/scale.js";
import { verify } from "../crypto.js";
import { Combs, type Question } from "./combs.js";

/** More than a set has. Each takes 64 kB. */
const PLACES = 1024;
/** A bad signature wastes no more checks than this. */
const BATCH = 32;
/** One key is learnt for so many valid signatures of unknown ones, so learning never takes most of the time. */
const CHECKS_PER_LESSON = 32;

/** With fewer checks in a period, the tables would not repay their memory. */
const [BUSY_CHECKS, PERIOD_MILLIS] = [4000, 4000];

type Signed = { readonly key: Key; readonly signature: Buffer };

let combs: Combs | undefined;
const learnt = new Map<Key, Pick<Question, "place" | "key">>();
let slowChecks = 0;
let load = { period: 0, checks: 0, wasBusy: false };

function noteChecks(count: number): void {
  const period = Math.floor(performance.now() / PERIOD_MILLIS);
  if (period !== load.period) {
    const wasBusy = period === load.period + 1 && load.checks >= BUSY_CHECKS;
    load = { period, checks: 0, wasBusy };
  }
  load.checks += count;
}

function checkSlowly({ key, signature }: Signed, message: Buffer): boolean {
  if (!verify(key, message, signature)) return false;
  const isBusy = load.wasBusy || load.checks >= BUSY_CHECKS;
  if (!isBusy || learnt.has(key) || ++slowChecks % CHECKS_PER_LESSON !== 0) return true;
  if (learnt.size === PLACES) learnt.clear();
  const known = { place: learnt.size, key: fromHex(key) };
  if ((combs ??= new Combs(PLACES)).learn(known.place, known.key)) learnt.set(key, known);
  return true;
}

function* judged<T extends Signed>(batch: T[], messageOf: (item: T) => Buffer) {
  noteChecks(batch.length);
  const questions: Question[] = [];
  const places = batch.map((item) => {
    const known = learnt.get(item.key);
    if (!known) return -1;
    const { place, key } = known;
    return questions.push({ place, key, message: messageOf(item), signature: item.signature }) - 1;
  });
  const accepted = combs?.accepts(questions) ?? [];
  for (const [index, item] of batch.entries()) {
    const isAccepted = places[index] >= 0 && accepted[places[index]];
    yield [item, isAccepted || checkSlowly(item, messageOf(item))] as const;
  }
}

/** Each item, in order, with whether its key signed its message. */
export function* checked<T extends Signed>(items: Iterable<T>, messageOf: (item: T) => Buffer) {
  let batch: T[] = [];
  for (const item of items) {
    if (batch.push(item) < BATCH) continue;
    yield* judged(batch, messageOf);
    batch = [];
  }
  yield* judged(batch, messageOf);
}

/** The items before the first whose signature is bad. */
export function signedPart<T extends Signed>(items: T[], messageOf: (item: T) => Buffer): T[] {
  const signed = [];
  for (const [item, isSigned] of checked(items, messageOf)) {
    if (!isSigned) break;
    signed.push(item);
  }
  return signed;
}
