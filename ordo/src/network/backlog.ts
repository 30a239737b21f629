/**
 * What one keeper has been asked for, and may still be working through (N15). A payment queues
 * behind all of that, so it is bounded. A refusal is silence, which looks like a slow keeper. So an
 * ask counts until it or a later one is confirmed, or even a slow keeper would have got past it.
 */

import type { Hash } from "../core/codec/block.js";

/** Each address may ask for its share of this at once. */
const SHARED_BYTES = 2 ** 18;
const SHARED_BYTES_OF_ONE = 2 ** 16;
/** For what is over its address's share. Addresses take turns in it. */
const LENT_BYTES = 2 ** 19;
/** A keeper as slow as this gets through all of the above in 16 s. */
const LEAST_BYTES_PER_MILLI = 2 ** 16 / 1000;
const MAX_BORROWERS = 4096;

export interface Wanted {
  readonly hash: Hash;
  /** The address of its first client. */
  readonly origin: string;
  readonly length: number;
}

export class Backlog {
  /** Oldest first. */
  private readonly asks = new Map<Hash, { origin: string; bytes: number; isLent: boolean }>();
  /** When the keeper must have begun on the first. */
  private begunMillis = 0;
  /** The last loan of each address. The latest come last. */
  private readonly loans = new Map<string, { hash: Hash; turn: number; isConfirmed: boolean }>();
  private turns = 0;

  /** Returns whether that has made room. */
  confirm(hash: Hash, now: number): boolean {
    const ask = this.asks.get(hash);
    if (!ask) return false;
    const loan = this.loans.get(ask.origin);
    if (loan?.hash === hash) loan.isConfirmed = true;
    for (const earlier of this.asks.keys()) {
      this.asks.delete(earlier);
      if (earlier === hash) break;
    }
    this.begunMillis = now;
    return true;
  }

  /** Those that may be asked for now, which it then counts. An address's keep their order. */
  admit<T extends Wanted>(wanted: T[], now: number): T[] {
    this.forgetPassed(now);
    const queues = new Map<string, T[]>();
    for (const it of wanted.filter(({ hash }) => !this.asks.has(hash))) {
      if (!queues.get(it.origin)?.push(it)) queues.set(it.origin, [it]);
    }
    return [...this.withinShares(queues), ...this.lent(queues)];
  }

  private forgetPassed(now: number): void {
    for (const [hash, { bytes }] of this.asks) {
      const endMillis = this.begunMillis + bytes / LEAST_BYTES_PER_MILLI;
      if (endMillis > now) return;
      this.asks.delete(hash);
      this.begunMillis = endMillis;
    }
    this.begunMillis = now;
  }

  /** Takes them out of the queues. */
  private *withinShares<T extends Wanted>(queues: Map<string, T[]>): Generator<T> {
    const held = new Map([...queues.keys()].map((origin) => [origin, 0]));
    for (const { origin, bytes } of this.asks.values()) {
      held.set(origin, (held.get(origin) ?? 0) + bytes);
    }
    const share = Math.min(SHARED_BYTES / held.size, SHARED_BYTES_OF_ONE);
    for (const [origin, queue] of queues) {
      let own = held.get(origin)!;
      const over = queue.findIndex(({ length }) => (own += length) > share);
      for (const it of queue.splice(0, over < 0 ? queue.length : over)) yield this.count(it, false);
    }
  }

  /** One from each address in turn, for as long as there is room. */
  private *lent<T extends Wanted>(queues: Map<string, T[]>): Generator<T> {
    let total = 0;
    for (const { bytes, isLent } of this.asks.values()) if (isLent) total += bytes;
    if (total >= LENT_BYTES) return;
    // Of addresses that have never borrowed the newest goes first, or it would wait out a flood.
    let round = [...queues].reverse().sort(([a], [b]) => this.compareTurns(a, b));
    for (let index = 0; round.length > 0; index++) {
      round = round.filter(([, queue]) => index < queue.length);
      for (const [, queue] of round) {
        yield this.lend(queue[index]);
        total += queue[index].length;
        if (total >= LENT_BYTES) return;
      }
    }
  }

  /**
   * Those whose last loan is unconfirmed come last, so what nobody keeps holds up only its like.
   * Newcomers and the rest lead by turns, since a flood may be of either.
   */
  private compareTurns(...origins: [string, string]): number {
    const [a, b] = origins.map((origin) => {
      const loan = this.loans.get(origin);
      if (!loan) return { rank: this.turns % 2 === 0 ? 0 : 2, turn: 0 };
      return { rank: loan.isConfirmed ? 1 : 3, turn: loan.turn };
    });
    return a.rank - b.rank || a.turn - b.turn;
  }

  private lend<T extends Wanted>(it: T): T {
    const { loans } = this;
    loans.delete(it.origin);
    loans.set(it.origin, { hash: it.hash, turn: ++this.turns, isConfirmed: false });
    if (loans.size > MAX_BORROWERS) loans.delete(loans.keys().next().value!);
    return this.count(it, true);
  }

  private count<T extends Wanted>(it: T, isLent: boolean): T {
    this.asks.set(it.hash, { origin: it.origin, bytes: it.length, isLent });
    return it;
  }
}
