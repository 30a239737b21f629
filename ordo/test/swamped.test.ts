/** A process with very little CPU must go on reading its peers, and importing (N13). */

import assert from "node:assert/strict";
import { test } from "node:test";
import { ZERO_CHALLENGE, ZERO_HASH } from "../src/core/codec/block.js";
import { Consensus, emptyChain } from "../src/core/consensus/consensus.js";
import type { Message } from "../src/network/messages.js";
import { Wants } from "../src/network/wants.js";
import { REPORT_PRIORITY } from "../src/core/execution/priority.js";
import { SHARES } from "../src/steps.js";
import { FULL_PRESET, genesisHeader } from "./program.js";

const genesis = genesisHeader(FULL_PRESET, ZERO_HASH, [ZERO_HASH]);

function holdThread(millis: number): void {
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, millis);
}

/** How many turns of the event loop the work takes, if all else holds the thread so long in each. */
async function turnsFor(work: () => Promise<unknown>, othersMillis: number): Promise<number> {
  let turns = 0;
  let next = setImmediate(function others() {
    turns++;
    holdThread(othersMillis);
    next = setImmediate(others);
  });
  await work();
  clearImmediate(next);
  return turns;
}

/** What four peers are told, just after the thread was held up. */
function wantsWhenLate(headAgeSlots: number): Message<"wants">[] {
  const wallMillis = FULL_PRESET.genesisMillis + headAgeSlots * FULL_PRESET.slotMillis;
  const begun = { wallMillis, challenge: ZERO_CHALLENGE, isLaunch: false };
  const node = {
    consensus: new Consensus(genesis, emptyChain(genesis), [], begun),
    relays: true,
    load: { standsAside: false },
    executor: { mostTransactions: () => Infinity },
    pool: { leastPriority: () => 0n },
    store: { params: FULL_PRESET },
  };
  const told: Message<"wants">[] = [];
  const connected = new Set(
    [0, 1, 2, 3].map(() => ({ status: { round: 1 }, route: {}, send: told.push.bind(told) })),
  );
  const wants = new Wants(node as never, { connected, on() {} } as never, { isBusy: false });
  holdThread(400);
  wants.onUnit();
  for (const peer of connected) wants.tell(peer as never);
  return told;
}

test("if its head is old too, it wants votes from one peer, and only reports", () => {
  const outline = (told: Message<"wants">[]) => [
    told.filter(({ entries }) => entries).length,
    told[0].leastPriority,
  ];
  assert.deepEqual(outline(wantsWhenLate(2)), [4, 0n]);
  assert.deepEqual(outline(wantsWhenLate(3)), [1, REPORT_PRIORITY]);
});

test("vetted peers make up for a rest that has overrun", async () => {
  const job = () => new Promise<void>((done) => SHARES.vetted.run(() => done(holdThread(30))));
  const turns = await turnsFor(() => Promise.all(Array.from({ length: 24 }, job)), 250);
  assert.ok(turns <= 12, `reading took ${turns} turns`);
});
