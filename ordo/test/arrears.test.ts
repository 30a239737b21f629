/** A node that a quorum has left behind rests while it imports, and no longer (N13). */

import assert from "node:assert/strict";
import { EventEmitter } from "node:events";
import { test } from "node:test";
import { ZERO_CHALLENGE, ZERO_HASH } from "../src/core/codec/block.js";
import { Consensus, emptyChain } from "../src/core/consensus/consensus.js";
import { Rounds } from "../src/core/consensus/rounds.js";
import { fire } from "../src/core/consensus/rules.js";
import { ValidatorSet } from "../src/core/consensus/set.js";
import type { TreeBlock } from "../src/core/consensus/tree-block.js";
import { NO_WAY, type Message } from "../src/network/messages.js";
import { Routes } from "../src/network/routes.js";
import { Arrears } from "../src/node/arrears.js";
import { nextNonce } from "../src/rpc/payments.js";
import { Postponed } from "../src/rpc/waits.js";
import { SigningLog } from "../src/core/signing/log.js";
import { Signer } from "../src/core/signing/signer.js";
import { FULL_PRESET, genesisHeader } from "./program.js";
import { member } from "./testnet.js";

const keys = [0, 1, 2, 3].map((index) => member(index).key);
const genesis = genesisHeader(FULL_PRESET, ZERO_HASH, keys);
const BACKED = { isBacked: true } as TreeBlock;

/** A member that has just started, with one peer that is central. */
function start(wallMillis = 2 ** 42) {
  const signer = new Signer(member(0), Object.assign(new SigningLog(keys[0]), { trusted: true }));
  const begun = { wallMillis, challenge: ZERO_CHALLENGE, isLaunch: false };
  const consensus = new Consensus(genesis, emptyChain(genesis), [signer], begun);
  const emitter = <T>(fields: T) => Object.assign(new EventEmitter(), fields);
  const node = emitter({ consensus, relays: true, accepted: emitter({ table: { byHash: [] } }) });
  const told: Message<"route">[] = [];
  const route = { distance: 0, asks: false };
  const peer = { isVetted: true, route, knows: () => true, send: told.push.bind(told) };
  const routes = new Routes(
    Object.assign(node, { config: {}, load: { standsAside: false } }) as never,
    emitter({ connected: [peer] }) as never,
    () => false,
  );
  const arrears = new Arrears(consensus, () => consensus.clock.timer);
  function pass(units: number, importing?: TreeBlock) {
    const { clock, slots } = consensus;
    clock.advance(clock.wall + units * slots.U, clock.timer + units * slots.U);
    arrears.review(importing);
    routes.review();
    const signs = [...fire(consensus)].length > 0;
    return { relays: node.relays, distance: told.at(-1)!.distance, signs };
  }
  return { consensus, node, signer, pass };
}

test("it rests once a block far ahead is decided, though it has no body to import yet", () => {
  const { consensus, pass } = start();
  consensus.tree.provenNumber = 2;
  assert.equal(pass(1, BACKED).relays, true);
  consensus.tree.provenNumber = 3;
  assert.deepEqual(pass(1), { relays: false, distance: NO_WAY, signs: false });
  assert.deepEqual([pass(4, BACKED).relays, pass(4, BACKED).relays], [false, false]);
  consensus.tree.provenNumber = 0;
  assert.deepEqual([pass(0).relays, pass(1).relays, pass(1).relays], [false, false, true]);
});

test("it stops resting at once, if its head is of the last 2U", () => {
  const { consensus, pass } = start(FULL_PRESET.genesisMillis + 2 * FULL_PRESET.slotMillis);
  consensus.tree.provenNumber = 3;
  assert.equal(pass(0).relays, false);
  consensus.tree.provenNumber = 0;
  assert.equal(pass(0).relays, true);
});

test("a decided block that nobody has makes it rest for 5U, and only once", () => {
  const { consensus, pass } = start();
  consensus.tree.provenNumber = 100;
  assert.deepEqual([pass(0).relays, pass(4).relays, pass(1).relays], [false, false, true]);
  for (const number of [0, 100, 99]) {
    consensus.tree.provenNumber = number;
    assert.equal(pass(1).relays, true);
  }
});

test("a key that is not admitted listens for a twin anew, once the rest is over", () => {
  const { consensus, signer, pass } = start();
  pass(0);
  consensus.tree.provenNumber = 100;
  pass(0, BACKED);
  pass(5);
  assert.equal(signer.isListening(consensus), true);
  pass(1);
  assert.equal(signer.isListening(consensus), false);
});

test("a request for a nonce waits out the rest and T more, however old F is (R1.1)", (context) => {
  const { consensus, node, pass } = start();
  context.mock.method(performance, "now", () => consensus.clock.timer);
  Object.assign(node, { recall: {}, nonceQuestions: { ask() {} }, restedMillis: -Infinity });
  Object.assign(node.accepted, {
    findingNonce: () => ({ next: () => ({ done: true, value: 7 }) }),
  });
  const ask = (account = keys[0]) => nextNonce(node as never, account, Number).next().value;
  const isPostponed = (thrown: unknown) => thrown instanceof Postponed;
  consensus.caughtUp = true;
  assert.equal(ask(), 7);
  consensus.tree.provenNumber = 100;
  for (let units = 0; units < 100; units++) {
    pass(1, BACKED);
    assert.throws(ask, isPostponed);
  }
  assert.throws(() => ask("0x00"), { kind: "params" });
  consensus.tree.provenNumber = 0;
  assert.deepEqual([pass(0).relays, pass(2).relays], [false, true]);
  assert.throws(ask, isPostponed);
  pass(consensus.slots.T / consensus.slots.U);
  assert.equal(ask(), 7);
});

test("a stuck node that only enters a new set still knows no way (N13.1)", () => {
  const { consensus, pass } = start();
  assert.deepEqual([pass(0).distance, pass(5).distance], [1, NO_WAY]);
  consensus.rounds = new Rounds(consensus.tree, new ValidatorSet(consensus.set.id + 1, keys), 1);
  assert.equal(pass(1).distance, NO_WAY);
  consensus.enterRound(2);
  assert.equal(pass(1).distance, 1);
});
