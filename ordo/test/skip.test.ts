/** A round that the operators have skipped to (S12), which no script can reach. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { sealHeader, ZERO_CHALLENGE, ZERO_HASH } from "../src/core/codec/block.js";
import { heartbeatMessage, KINDS, VOTING, type Vote } from "../src/core/codec/votes.js";
import { PASSED_PRECOMMIT, PASSED_PREVOTE, PRECOMMIT, PREVOTE } from "../src/core/codec/votes.js";
import { Consensus, emptyChain } from "../src/core/consensus/consensus.js";
import { fire } from "../src/core/consensus/rules.js";
import { ValidatorSet } from "../src/core/consensus/set.js";
import { SigningLog } from "../src/core/signing/log.js";
import { Signer } from "../src/core/signing/signer.js";
import { signOfFinality, type Kept } from "../src/signing/skip.js";
import { FULL_PRESET, genesisHeader } from "./program.js";
import { member } from "./testnet.js";

const members = [0, 1, 2, 3].map(member);
const keys = members.map(({ key }) => key);
const genesis = genesisHeader(FULL_PRESET, ZERO_HASH, keys);

test("a key votes in a skipped round only once t members give that position", () => {
  const position = { setId: ValidatorSet.first(genesis).id, round: 1000 };
  const saved = { number: 0, position, votes: [], justifications: [], blocks: [] };
  const signer = new Signer(members[0], new SigningLog(keys[0]));
  signer.log.slotFloor = 99;
  const wallMillis = FULL_PRESET.genesisMillis - 1;
  const start = { wallMillis, challenge: ZERO_CHALLENGE, isLaunch: true, isAdmitted: true };
  const node = new Consensus(genesis, emptyChain(genesis), [signer], start, saved);
  node.clock.advance(node.slots.start(1), node.slots.millis);
  const author = members[keys.indexOf(node.tree.authorsOn(node.tree.head)[0])];
  const place = { parentHash: genesis.hash, number: 1, slot: 1, announcement: null };
  node.tree.add(sealHeader({ ...genesis, ...place }, author), "valid");
  function votesAfter(index: number, round: number): boolean {
    const said = { slot: 1, head: genesis.hash, challenge: ZERO_CHALLENGE, standing: VOTING };
    const beat = { ...position, round, ...said };
    const signature = members[index].sign(heartbeatMessage(genesis.hash, beat));
    node.takeHeartbeat({ ...beat, key: keys[index], signature });
    return [...fire(node)].some(({ type }) => type === "voted");
  }
  assert.deepEqual(
    [votesAfter(1, 1000), votesAfter(2, 1000), votesAfter(3, 7), votesAfter(3, 1000)],
    [false, false, false, true],
  );
});

const chain = emptyChain(genesis);
const position = { setId: chain.set.id, round: 9 };

/** One vote of each of the first members, for blocks of those numbers. */
function votesFor(kind: number, round: number, ...numbers: number[]): Vote[] {
  const alike = { ...position, round, kind, targetHash: ZERO_HASH, signature: Buffer.alloc(64) };
  return numbers.map((targetNumber, index) => ({ ...alike, targetNumber, key: keys[index] }));
}

function isRefused(votes: Vote[], log: Partial<SigningLog> = {}, odd: Partial<Kept> = {}): boolean {
  const logs = [Object.assign(new SigningLog(keys[0]), { trusted: true }, log)];
  const saved = { number: 0, position, votes };
  return !!signOfFinality({ chain, hasDiverged: false, saved, logs, ...odd });
}

test("a skip is refused if the node knows of a finalized block above F", () => {
  const records = [{}, { hasDiverged: true }, { saved: { number: 1, position, votes: [] } }];
  assert.deepEqual(
    records.map((it) => isRefused([], {}, it)),
    [false, true, true],
  );
});

test("or a key has precommitted or passed above F", () => {
  const refused = (number: number) =>
    KINDS.filter((kind) => isRefused([], { votes: votesFor(kind, 9, number) }));
  assert.deepEqual([refused(0), refused(1)], [[], [PRECOMMIT, PASSED_PREVOTE, PASSED_PRECOMMIT]]);
});

test("or the last round may have decided a block", () => {
  assert.equal(isRefused(votesFor(PRECOMMIT, 8, 0, 0, 1, 1)), true);
  assert.equal(isRefused(votesFor(PREVOTE, 8, 0, 0, 0)), true);
  assert.equal(isRefused(votesFor(PASSED_PRECOMMIT, 8, 0, 0, 0, 1)), false);
});

test("or a quorum has prevoted, and no trusted log shows what the keys precommitted", () => {
  const prevotes = votesFor(PREVOTE, 9, 1, 1, 1);
  assert.equal(isRefused(prevotes), false);
  assert.equal(isRefused(prevotes, { trusted: false }), true);
  assert.equal(isRefused(prevotes, {}, { logs: [] }), true);
  assert.equal(isRefused(prevotes.slice(1), { trusted: false }), false);
});
