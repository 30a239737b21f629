/** Which votes a node asks its signer for (G2). Scripts have no signer. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { sealHeader, ZERO_CHALLENGE, ZERO_HASH } from "../src/core/codec/block.js";
import { PREVOTE } from "../src/core/codec/votes.js";
import type { Claimant } from "../src/core/consensus/claimant.js";
import { Consensus, emptyChain } from "../src/core/consensus/consensus.js";
import { fire } from "../src/core/consensus/rules.js";
import { ToldLog } from "../src/core/signing/log.js";
import { Signer } from "../src/core/signing/signer.js";
import { FULL_PRESET, genesisHeader } from "./program.js";
import { member } from "./testnet.js";

test("a node changes its wish with its head, but only until it is told of a vote", () => {
  const { key } = member(0);
  const genesis = genesisHeader(FULL_PRESET, ZERO_HASH, [key]);
  const signer = new Signer(undefined, new ToldLog(key));
  const start = { wallMillis: 0, challenge: ZERO_CHALLENGE, isLaunch: false };
  const node = new Consensus(genesis, emptyChain(genesis), [signer], start);
  const { clock, slots, tree } = node;
  signer.claimant = { isFenced: () => false, hasWaitedToSeal: () => false } as unknown as Claimant;
  signer.admit();
  function wishedAt(slot: number): number[] {
    clock.advance(slot * slots.millis, slot * slots.millis);
    const ballots = [...fire(node)].flatMap((it) => (it.type === "wishVote" ? it.ballot : []));
    return ballots.filter(({ kind }) => kind === PREVOTE).map(({ targetNumber }) => targetNumber);
  }
  function wishedWithNewHead(): number[] {
    const { hash: parentHash, number } = tree.head.header;
    const place = { parentHash, number: number + 1, slot: number + 1, announcement: null };
    tree.add(sealHeader({ ...genesis, ...place }, member(0)), "valid");
    return wishedAt(place.slot);
  }
  assert.deepEqual([wishedWithNewHead(), wishedAt(1), wishedWithNewHead()], [[1], [], [2]]);
  const target = { targetHash: tree.head.header.hash, targetNumber: 2 };
  signer.log.record({ kind: PREVOTE, ...target, ...node.position });
  assert.deepEqual([wishedWithNewHead(), tree.head.header.number], [[], 3]);
});
