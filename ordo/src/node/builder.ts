/** A block that this node is authoring (X5). The pool chooses, and the executing thread tries. */

import { draftOf, type Built, type Order } from "../chain/chain.js";
import { Body, noteHashes, type Hash } from "../core/codec/block.js";
import { encode } from "../core/codec/scale.js";
import type { Slots } from "../core/consensus/slots.js";
import type { Draft, Rejected } from "../core/execution/execution.js";
import type { Pool } from "../pool/pool.js";
import { LAST_PART } from "../pool/selection.js";
import { sharedClock } from "../threads/messages.js";
import type { Thread } from "../threads/thread.js";

/**
 * A late block loses to a backup's, and leaves the next author no time. So a slow author, or one whose
 * parent came late, takes fewer transactions. See journal/decisions/ordo/ordo-less-work.md.
 */
export function millisToBuild(
  { millis, width }: Pick<Slots, "millis" | "width">,
  millisIntoSlot: number,
): number {
  const intoWindow = millisIntoSlot % width;
  const window = Math.min(width, millis - (millisIntoSlot - intoWindow));
  const least = Math.min(window / 4, (millis - millisIntoSlot) / 2);
  return Math.max((3 * window) / 5 - intoWindow, least);
}

/** The thread holds one such block at a time, so a new one ends the last. */
export class Builder {
  readonly body: Body = [];
  private readonly hashes: Hash[] = [];
  /** No job waits for an answer that it does not need, since the node's thread is slow to read one. */
  private readonly begun: Promise<unknown>;
  /** If the thread has gone straight on to end it. */
  private built?: Built;

  constructor(
    private readonly thread: Thread,
    private readonly order: Order,
  ) {
    const { parent, slot, author, draw } = order;
    this.begun = thread.run(parent, "begin", thread.baseOf(parent), { slot, author, draw });
  }

  /** Until it holds `most`, or for about `millis`, or until it can just be ended within `endMillis`. */
  async fill(
    pool: Pick<Pool, "select">,
    most: number,
    millis: number,
    endMillis = Infinity,
  ): Promise<void> {
    const lastMillis = Math.min(millis, endMillis) / LAST_PART;
    let endedMillis = sharedClock() + endMillis - lastMillis;
    const selection = pool.select(most);
    let batch = selection.next();
    let untilMillis = performance.now() + millis - lastMillis;
    for (let isLate = false; batch.length > 0; batch = selection.next()) {
      const candidates = encode(
        Body,
        batch.map(({ transaction }) => transaction),
      );
      const numbers = new Map(batch.map(({ account }, index) => [account, index]));
      const senders = batch.map(({ account }) => numbers.get(account)!);
      const { parent, rank } = this.order;
      const [, rules, built] = await Promise.all([
        this.begun,
        this.thread.run(
          parent,
          "fill",
          candidates,
          senders,
          untilMillis - performance.now(),
          endedMillis,
        ),
        selection.isExhausted ? this.thread.run(parent, "endUnlessLate", rank) : undefined,
      ]);
      this.built = built;
      for (const { hash, transaction } of batch.filter((_, it) => rules[it] === null)) {
        this.body.push(transaction);
        this.hashes.push(hash);
      }
      if (isLate || rules.length === 0) return;
      selection.report(batch, rules);
      if (built) return;
      if (rules.length === batch.length && performance.now() < untilMillis) continue;
      isLate = true;
      selection.noteTimeIsUp();
      [untilMillis, endedMillis] = [performance.now() + 2 * lastMillis, Infinity];
    }
  }

  async end(): Promise<Draft | Rejected> {
    const { parent, rank } = this.order;
    const [, built] = await Promise.all([
      this.begun,
      this.built ?? this.thread.run(parent, "end", rank),
    ]);
    const draft = draftOf(built, this.body);
    if (draft.verdict === "valid") noteHashes(draft.body, this.hashes);
    return draft;
  }
}
