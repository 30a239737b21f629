/** Which room an accepted transaction takes, and what an address may have written (R4, R5.1). */

import { Room } from "../budget.js";
import type { Transaction } from "../core/codec/block.js";
import { isSmall, weightOf } from "./arrivals.js";

/** Of the ordinary room. Each reserve has an eighth as much. */
const CAPACITY = 2 ** 28;
/** The rooms, in order, by the depth that a transaction must be below. */
const DEPTHS = [Infinity, 16, Infinity, 1, 1];
/** One that has waited for so many blocks gives its place up. */
export const LIFETIME_BLOCKS = 8192;
/** A second ordinary room, for copies that wait for funds, since anyone can sign those (N15.2). */
const UNFUNDED_ROOM = DEPTHS.length;
/** In place of a room, for one that has given its place up. */
export const NO_PLACE = 255;
const NO_UNFUNDED_PLACE = 254;
const CREDIT_ROOM = 2;
/** The other reserves are for small ones. */
const LARGE_ROOM = 4;
const CREDIT_GAINED = 2;
const MAX_CREDIT = 4096;
const MAX_CREDITORS = 4096;
/** What one address may have written: this much at once, and a quarter of it each second. */
const BURST_BYTES = 2 ** 24;
const BURST_MILLIS = 4000;

const isUnfunded = (room: number) => room === UNFUNDED_ROOM || room === NO_UNFUNDED_PLACE;
export const withoutPlace = (room: number) => (isUnfunded(room) ? NO_UNFUNDED_PLACE : NO_PLACE);
export const hasPlace = (room: number) => room !== withoutPlace(room);

export class Rooms {
  private readonly all: Room[];
  /** What all the rooms hold together. */
  readonly capacity: number;
  /** What those of R5.1 hold, less all that is kept, with a place or without. */
  private spareWeight: number;
  /** The same, for the unfunded ones. */
  private spareUnfundedWeight: number;
  /** For each address, when the disk will have paid for what it wrote. */
  private readonly paidMillis = new Map<string, number>();
  /** Each place in `CREDIT_ROOM` uses one. The latest to gain come last. */
  private readonly credits = new Map<string, number>();

  constructor(capacity = CAPACITY) {
    const capacities = DEPTHS.map((_, room) => (room === 0 ? capacity : capacity / 8));
    this.all = [...capacities, capacity].map((it) => new Room(it));
    this.spareWeight = this.spareUnfundedWeight = capacities.reduce((sum, it) => sum + it);
    this.capacity = this.spareWeight + capacity;
  }

  /** A negative weight gives room back. */
  take(room: number, origin: string, weight: number): void {
    if (hasPlace(room)) this.all[room].take(origin, weight);
    if (isUnfunded(room)) this.spareUnfundedWeight -= weight;
    else this.spareWeight -= weight;
  }

  get areOverdrawn(): boolean {
    return this.spareWeight <= 0;
  }

  sendsTooFast(origin: string): boolean {
    return (this.paidMillis.get(origin) ?? 0) > performance.now() + BURST_MILLIS;
  }

  /** What may never pay cannot take the reserves. At an infinite depth it may take none. */
  find(transaction: Transaction, origin: string, depth: number, needsCredit = false) {
    const hasSpace = (room: Room) => room.fits(origin, weightOf(transaction));
    if (!needsCredit && hasSpace(this.all[0])) return 0;
    const mayUse = (room: number) =>
      depth < DEPTHS[room] &&
      (room === LARGE_ROOM) !== isSmall(transaction) &&
      (room === CREDIT_ROOM ? !!this.credits.get(origin) : !needsCredit);
    const room = this.all.findIndex((it, index) => mayUse(index) && hasSpace(it));
    return room < 0 ? undefined : room;
  }

  findUnfunded(transaction: Transaction, origin: string, isLasting: boolean): number | undefined {
    if (isLasting && this.spareUnfundedWeight <= 0) return undefined;
    return this.all[UNFUNDED_ROOM].fits(origin, weightOf(transaction)) ? UNFUNDED_ROOM : undefined;
  }

  /** For each write, with the room if it takes a place. */
  charge({ length }: Transaction, origin: string, room?: number): void {
    const paidMillis = Math.max(this.paidMillis.get(origin) ?? 0, performance.now());
    this.paidMillis.set(origin, paidMillis + (BURST_MILLIS * length) / BURST_BYTES);
    if (room === CREDIT_ROOM) this.credits.set(origin, this.credits.get(origin)! - 1);
  }

  credit(origin: string): void {
    const { credits } = this;
    const credit = Math.min((credits.get(origin) ?? 0) + CREDIT_GAINED, MAX_CREDIT);
    credits.delete(origin);
    credits.set(origin, credit);
    if (credits.size > MAX_CREDITORS) credits.delete(credits.keys().next().value!);
  }

  forgetPaid(): void {
    for (const [origin, paidMillis] of this.paidMillis) {
      if (paidMillis < performance.now()) this.paidMillis.delete(origin);
    }
  }
}
