/** Votes that wait for another thread's verdict. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { ZERO_HASH } from "../src/core/codec/block.js";
import { PREVOTE, voteMessage, type Vote } from "../src/core/codec/votes.js";
import { UncheckedVotes } from "../src/network/unchecked.js";
import { member, until } from "./testnet.js";

function signed(index: number): Vote {
  const ballot = { setId: 0, round: 1, kind: PREVOTE, targetHash: ZERO_HASH, targetNumber: 1 };
  return { ...ballot, key: member(index).key, signature: member(index).sign(voteMessage(ballot)) };
}

function start() {
  const outcomes: string[] = [];
  const votes = new UncheckedVotes<string>(
    (sender) => outcomes.push(`took ${sender}`),
    (sender) => outcomes.push(`blamed ${sender}`),
  );
  return { votes, settled: () => until("they are settled", () => outcomes.join() || undefined) };
}

test("copies of a vote are taken once, from the first sender", async () => {
  const { votes, settled } = start();
  for (const sender of "ab") assert(votes.add(sender, signed(0), 0));
  assert.equal(await settled(), "took a");
});

test("a forger hides no true vote, and each sender of its forgery is blamed", async () => {
  for (const change of [{ signature: signed(1).signature }, { targetNumber: 2 }]) {
    const { votes, settled } = start();
    for (const sender of "ab") votes.add(sender, { ...signed(0), ...change }, 0);
    assert.equal(votes.add("c", signed(0), 0), false);
    for (const sender of "ac") votes.add(sender, signed(1), 1);
    assert.equal(await settled(), "blamed a,blamed b,took c");
  }
});
