/** A keeper takes the place of a node that has gone (N15.5). */

import assert from "node:assert/strict";
import { EventEmitter } from "node:events";
import { test } from "node:test";
import { Adopting } from "../src/network/adopting.js";
import { Saved } from "../src/pool/kept.js";
import { newPool, transaction } from "./toy-pool.js";

/** `ABSENCE` is 26 s here, which ends within the fifth U. */
const U = 6000;

function newKeeper() {
  const { node, accepted, consensus, disk, finalize } = newPool(10_000);
  const state = Object.assign(consensus, { caughtUp: true, clock: { timer: 0 } });
  const peers = new EventEmitter();
  const adopting = new Adopting(node as never, peers as never);
  const sought: string[] = [];
  accepted.on("owned", (kept) => sought.push(String(accepted.table.read(kept)).trim()));
  return {
    ...{ accepted, disk, finalize, state },
    /** A connection on which a node of that name asks for those copies. */
    keepFor(owner: string, ...texts: string[]) {
      const peer = { closedBy: "" };
      peers.emit("keepFor", peer, { name: owner });
      for (const text of texts)
        accepted.accept(transaction(text), { origin: owner, isOwn: false, owner });
      return () => (peer.closedBy = "closed by the peer");
    },
    recall: (name: string) => peers.emit("getKept", {}, { name }),
    /** What it adopts in so many U. */
    async after(units: number): Promise<string[]> {
      for (let unit = 0; unit < units; unit++) {
        state.clock.timer += U;
        peers.emit("unit");
        await adopting.pass;
      }
      return sought.splice(0);
    },
  };
}

test("a copy is adopted once all whom it is kept for have been away, and keeps their names", async () => {
  const { keepFor, after, disk } = newKeeper();
  const [leaveA, leaveB] = [keepFor("A", "a 1", "a 2"), keepFor("B", "a 2")];
  assert.deepEqual(await after(10), []);
  leaveA();
  assert.deepEqual([await after(5), await after(1), await after(10)], [[], ["a 1"], []]);
  leaveB();
  assert.deepEqual(await after(6), ["a 2"]);
  const saved = disk.keys("transaction/").map((key) => disk.read(Saved, key));
  assert.deepEqual(
    saved.map((it) => `${it?.isOwn} ${it?.owners}`),
    ["true A", "true A,B"],
  );
});

test("a node that comes back in time, and asks for its copies, is present", async () => {
  const { keepFor, recall, after } = newKeeper();
  keepFor("A", "a 1")();
  assert.deepEqual(await after(4), []);
  recall("A");
  assert.deepEqual(await after(10), []);
});

test("a keeper that has just caught up gives others time to return, and a diverged one adopts nothing", async () => {
  const { keepFor, after, state } = newKeeper();
  keepFor("A", "a 1")();
  state.caughtUp = false;
  assert.deepEqual(await after(10), []);
  state.caughtUp = true;
  assert.deepEqual([await after(5), await after(1)], [[], ["a 1"]]);
  keepFor("B", "b 1")();
  state.diverged = true;
  assert.deepEqual(await after(10), []);
});

test("only a record's leader is adopted", async () => {
  const { keepFor, after } = newKeeper();
  keepFor("A", "a 1 0", "a 1 5")();
  assert.deepEqual(await after(10), ["a 1 5"]);
});

test("lasting ones are put off while its own take a page, and those that expire are not", async () => {
  const { keepFor, after, finalize } = newKeeper();
  const large = (text: string) => `${text} 0 0`.padEnd(2 ** 17);
  keepFor("A", large("a 1"), large("b 1"), large("c 1"), "d 1 0 64")();
  assert.deepEqual(await after(10), ["a 1 0 0", "b 1 0 0", "d 1 0 64"]);
  await finalize({ a: 2 }, [large("a 1")]);
  assert.deepEqual(await after(1), ["c 1 0 0"]);
});
