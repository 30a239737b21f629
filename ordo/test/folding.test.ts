/** When a node folds its peers' challenges (N12). */

import assert from "node:assert/strict";
import { EventEmitter } from "node:events";
import { test } from "node:test";
import { ZERO_CHALLENGE as challenge } from "../src/core/codec/block.js";
import { Clock } from "../src/core/consensus/clock.js";
import { Slots } from "../src/core/consensus/slots.js";
import { chooseCarriers, Folding } from "../src/network/folding.js";
import type { Peer } from "../src/network/peer.js";
import type { Peers } from "../src/network/peers.js";
import { FULL_PRESET } from "./program.js";

/** When peers that ask 100 and 200 ms into a slot are answered in it. */
function answerMillis(slotMillis: number, beaters: object[]): number[] {
  const slots = new Slots({ ...FULL_PRESET, genesisMillis: 0, slotMillis });
  const clock = new Clock(slots, 0);
  const consensus = { slots, clock, beaters, challenge };
  const tree = { freshValues: new Set() };
  const peers = new EventEmitter();
  new Folding({ consensus, tree, wake() {} } as never, peers as unknown as Peers);
  const answers: number[] = [];
  for (let millis = 0; millis < slotMillis; millis += 100) {
    clock.advance(millis, millis);
    if (millis === 100 || millis === 200) {
      peers.emit("challenge", { send: () => answers.push(clock.timer) }, { challenge, hops: 0 });
    }
    peers.emit("turn");
  }
  return answers;
}

test("a member folds late in a long slot, for all who have asked", () => {
  assert.deepEqual(answerMillis(6000, [{}]), [4500, 4500]);
});

test("in a short slot, or with no key, it folds at once, and once", () => {
  assert.deepEqual([answerMillis(1500, [{}]), answerMillis(6000, [])], [[100], [100]]);
});

test("two carriers are members, and no other peer stays untried", () => {
  const peers = [0, 1, 2, 3, 4].map((it) => ({ isMember: it < 3, isVetted: it < 4 }) as Peer);
  const draws = Array.from({ length: 200 }, () => chooseCarriers(peers));
  for (const draw of draws) {
    assert.equal(new Set(draw).size, 3);
    assert.ok(draw.filter(({ isMember }) => isMember).length >= 2);
  }
  assert.equal(new Set(draws.flat()).size, peers.length);
});
