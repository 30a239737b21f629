/** An author builds for the quorum (N13). */

import assert from "node:assert/strict";
import { EventEmitter } from "node:events";
import { test } from "node:test";
import { Slots } from "../src/core/consensus/slots.js";
import { TreeBlock } from "../src/core/consensus/tree-block.js";
import { BlockLimit } from "../src/node/block-limit.js";
import { FULL_PRESET } from "./program.js";

const timings = { gossipMillis: 500, widthMillis: 250, heardMillis: 1000 };
const params = { ...FULL_PRESET, slotMillis: 250, maxTransactions: 2000, timings };

/** Each call is a U, with a block of that many in every other slot. It gives the limit after it. */
function start() {
  const [slots, clock] = [new Slots(params), { now: 0, timerUnit: 0 }];
  const head = new TreeBlock({ number: 0 } as never);
  const consensus = { slots, clock, signers: [{}], tree: { head, finalized: head } };
  const store = { params, body: (hash: string) => Array(Number(hash)) };
  const node = Object.assign(new EventEmitter(), { consensus, store });
  const limit = new BlockLimit(node as never);
  return (count: number, delayMillis: number) => {
    for (const slot of [4 * clock.timerUnit, 4 * clock.timerUnit + 2]) {
      clock.now = slots.start(slot) + delayMillis;
      node.emit("finalized", [{ slot, rank: 1, hash: String(count) }]);
    }
    clock.timerUnit++;
    for (const _ of "twice") node.emit("settled");
    return Math.round(limit.most);
  };
}

test("large blocks that are slow for three U are held near the pace, and then grow back", () => {
  const pass = start();
  for (const delayMillis of [999, 999, 999, 1000, 1000])
    assert.equal(pass(2000, delayMillis), Infinity);
  const delays = [1000, 500, 1000, 500, 500, 500, 500];
  assert.deepEqual(
    delays.map((it) => pass(2000, it)),
    [1250, 1406, 1250, 1406, 1582, 1780, Infinity],
  );
});

test("small blocks set no limit, and none is below a quarter of a block", () => {
  const pass = start();
  assert.deepEqual(
    [500, 500, 500, 500, 501, 0, 0].map((it) => pass(it, 3000)),
    [...Array(6).fill(Infinity), 500],
  );
});
