/** At a start, a log whose term the finalized chain has passed by is not trusted (S13.3). */

import assert from "node:assert/strict";
import { test } from "node:test";
import { ZERO_HASH, type Header } from "../src/core/codec/block.js";
import { Slots } from "../src/core/consensus/slots.js";
import { reasonToDistrust } from "../src/core/consensus/unread-chain.js";
import { ClaimSecret, termAbove } from "../src/core/signing/claim.js";
import { SigningLog } from "../src/core/signing/log.js";
import { Signer } from "../src/core/signing/signer.js";
import { FULL_PRESET } from "./program.js";
import { member } from "./testnet.js";

const slots = new Slots(FULL_PRESET);
const CLAIM = new ClaimSecret(member(0), ZERO_HASH).claim(130, "0x010101010101");
const LAST = 130 + slots.claimWindow;

/** The log's floor is round 200 of set 1. A block's hash is its number, and F is in `round`. */
function isDistrusted({ top = 20, round = 201, term = CLAIM, echoedIn = 0, endsSet = false }) {
  const log = Object.assign(new SigningLog(member(0).key), {
    term,
    floor: { setId: 1, round: 200 },
  });
  const header = (hash: string) => {
    const number = Number(hash);
    const echo = number === echoedIn ? [term] : [];
    return { hash, number, parentHash: `${number - 1}`, echo } as Header;
  };
  const node = {
    genesis: { hash: ZERO_HASH },
    justifications: [undefined, { round }],
    set: { id: endsSet ? 2 : 1 },
    slots,
    tree: { finalized: { header: { ...header(`${top}`), announcement: endsSet ? [] : null } } },
  };
  const chain = { header, finalizedHash: String };
  return !!reasonToDistrust(node as never, new Signer(member(0), log), chain);
}

test("it is not, once F is past its floor, whether or not the chain is as high as the term", () => {
  const cases = [{}, { top: 1000 }, { top: 1000, echoedIn: LAST + 1 }, { endsSet: true }];
  assert.deepEqual(cases.map(isDistrusted), [true, true, true, true]);
});

test("it is, if the chain counts the term, the node is only behind, or no admission made the term", () => {
  const cases = [
    { top: 131, echoedIn: 131 },
    { top: 1000, echoedIn: LAST },
    { round: 200 },
    { round: 200, endsSet: true },
    { top: 0 },
    { term: termAbove(130) },
  ];
  assert.deepEqual(cases.filter(isDistrusted), []);
});
