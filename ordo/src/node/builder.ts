/** A block that this node is authoring (X5). The pool chooses, and the executing thread tries. */

import { draftOf, type Order } from "../chain/chain.js";
import { Body, noteHashes, type Hash } from "../core/codec/block.js";
import { encode } from "../core/codec/scale.js";
import type { Draft, Rejected } from "../core/execution/execution.js";
import type { Pool } from "../pool/pool.js";
import { LAST_PART } from "../pool/selection.js";
import { sharedMillis } from "../threads/messages.js";
import type { Thread } from "../threads/thread.js";

/** The thread holds one such block at a time, so a new one ends the last. */
export class Builder {
  readonly body: Body = [];
  private readonly hashes: Hash[] = [];
  private readonly begun: Promise<void>;

  constructor(
    private readonly thread: Thread,
    private readonly order: Omit<Order, "rank">,
  ) {
    const { parent, slot, author, draw } = order;
    this.begun = thread.run(parent, "begin", thread.baseOf(parent), { slot, author, draw });
  }

  /** Until it holds `most`, or for about so long. */
  async fill(pool: Pick<Pool, "select">, most: number, millis: number): Promise<void> {
    const selection = pool.select(most);
    let batch = selection.next();
    await this.begun;
    let untilMillis = sharedMillis() + millis - millis / LAST_PART;
    for (let isLate = false; batch.length > 0; batch = selection.next()) {
      const candidates = encode(
        Body,
        batch.map(({ transaction }) => transaction),
      );
      const numbers = new Map(batch.map(({ account }, index) => [account, index]));
      const senders = batch.map(({ account }) => numbers.get(account)!);
      const rules = await this.thread.run(
        this.order.parent,
        "fill",
        candidates,
        senders,
        untilMillis,
      );
      for (const { hash, transaction } of batch.filter((_, it) => rules[it] === null)) {
        this.body.push(transaction);
        this.hashes.push(hash);
      }
      if (isLate || rules.length === 0) return;
      selection.report(batch, rules);
      if (sharedMillis() < untilMillis) continue;
      isLate = true;
      selection.noteTimeIsUp();
      untilMillis = sharedMillis() + (2 * millis) / LAST_PART;
    }
  }

  async end(rank: number): Promise<Draft | Rejected> {
    await this.begun;
    const draft = draftOf(await this.thread.run(this.order.parent, "end", rank), this.body);
    if (draft.verdict === "valid") noteHashes(draft.body, this.hashes);
    return draft;
  }
}
