/** Votes whose signatures another thread is checking. Each comes from several peers, and is checked once. */

import type { Worker } from "node:worker_threads";
import { voteMessage, type Vote } from "../core/codec/votes.js";
import { startWatched } from "../watchdog.js";
import type { Job } from "./vote-thread.js";

/** With more votes than this waiting, or more messages with copies of them, the caller checks them itself. */
const [MAX_VOTES, MAX_RETRIES] = [1024, 256];

/** A message's new votes, which are all for one ballot. */
export interface Batch {
  /** Names the ballot. */
  readonly name: string;
  readonly votes: Vote[];
  /** Theirs, and any whose votes the node would not hold. */
  readonly members: number[];
  /** Is given the valid votes, up to any that is not. */
  take(valid: Vote[], isForged: boolean): void;
}

type Waiting = Batch & { readonly retries: Set<() => void> };

export class UncheckedVotes {
  /** Oldest first, which is the order of the answers. */
  private readonly waiting: Waiting[] = [];
  private thread?: Worker;

  get isFull(): boolean {
    let [votes, retries] = [0, 0];
    for (const batch of this.waiting) {
      votes += batch.votes.length;
      retries += batch.retries.size;
    }
    return votes >= MAX_VOTES || retries >= MAX_RETRIES;
  }

  /**
   * Those of the members whose votes for that ballot do not wait already. If one that waits is then
   * not taken, `retry` is called, so that a forgery never hides the true vote.
   */
  notWaiting(name: string, members: number[], retry: () => void): number[] {
    for (const batch of this.waiting.filter((it) => it.name === name)) {
      const rest = members.filter((member) => !batch.members.includes(member));
      if (rest.length < members.length) batch.retries.add(retry);
      members = rest;
    }
    return members;
  }

  add(batch: Batch): void {
    const { votes } = batch;
    this.thread ??= startWatched("votes", new URL("./vote-thread.js", import.meta.url)).on(
      "message",
      (counts: number[]) => counts.forEach((valid) => this.settle(valid)),
    );
    this.thread.unref();
    this.waiting.push({ ...batch, retries: new Set() });
    this.thread.postMessage({
      message: voteMessage(votes[0]).toString("latin1"),
      keys: votes.map(({ key }) => key),
      signatures: Buffer.concat(votes.map(({ signature }) => signature)).toString("latin1"),
    } satisfies Job);
  }

  private settle(valid: number): void {
    const { votes, take, retries } = this.waiting.shift()!;
    const isForged = valid < votes.length;
    take(votes.slice(0, valid), isForged);
    if (isForged) retries.forEach((retry) => retry());
  }
}
