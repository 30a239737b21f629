/** A node's wall clock and timer, and the local, chain and confirmed clocks that follow (B1). */

import type { Header } from "../codec/block.js";
import type { Slots } from "./slots.js";

/** How far the wall clock may be from the steady clock, and still be followed. */
const STEP_MILLIS = 500;
const AHEAD_UNITS = 3;
const LAG_UNITS = 5;
const PATIENCE_UNITS = 100;
/** S7's `STALL`. */
export const STALL_UNITS = 3;
/** How far apart two good clocks may be: S4's `SKEW`. */
export const CLOCK_SPREAD_MILLIS = 1000;
/** How far a led node may be past a new head. */
const LED_PAST_HEAD_UNITS = 3;

export class Clock {
  /** It starts with the process, and only runs forward. */
  timer = 0;
  /** F's slot. Genesis leads nobody. */
  finalizedSlot = -Infinity;
  private finalizedAtTimer = 0;
  /** The steady clock and the confirmed clock are the timer plus these. */
  private steadyOffset: number;
  private confirmedOffset = Infinity;
  private wasAgreed = false;
  private partedAtTimer?: number;
  private meetsFromTimer = 0;
  private chain = { setTo: -Infinity, atTimer: 0 };

  constructor(
    readonly slots: Slots,
    public wall: number,
  ) {
    this.steadyOffset = wall;
  }

  /** Whenever the machine's clocks are read. */
  advance(wall: number, timer: number): void {
    this.wall = wall;
    this.timer = timer;
    if (Math.abs(wall - this.steady) <= STEP_MILLIS) this.partedAtTimer = undefined;
    else this.partedAtTimer ??= timer;
  }

  get isSittingOut(): boolean {
    return this.partedAtTimer !== undefined;
  }

  get steady(): number {
    return this.timer + this.steadyOffset;
  }

  private get local(): number {
    return this.isSittingOut ? this.steady : this.wall;
  }

  private get chainMillis(): number {
    return this.chain.setTo + Math.floor((15 * (this.timer - this.chain.atTimer)) / 16);
  }

  /** B1.3 */
  get confirmed(): number {
    return this.timer + this.confirmedOffset;
  }

  /** Whether a slot starts more than S4's `AHEAD` after the confirmed clock. */
  isAheadOfConfirmed(slot: number): boolean {
    return this.slots.start(slot) > this.confirmed + AHEAD_UNITS * this.slots.U;
  }

  /** S2: no process that had ended when the timer read so can have signed for that slot. */
  isNew(slot: number, startTimer = 0): boolean {
    return this.slots.start(slot) >= this.now - (this.timer - startTimer) + CLOCK_SPREAD_MILLIS;
  }

  get now(): number {
    return this.isLed ? this.chainMillis : this.local;
  }

  get isLed(): boolean {
    return this.slots.start(this.finalizedSlot) > this.local;
  }

  /** The current slot. Negative before genesis. */
  get slot(): number {
    return this.slots.at(this.now);
  }

  /** F12: the wall clock counts too, since a suspended machine's timer stands still. */
  get latestSlot(): number {
    return this.slots.at(Math.max(this.wall, this.local));
  }

  get millisIntoSlot(): number {
    return this.now - this.slots.start(this.slot);
  }

  /** The whole slots' time on the timer since it read `timer`. */
  slotsSince(timer: number): number {
    return Math.floor((this.timer - timer) / this.slots.millis);
  }

  /** Likewise in U. */
  unitsSince(timer: number): number {
    return Math.floor((this.timer - timer) / this.slots.U);
  }

  /** For the network's waits, which no jump of the wall clock may stretch. */
  get timerUnit(): number {
    return this.unitsSince(0);
  }

  /** And for its allowances, which follow the chain's capacity. */
  get timerSlot(): number {
    return this.slotsSince(0);
  }

  /** The whole slots' time since F last moved. */
  get finalityAge(): number {
    return this.slotsSince(this.finalizedAtTimer);
  }

  /** Whether F has stood still for so many U. */
  hasStoodFor(units: number): boolean {
    return this.finalityAge >= this.slots.inSlots(units);
  }

  /** S7's `NEAR`. */
  get nearSlots(): number {
    return this.slots.inSlots(2) + Math.floor(CLOCK_SPREAD_MILLIS / this.slots.millis);
  }

  isNear(a: number, b: number): boolean {
    return Math.abs(a - b) <= this.nearSlots;
  }

  /** B1.1, for a node that is sitting out. It is given the slots that others have signed for. */
  adoptIfDue(othersSlots: number[], isCaughtUp: boolean): void {
    const { slots, steady } = this;
    const isUnconfirmed =
      this.finalizedSlot < 0 || Math.abs(this.confirmed - steady) > LAG_UNITS * slots.U;
    const isMeant = this.unitsSince(this.partedAtTimer!) >= PATIENCE_UNITS;
    const isAhead = (slot: number) => slots.start(slot) > steady + CLOCK_SPREAD_MILLIS;
    const mayEndStall =
      this.hasStoodFor(STALL_UNITS) &&
      (!isCaughtUp || this.wall < steady || othersSlots.some(isAhead));
    const isNearFinalized = (millis: number) => this.isNear(slots.at(millis), this.finalizedSlot);
    const isBorneOut =
      this.finalityAge === 0 &&
      this.wall < steady &&
      isNearFinalized(this.wall) &&
      !isNearFinalized(steady);
    if (!isUnconfirmed && !isMeant && !mayEndStall && !isBorneOut) return;
    this.steadyOffset = this.wall - this.timer;
    this.partedAtTimer = undefined;
  }

  /** When the process starts, and whenever F moves. */
  follow(finalized: Header, isStart = false): void {
    const startMillis = this.slots.start(finalized.slot);
    const wasAtGenesis = this.finalizedSlot < 0;
    this.finalizedAtTimer = this.timer;
    if (finalized.number > 0) {
      this.finalizedSlot = finalized.slot;
      if (!this.isLed || startMillis > this.chainMillis) this.setTo(finalized.slot);
    }
    if (isStart) this.confirm(Math.min(this.now, startMillis));
    else if (wasAtGenesis && !this.wasAgreed) this.confirm(startMillis);
    else this.confirm(Math.max(Math.min(this.confirmed, this.now), startMillis));
  }

  /** B1.3: t members' heartbeats agree. */
  noteAgreement(): void {
    this.wasAgreed = true;
    this.confirm(this.now);
  }

  private confirm(millis: number): void {
    this.confirmedOffset = millis - this.timer;
  }

  /** At the start, so that a led node need not live through slots that are filled already. */
  resumeAt(highSlot: number): void {
    if (!this.isLed) return;
    this.setTo(highSlot);
    this.meetsFromTimer = this.timer + this.slots.U;
  }

  /** Whenever the head changes. A led node that is far past it has run ahead of the others. */
  meet({ slot, rank }: Header): void {
    if (this.timer < this.meetsFromTimer) return;
    if (this.isLed && slot < this.slot - this.slots.inSlots(LED_PAST_HEAD_UNITS))
      this.setTo(slot, rank);
  }

  /** Sets the chain clock to the start of a slot, and a width for each lower rank. */
  setTo(slot: number, rank = 0): void {
    const setTo = Math.min(this.slots.window(slot, rank), this.slots.start(slot + 1));
    this.chain = { setTo, atTimer: this.timer };
  }
}
