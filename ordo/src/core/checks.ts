/** Ed25519 checks that wait until a verdict is needed, and then share a batch. The verdicts are E7's. */

import { acceptedLater, acceptedOf, FULL_BATCH, type Question } from "./batches.js";
import type { Key } from "./codec/block.js";
import { fromHex } from "./codec/scale.js";
import { SCHEMES } from "./crypto.js";
import { Recent } from "./recent.js";

/** A bad signature wastes no more checks than this. */
export const CHECKS_AHEAD = 32;

class Batch {
  readonly questions: Question[] = [];
  private later?: () => Uint8Array;
  private accepted?: Uint8Array;

  get hasRoom(): boolean {
    return this.questions.length < FULL_BATCH && !this.accepted;
  }

  handOverIfFull(): void {
    if (this.questions.length < FULL_BATCH || this.accepted) return;
    this.later ??= acceptedLater(this.questions);
  }

  accepts(index: number): boolean {
    return (this.accepted ??= this.later?.() ?? acceptedOf(this.questions))[index] === 1;
  }
}

/** This thread's latest checks. */
let open = new Batch();
let isHelped = false;

/** For work whose checks will all be asked for at its end. Another thread takes each full batch meanwhile. */
export function withHelp<T>(work: () => T): T {
  isHelped = true;
  try {
    return work();
  } finally {
    isHelped = false;
  }
}

/** One that is forgotten merely begins a new batch. */
const openByOrigin = new Recent<{ batch: Batch }>(32);

/** Its checks share a batch only with that origin's, since whoever first asks for one pays for all. */
export function forOrigin<T>(origin: string, work: () => T): T {
  const [usual, own] = [open, openByOrigin.obtain(origin, () => ({ batch: new Batch() }))];
  open = own.batch;
  try {
    return work();
  } finally {
    [own.batch, open] = [open, usual];
  }
}

export class Check {
  private readonly batch: Batch;
  private readonly index: number;
  private verdict: boolean | undefined;

  constructor(question: Question) {
    if (!open.hasRoom) open = new Batch();
    this.batch = open;
    this.index = open.questions.push(question) - 1;
    if (isHelped) open.handOverIfFull();
  }

  /** Whether its batch has accepted it. Asking costs the same whether it is valid or not. */
  get isAccepted(): boolean {
    return this.batch.accepts(this.index);
  }

  get isValid(): boolean {
    const question = this.batch.questions[this.index];
    return (this.verdict ??= this.isAccepted || SCHEMES.ed25519(...question));
  }
}

type Signed = { readonly key: Key; readonly signature: Buffer };

function* judged<T extends Signed>(items: T[], messageOf: (item: T) => Buffer) {
  const questions = items.map((it): Question => [fromHex(it.key), messageOf(it), it.signature]);
  const accepted = acceptedOf(questions);
  for (const [index, item] of items.entries()) {
    yield [item, accepted[index] === 1 || SCHEMES.ed25519(...questions[index])] as const;
  }
}

/** Each item, in order, with whether its key signed its message. */
export function* checked<T extends Signed>(items: Iterable<T>, messageOf: (item: T) => Buffer) {
  let batch: T[] = [];
  for (const item of items) {
    if (batch.push(item) < CHECKS_AHEAD) continue;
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
