/** Reads the machine's clocks, and tells the operator when the wall clock looks wrong (N3). */

import { readFileSync } from "node:fs";
import { CLOCK_SPREAD_MILLIS, type Clock } from "../core/consensus/clock.js";
import { report } from "../report.js";
import type { Config } from "./config.js";

const OFFSET_FILE_MILLIS = 50;
const LEAST_JUMP_MILLIS = 500;

/** A Status that was held up in a cut link shows an old time, until the next one comes. */
const DOUBTS_TO_WARN = 3;

export class Time {
  private readonly startMillis = performance.now();
  private fromFile = { offsetMillis: 0, readMillis: -Infinity };
  private differsFromPeers = false;
  /** How many comparisons in a row have found a difference. */
  private doubts = 0;
  private isSittingOut = false;

  constructor(private readonly config: Config) {}

  get wall(): number {
    if (this.config.clockOffsetFile) this.readOffsetFile(this.config.clockOffsetFile);
    return Date.now() + this.config.clockOffsetMillis + this.fromFile.offsetMillis;
  }

  private readOffsetFile(path: string): void {
    if (performance.now() < this.fromFile.readMillis + OFFSET_FILE_MILLIS) return;
    this.fromFile.readMillis = performance.now();
    try {
      const text = readFileSync(path, "utf8").trim();
      if (/^[-+]?\d{1,14}$/.test(text)) this.fromFile.offsetMillis = Number(text);
    } catch {
      // The last value stands.
    }
  }

  readInto(clock: Clock): void {
    const { wall } = this;
    const timer = Math.floor(performance.now() - this.startMillis);
    const jump = wall - clock.wall - (timer - clock.timer);
    if (Math.abs(jump) >= LEAST_JUMP_MILLIS) report(`the wall clock jumped by ${jump} ms`);
    clock.advance(wall, timer);
  }

  /** B1.1, once the rules have had the chance to adopt a new time. */
  reportSittingOut({ isSittingOut, wall, steady }: Clock): void {
    if (isSittingOut === this.isSittingOut) return;
    this.isSittingOut = isSittingOut;
    if (!isSittingOut) return report("the node follows the wall clock again");
    const change = `the wall clock has changed by ${wall - steady} ms`;
    report(`WARNING: ${change}. The node keeps the old time for now. Check this machine's time`);
  }

  /** Once in each U. Takes how far each peer's wall clock is ahead of this one. */
  compare(leadsMillis: number[]): void {
    const most = leadsMillis.length / 2;
    const ahead = leadsMillis.filter((lead) => lead > CLOCK_SPREAD_MILLIS);
    const behind = leadsMillis.filter((lead) => lead < -CLOCK_SPREAD_MILLIS);
    if (most === 0) return;
    this.doubts = ahead.length > most || behind.length > most ? this.doubts + 1 : 0;
    const differs = this.doubts >= DOUBTS_TO_WARN;
    if (differs === this.differsFromPeers) return;
    this.differsFromPeers = differs;
    if (!differs) return report("the wall clock agrees with the peers' again");
    const median = leadsMillis.toSorted((a, b) => a - b)[Math.floor(most)];
    const offset = `${Math.abs(median)} ms ${median > 0 ? "behind" : "ahead of"}`;
    report(`WARNING: the wall clock is ${offset} most peers'. Check this machine's time`);
  }
}
