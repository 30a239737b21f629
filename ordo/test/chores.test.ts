/** One peer's mistake, or one of the node's own in a hint, costs nobody else. */

import assert from "node:assert/strict";
import { EventEmitter } from "node:events";
import { test } from "node:test";
import { setImmediate as breathe } from "node:timers/promises";
import { ZERO_CHALLENGE, ZERO_HASH } from "../src/core/codec/block.js";
import { EMPTY } from "../src/core/codec/scale.js";
import { Consensus, emptyChain } from "../src/core/consensus/consensus.js";
import { DiskFault } from "../src/disk.js";
import { identityOf, newIdentityKey } from "../src/network/identity.js";
import { frame } from "../src/network/link.js";
import { VERSION } from "../src/network/messages.js";
import { Peers } from "../src/network/peers.js";
import { Wants } from "../src/network/wants.js";
import { Connection } from "../src/network/wire/connection.js";
import { likelyTip } from "../src/pool/arrivals.js";
import { FULL_PRESET, genesisHeader } from "./program.js";
import { until } from "./testnet.js";

test("a hint that fails is told once, and only a local fault ends the node", (context) => {
  const log = context.mock.method(console, "log", () => {}).mock;
  let failure = new TypeError("a bug");
  const executor = {
    mostTransactions() {
      throw failure;
    },
  };
  const peers = Object.assign(new EventEmitter(), { connected: new Set() });
  new Wants({ executor } as never, peers as never, { isBusy: false });
  for (const _ of "ab") peers.emit("unit");
  assert.equal(log.callCount(), 1);
  failure = new DiskFault("a bad disk");
  assert.throws(() => peers.emit("unit"), DiskFault);
});

/** Whether the address of a caller that sends those bytes is then barred. No socket is opened. */
async function isBarredFor(bytes: Buffer): Promise<boolean> {
  const genesis = genesisHeader(FULL_PRESET, ZERO_HASH, [ZERO_HASH]);
  const begun = { wallMillis: 0, challenge: ZERO_CHALLENGE, isLaunch: false };
  const consensus = new Consensus(genesis, emptyChain(genesis), [], begun);
  const config = { bootNodes: [], pinned: [] };
  const node = Object.assign(new EventEmitter(), { config, consensus, store: { genesis } });
  const blocks = { head: ZERO_HASH, headNumber: 0, finalized: ZERO_HASH, finalizedNumber: 0 };
  const status = { type: "status", ...blocks, ...consensus.position, wallMillis: 0 } as const;
  const peers = new Peers(node as never, identityOf(newIdentityKey()), () => status);
  peers["wire"].isListening = true;
  peers["wire"].bar = () => {};
  const caller = new Connection(-1, { note() {}, data() {} } as never);
  peers["open"](Object.assign(caller, { identity: ZERO_HASH, remoteAddress: "192.0.2.1" }));
  caller.push(bytes);
  await until("it is dropped", () => caller.destroyed);
  await breathe();
  return peers["barred"].size > 0;
}

test("another genesis bars no address, though an offence does", async (context) => {
  context.mock.method(console, "log", () => {});
  const hello = { version: VERSION, genesisHash: ZERO_HASH, client: EMPTY, address: EMPTY };
  const { frames } = frame({ type: "hello", ...hello, proofs: [] });
  assert.equal(await isBarredFor(Buffer.concat(frames)), false);
  assert.equal(await isBarredFor(Buffer.alloc(8, 255)), true);
});

test("a tip is found behind a signature of either length", () => {
  const withTip = (scheme: number, bytes: number) =>
    Buffer.of(1, 2, 0x84, 0, ...Array(32), scheme, ...Array(bytes), 0, 0, 9 << 2, 0);
  assert.deepEqual([withTip(0, 64), withTip(2, 65)].map(likelyTip), [9, 9]);
});
