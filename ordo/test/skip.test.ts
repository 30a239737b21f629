/** A round that the operators have skipped to (S12), which no script can reach. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { sealHeader, ZERO_CHALLENGE, ZERO_HASH } from "../src/codec/block.js";
import { heartbeatMessage, VOTING } from "../src/codec/votes.js";
import { Consensus, emptyChain } from "../src/consensus/consensus.js";
import { fire } from "../src/consensus/rules.js";
import { ValidatorSet } from "../src/consensus/set.js";
import { SigningLog } from "../src/signing/log.js";
import { Signer } from "../src/signing/signer.js";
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
