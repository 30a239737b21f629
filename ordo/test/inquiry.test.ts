/** N14's conditions on fetching, among peers that lie in every way that a seed can think of. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { Slots } from "../src/core/consensus/slots.js";
import { Inquiry } from "../src/network/inquiry.js";
import { FULL_PRESET } from "./program.js";
import { Random } from "./random.js";

const slots = new Slots(FULL_PRESET);
const WAIT_MILLIS = 500;
const STEP_MILLIS = 25;

class Source {
  hasMissed = false;
  closedBy?: string;
  asks = 0;
  askedMillis = -Infinity;
  /** Since when it has claimed the thing. */
  readonly claimsMillis: number;
  /** How long it takes to answer with nothing. */
  readonly answerMillis: number;
  isVetted: boolean;
  isMember = false;

  constructor(random: Random) {
    this.claimsMillis = STEP_MILLIS * random.below(100);
    this.answerMillis = random.oneOf([STEP_MILLIS, WAIT_MILLIS - STEP_MILLIS, Infinity]);
    this.isVetted = random.below(4) === 0;
  }

  get credit(): number {
    return 2 * Number(this.isVetted) + Number(!this.hasMissed);
  }

  noteMiss(): void {
    this.hasMissed = true;
  }
}

test("no stranger delays a vetted peer, no peer lengthens another's wait, and all get turns", () => {
  for (let seed = 0; seed < 300; seed++) {
    const random = new Random(seed);
    const sources = Array.from({ length: 1 + random.below(12) }, () => new Source(random));
    let now = 0;
    const inquiry = new Inquiry(slots, 0, () => now);
    for (; now < 60_000; now += STEP_MILLIS) {
      for (const source of sources) {
        if (now === source.askedMillis + source.answerMillis) inquiry.noteAnswer(source);
      }
      const claimants = sources.filter(({ claimsMillis }) => claimsMillis <= now);
      for (const asked of inquiry.next(claimants, WAIT_MILLIS)) {
        asked.asks++;
        asked.askedMillis = now;
      }
      const unasked = claimants.filter(({ asks }) => asks === 0);
      const awaited = inquiry.awaited as Source | undefined;
      if (unasked.length === 0) continue;
      assert.ok(awaited, `seed ${seed}: nobody is asked`);
      assert.ok(now < awaited.askedMillis + WAIT_MILLIS, `seed ${seed}: a wait is too long`);
      const isDelayed = !awaited.isVetted && unasked.some(({ isVetted }) => isVetted);
      assert.ok(!isDelayed, `seed ${seed}: a stranger delays a vetted peer`);
    }
    for (const { asks } of sources) assert.ok(asks >= 2, `seed ${seed}: a peer has no more turns`);
  }
});

test("peers that reconnect as soon as they are asked keep nobody from further turns", () => {
  for (let seed = 0; seed < 50; seed++) {
    const random = new Random(seed);
    const steady = new Source(random);
    let churners = Array.from({ length: 1 + random.below(8) }, () => new Source(random));
    let now = 0;
    const inquiry = new Inquiry(slots, 0, () => now);
    for (; now < 60_000; now += STEP_MILLIS) {
      for (const asked of inquiry.next([steady, ...churners], WAIT_MILLIS)) {
        if (asked === steady) steady.asks++;
        else asked.closedBy = "to come back";
      }
      churners = churners.map((it) => (it.closedBy ? new Source(random) : it));
    }
    assert.ok(steady.asks >= 5, `seed ${seed}: it was asked ${steady.asks} times`);
  }
});

test("a peer that lets its wait run out is overridden by its equals the next time", () => {
  const [silent, other] = [1, 1].map((seed) => new Source(new Random(seed)));
  let now = 0;
  const [first, second] = [1, 2].map(() => new Inquiry(slots, 0, () => now));
  first.next([silent], WAIT_MILLIS);
  assert.deepEqual(first.next([other], WAIT_MILLIS), []);
  now = WAIT_MILLIS;
  first.next([], WAIT_MILLIS);
  second.next([silent], WAIT_MILLIS);
  assert.deepEqual(second.next([other], WAIT_MILLIS), [other]);
});

test("dialled peers, however many, hold a member back for one wait at most", () => {
  for (let seed = 0; seed < 50; seed++) {
    const random = new Random(seed);
    const sources = Array.from({ length: 12 }, () =>
      Object.assign(new Source(random), { isVetted: true }),
    );
    const member = Object.assign(sources[0], { isMember: true, hasMissed: seed % 2 === 0 });
    let now = 0;
    const inquiry = new Inquiry(slots, 0, () => now);
    for (; member.asks === 0; now += STEP_MILLIS) {
      assert.ok(now <= member.claimsMillis + WAIT_MILLIS, `seed ${seed}`);
      for (const source of sources) {
        if (now === source.askedMillis + source.answerMillis) inquiry.noteAnswer(source);
      }
      const claimants = sources.filter(({ claimsMillis }) => claimsMillis <= now);
      for (const asked of inquiry.next(claimants, WAIT_MILLIS)) {
        [asked.asks, asked.askedMillis] = [asked.asks + 1, now];
      }
    }
  }
});
