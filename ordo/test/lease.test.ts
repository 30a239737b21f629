/** Who lets a key seal once its lease has ended (S4, G13.1). */

import assert from "node:assert/strict";
import { test } from "node:test";
import { authors } from "../src/core/execution/schedule.js";
import { sealHeader, ZERO_CHALLENGE, ZERO_HASH, type Header } from "../src/core/codec/block.js";
import { VOTING } from "../src/core/codec/votes.js";
import { Consensus, emptyChain } from "../src/core/consensus/consensus.js";
import { Judge } from "../src/pairing/judge.js";
import { FULL_PRESET, genesisHeader } from "./program.js";
import { member } from "./testnet.js";

const members = [0, 1, 2, 3].map(member);
const keys = members.map(({ key }) => key);
const genesis = genesisHeader(FULL_PRESET, ZERO_HASH, keys);

function childOf(parent: Header, slot: number) {
  const [key] = authors(genesis, keys, parent, slot);
  const place = { parentHash: parent.hash, number: parent.number + 1, slot, announcement: null };
  return { key, header: sealHeader({ ...genesis, ...place }, members[keys.indexOf(key)]) };
}

const finalized = childOf(genesis, 1).header;

/** To its partner's valid draft of that slot, while it holds members' heartbeats with those heads. */
const consents = (slot: number, ...heads: Header[]) => consentsIn([1], slot, ...heads);

const consentsIn = (...args: Parameters<typeof judging>) => judging(...args).consents;

/** The node is in the first of the rounds, and the heartbeats give the last. */
function judging(rounds: number[], slot: number, ...heads: Header[]) {
  const wallMillis = FULL_PRESET.genesisMillis + slot * FULL_PRESET.slotMillis;
  const start = { wallMillis, challenge: ZERO_CHALLENGE, isLaunch: false };
  const consensus = new Consensus(genesis, { ...emptyChain(genesis), finalized }, [], start);
  consensus.enterRound(rounds.at(-1)!);
  for (const [index, { hash: head }] of heads.entries()) {
    const beat = { ...consensus.position, slot, head, challenge: ZERO_CHALLENGE, standing: VOTING };
    consensus.takeHeartbeat({ ...beat, key: keys[index], signature: Buffer.alloc(64) }, true);
  }
  consensus.enterRound(rounds[0]);
  const drafts = { ownGoesFirst() {}, verdictOn: () => ({ verdict: "valid" }) };
  const unused = undefined as never;
  let asks = false;
  const showing = { askForVotes: () => (asks = true) } as never;
  const judge = new Judge({ consensus } as never, unused, drafts as never, showing, unused);
  const draft = { ...childOf(finalized, slot), isMatched: true };
  const { type } = judge["judgeDraft"](draft as never, consensus.tree.finalized);
  return { consents: type === "consent", asks };
}

test("a pair's node consents to a draft past the lease only with more than f backers", () => {
  assert.deepEqual(
    [consents(7), consents(8), consents(8, finalized), consents(8, finalized, finalized)],
    [true, false, false, true],
  );
});

test("a member whose head is unknown is no backer, however many such there are", () => {
  assert.deepEqual(
    [consents(8, genesis, genesis, genesis, finalized), consents(8, genesis, finalized, finalized)],
    [false, true],
  );
});

test("nor is one that is a round behind, which may have been replaced", () => {
  const heads = members.map(() => finalized);
  assert.deepEqual([consentsIn([2, 1], 8, ...heads), consentsIn([2], 8, ...heads)], [false, true]);
});

test("it asks for votes whenever it objects for the lease, since its own F may be behind", () => {
  assert.deepEqual([judging([1], 7).asks, judging([1], 8).asks], [false, true]);
});
