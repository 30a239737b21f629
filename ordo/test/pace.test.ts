/** A full link is told from a silent peer, so that a body crosses it once (N14). */

import assert from "node:assert/strict";
import { test } from "node:test";
import { Slots } from "../src/core/consensus/slots.js";
import { Inquiry } from "../src/network/inquiry.js";
import { Pace } from "../src/network/pace.js";
import type { Peer } from "../src/network/peer.js";
import { FULL_PRESET } from "./program.js";

const WAIT_MILLIS = 1000;
let millis = 0;
const now = () => millis;

async function peerThatTook(
  answerMillis: number,
  isVetted = true,
  isMember = false,
): Promise<Peer> {
  const pace = new Pace(now);
  await pace.time(
    Promise.resolve().then(() => (millis += answerMillis)),
    WAIT_MILLIS,
  );
  return { pace, isVetted, isMember, credit: 0, noteMiss() {} } as Peer;
}

/** For how long a request to the first peer keeps the second from being asked. */
function heldBackMillis(first: Peer, second: Peer): number {
  const inquiry = new Inquiry(new Slots(FULL_PRESET), 0, now);
  const startMillis = millis;
  inquiry.next([first], WAIT_MILLIS);
  while (inquiry.isCoveredFor(second)) millis += 100;
  return millis - startMillis;
}

test("a slow peer is not asked for what another still has time to send", async () => {
  assert.equal(heldBackMillis(await peerThatTook(3000), await peerThatTook(3000)), 6000);
});

test("a peer that is slow on purpose holds no fast one back", async () => {
  assert.equal(heldBackMillis(await peerThatTook(3000), await peerThatTook(0)), 0);
});

test("even on a full link, no peer is held back by one that stands lower", async () => {
  assert.equal(heldBackMillis(await peerThatTook(0, false), await peerThatTook(3000)), 0);
  assert.equal(heldBackMillis(await peerThatTook(0), await peerThatTook(3000, true, true)), 0);
});
