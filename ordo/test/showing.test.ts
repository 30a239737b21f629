/** What a node does with the blocks that its partner has shown it (G5). */

import assert from "node:assert/strict";
import { test } from "node:test";
import { EMPTY_BODY_ROOT, sealHeader, ZERO_CHALLENGE, ZERO_HASH } from "../src/core/codec/block.js";
import type { Header } from "../src/core/codec/block.js";
import { heartbeatMessage, VOTING } from "../src/core/codec/votes.js";
import { Consensus, emptyChain } from "../src/core/consensus/consensus.js";
import { Blocks } from "../src/node/blocks.js";
import type { Node } from "../src/node/node.js";
import type { SignerLine } from "../src/pairing/line.js";
import { Showing } from "../src/pairing/showing.js";
import { FULL_PRESET, genesisHeader } from "./program.js";
import { member } from "./testnet.js";

const genesis = genesisHeader(FULL_PRESET, ZERO_HASH, [member(0).key]);

function childOf(parent: Header, announcement: Header["announcement"] = null): Header {
  const place = { parentHash: parent.hash, number: parent.number + 1, slot: parent.number + 1 };
  return sealHeader({ ...genesis, ...place, bodyRoot: EMPTY_BODY_ROOT, announcement }, member(0));
}

test("a shown body above a change block is checked again only once it can be taken", (context) => {
  const start = { wallMillis: 2 ** 42, challenge: ZERO_CHALLENGE, isLaunch: false };
  const consensus = new Consensus(genesis, emptyChain(genesis), [], start);
  const { tree } = consensus;
  const store = { genesis, params: FULL_PRESET, putBody() {} };
  const stubs = {
    records: { status: () => "header", saveTips() {} },
    wake() {},
    emit() {},
    now: () => 0,
  };
  const node = { consensus, tree, store, ...stubs } as unknown as Node;
  Object.assign(node, { blocks: new Blocks(node) });
  const showing = new Showing(node, {} as SignerLine);
  const change = childOf(genesis, [member(0).key]);
  const next = childOf(change);
  for (const header of [change, next]) {
    showing.takeShow({ type: "show", shown: { type: "block", block: { header, body: [] } } });
  }
  const add = context.mock.method(node.blocks, "add");
  showing.follow(next.hash);
  assert.equal(add.mock.callCount(), 0);
  tree.add(change, "valid");
  tree.place();
  showing.follow(next.hash);
  assert.equal(tree.live.get(next.hash)!.status, "whole");
});

test("shown backers are held, up to the first that is badly signed", () => {
  const start = { wallMillis: 2 ** 42, challenge: ZERO_CHALLENGE, isLaunch: false };
  const consensus = new Consensus(genesis, emptyChain(genesis), [], start);
  const { position, slot } = consensus;
  const heartbeats = [0, 1, 0].map((signedBy, index) => {
    const place = { ...position, round: index + 1, slot, head: genesis.hash };
    const beat = { ...place, challenge: ZERO_CHALLENGE, standing: VOTING };
    const signature = member(signedBy).sign(heartbeatMessage(genesis.hash, beat));
    return { ...beat, key: member(0).key, signature };
  });
  const showing = new Showing({ consensus, emit() {} } as unknown as Node, {} as SignerLine);
  showing.takeBackers({ type: "backers", heartbeats });
  assert.deepEqual(
    consensus.heartbeats.all.map(({ round }) => round),
    [1],
  );
});
