/** Ed25519 checks that wait until a verdict is needed, and then share a batch. The verdicts are E7's. */

import { acceptedOf, FULL_BATCH, type Question } from "./batches.js";
import type { Key } from "./codec/block.js";
import { fromHex } from "./codec/scale.js";
import { SCHEMES } from "./crypto.js";

/** A bad signature wastes no more checks than this. */
export const CHECKS_AHEAD = 32;

/** This thread's latest checks, until one of them is asked for. */
let open: Check[] = [];

export class Check {
  private batch: Check[] | undefined;
  private verdict: boolean | undefined;

  constructor(private readonly question: Question) {
    if (open.length === FULL_BATCH) open = [];
    (this.batch = open).push(this);
  }

  /** Whether its batch has accepted it. Asking costs the same whether it is valid or not. */
  get isAccepted(): boolean {
    const { batch } = this;
    if (batch) {
      if (batch === open) open = [];
      const accepted = acceptedOf(batch.map(({ question }) => question));
      batch.forEach((check, index) => {
        check.batch = undefined;
        check.verdict = accepted[index] === 1 || undefined;
      });
    }
    return this.verdict === true;
  }

  get isValid(): boolean {
    return this.isAccepted || (this.verdict ??= SCHEMES.ed25519(...this.question));
  }
}

type Signed = { readonly key: Key; readonly signature: Buffer };

/** Apart from the open checks, so that no vote waits for a client's. */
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
