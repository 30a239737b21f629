/** How long a key behind a signer listens for a twin (G8.1). Scripts have no signer. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { ZERO_CHALLENGE, ZERO_HASH } from "../src/codec/block.js";
import { VOTING, type Heartbeat } from "../src/codec/votes.js";
import { Consensus, emptyChain } from "../src/consensus/consensus.js";
import { contest } from "../src/consensus/returning.js";
import { ToldLog } from "../src/signing/log.js";
import { Signer } from "../src/signing/signer.js";
import { FULL_PRESET, genesisHeader } from "./program.js";
import { member } from "./testnet.js";

const { key } = member(0);
const genesis = genesisHeader(FULL_PRESET, ZERO_HASH, [key]);

function beatOf(slot: number, round: number): Heartbeat {
  const said = { setId: 0, round, slot, head: ZERO_HASH, challenge: ZERO_CHALLENGE };
  return { ...said, standing: VOTING, key, signature: Buffer.alloc(64) };
}

/** The key shows itself in slot 5, and holds a heartbeat so many T later. Gives when it has listened, in T. */
function listenedAt(periods: number, beat: Heartbeat, isAsked = false): number {
  const signer = new Signer(undefined, new ToldLog(key));
  const wallMillis = FULL_PRESET.genesisMillis + 5 * FULL_PRESET.slotMillis;
  const start = { wallMillis, challenge: ZERO_CHALLENGE, isLaunch: false };
  const node = new Consensus(genesis, emptyChain(genesis), [signer], start);
  const { clock, heartbeats, slots } = node;
  signer.noteBeat(beatOf(5, 1), true, 0);
  for (let period = 0; period < 10; period++) {
    clock.advance(wallMillis + period * slots.T, period * slots.T);
    if (period === periods && isAsked) signer.noteBeat(beat, true, clock.timer);
    if (period === periods) heartbeats.hold(beat);
    contest(node);
    if (period >= periods && signer.hasListened(clock)) return period;
  }
  return Infinity;
}

test("a key listens for 2T from its partner's heartbeat of a later slot", () => {
  assert.equal(listenedAt(1, beatOf(6, 2)), 3);
});

test("but not from one of the same slot, from its own, or once it has listened", () => {
  const periods = [
    listenedAt(1, beatOf(5, 2)),
    listenedAt(1, beatOf(6, 2), true),
    listenedAt(2, beatOf(6, 2)),
  ];
  assert.deepEqual(periods, [2, 2, 2]);
});
