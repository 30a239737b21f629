/** A busy network's refusals (R5.1), on the fast preset's times. */

import assert from "node:assert/strict";
import { mkdirSync } from "node:fs";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import type { Params } from "../src/core/codec/block.js";
import { Slots } from "../src/core/consensus/slots.js";
import { hashOf } from "../src/core/crypto.js";
import type { Node } from "../src/node/node.js";
import { Door } from "../src/pool/door.js";
import type { Json } from "./process.js";
import { setClock } from "./set-clock.js";
import { Testnet } from "./testnet.js";
import { newPool, run, transaction } from "./toy-pool.js";

const FAST = { genesisMillis: 0, slotMillis: 500, ranks: 3, timings: { gossipMillis: 500 } };

/** It never goes back, or the pool's share of the thread would rest until it had caught up. */
let millis = 0;

function start(context: TestContext) {
  millis += 1e6;
  setClock(context, () => millis);
  const toy = newPool(32_768, new Map(), 100_000);
  const { accepted, consensus, node } = toy;
  const slots = (consensus.slots = new Slots(FAST as Params));
  const now = () => slots.start(consensus.slot) + 500;
  const door = new Door(Object.assign(node, { accepted, now }) as unknown as Node);
  const nonces: Record<string, number> = {};
  let senders = 0;

  /** Gives whether the door let it pass. */
  function send(text: string, address = "flood", queuedMillis = 0): boolean {
    if (door.refusal(transaction(text), address, queuedMillis)) return false;
    const isNew = !accepted.table.byHash.has(hashOf(transaction(text)));
    if (!toy.accept(text, address) && isNew)
      door.noteTaken(accepted.table.byHash.get(hashOf(transaction(text)))!, address);
    return true;
  }
  const fresh = (length: number) => Array.from({ length }, () => `s${senders++} 0`);
  async function include(body: string[]): Promise<void> {
    for (const text of body) nonces[text.split(" ")[0]] = 1;
    consensus.slot++;
    millis += slots.millis;
    await toy.move(nonces, [], body);
  }
  return {
    ...toy,
    door,
    send,
    fresh,
    include,
    /** Gives how many passed. */
    flood: (count: number, address?: string) =>
      fresh(count).filter((it) => send(it, address)).length,
    wait: (more: number) => void (millis += more),
    finalize: (body: string[]) => toy.finalize(nonces, body),
  };
}

test("a flood is refused unvalidated at 6,144 and a surplus of 80, and is then held to 2,048 for 2U", async (context) => {
  const { flood, validated, door, pool, include, finalize, wait } = start(context);
  assert.deepEqual([flood(9000), validated.length], [6144 + 80, 6144 + 80]);
  const retryMillis = door.refusal(transaction("late 0"), "flood")!;
  assert.ok(Number.isInteger(retryMillis) && retryMillis >= 500 && retryMillis <= 1000);
  const body = [...pool.ready()].slice(0, 4000).map(String);
  await include(body);
  assert.equal(flood(1), 0, "a block that is not final is part of the backlog");
  await finalize(body);
  assert.equal(flood(1), 0);
  wait(2000);
  assert.equal(flood(7000), 4000 - 80);
});

test("a held address gets what the network carries in a slot, half a T and the delay", async (context) => {
  const { flood, pool, submit, fresh, include, finalize, wait } = start(context);
  for (let block = 0; block < 8; block++) {
    const body = fresh(1500);
    await include(body);
    await finalize(body);
  }
  const others = fresh(8900);
  submit(...others);
  const taken = 100 + 16 + 100 / 4;
  assert.equal(flood(200), taken);
  await include(others.slice(0, 1500));
  await finalize(others.slice(0, 1500));
  assert.equal(flood(1), 0);
  // They go with no block, so the pace stays at 3,000.
  for (const text of others.slice(1500)) pool["drop"](pool.entry(hashOf(transaction(text)))!);
  wait(1000);
  assert.equal(flood(5000), 3750 - taken);

  // The room of the next block is given out over 400 ms.
  const body = [...pool.ready()].slice(0, 1500).map(String);
  await include(body);
  await finalize(body);
  const passed = [0, 200, 200, 200].map((millis) => (wait(millis), flood(2000)));
  assert.deepEqual(passed, [16, 750 - 16, 750, 0]);
});

test("in a flood there still pass a repeat, a gap's filler, a rival, a higher tip and a light user", async (context) => {
  const { flood, send, include } = start(context);
  assert.ok(send("till 0", "till"));
  assert.ok(send("gap 1000") && send("rival 0"));
  await include(["included 0"]);
  flood(9000);
  const passing = ["s0 0", "included 0", "gap 0", "rival 0 0 9999", "tipped 0 1", "nameless"];
  assert.deepEqual(
    passing.filter((it) => !send(it)),
    [],
  );
  assert.deepEqual(
    ["gap 1001", "other 0"].filter((it) => send(it)),
    [],
  );
  assert.equal(run("till", 1, 20).filter((it) => send(it, "till")).length, 16 + 1);
});

test("a tip must beat the median of the latest", (context) => {
  const { flood, send, submit } = start(context);
  flood(9000);
  submit(...run("a", 0, 31), ...run("b", 0, 32, 5));
  assert.deepEqual([send("c 0 5"), send("c 0 6")], [false, true]);
});

test("an address keeps its own pace beside a backlog", async (context) => {
  const { flood, submit, fresh, send, include, finalize } = start(context);
  const own = fresh(400);
  assert.ok(own.every((it) => send(it, "shop")));
  await include(own);
  await finalize(own);
  submit(...fresh(9000));
  assert.deepEqual([flood(400, "shop"), flood(400, "other")], [300, 16]);
});

test("an address whose payments outrank a flood is not refused for it, from its first on", (context) => {
  const { flood, send, submit, fresh } = start(context);
  submit(...fresh(9000).map((it) => `${it} 1`));
  const passed = (address: string, tip: number) =>
    fresh(500).filter((it) => send(`${it} ${tip}`, address)).length;
  // Once it has the median tip, no other rule lets it pass.
  assert.deepEqual([passed("bot", 1), flood(500, "miser"), passed("shop", 2)], [16, 16, 500]);
});

test("what comes back after a refusal may join the long queue, though its address is held", async (context) => {
  const { flood, send, fresh, pool, include, finalize } = start(context);
  flood(7000);
  const refused = fresh(100).filter((it) => !send(it));
  const body = [...pool.ready()].slice(0, 2000).map(String);
  await include(body);
  await finalize(body);
  assert.deepEqual([flood(100), refused.filter((it) => send(it)).length], [0, 100]);
});

test("an address is released when one comes back and finds room, 2U after the long queue last refused it", async (context) => {
  const { flood, send, fresh, door, pool, include, finalize, wait } = start(context);
  flood(7000);
  const body = [...pool.ready()].slice(0, 2000).map(String);
  await include(body);
  await finalize(body);
  function isHeldAfterReturn(millis: number): boolean {
    wait(millis);
    const [text] = fresh(1);
    assert.deepEqual([send(text), send(text)], [false, true]);
    return door.isHeld("flood");
  }
  assert.deepEqual([1000, 499, 1].map(isHeldAfterReturn), [true, true, false]);
  assert.equal(flood(100), 100);
});

test("a payment that was final long ago is not refused as busy", async (context) => {
  const { door, send, flood, include, finalize } = start(context);
  assert.ok(send("paid 0"));
  for (let block = 0; block < 40; block++) await include(block === 0 ? ["paid 0"] : []);
  await finalize(["paid 0"]);
  assert.equal(flood(7000), 6144 + 80);
  const refusals = ["paid 0", "paid 1"].map((it) => !!door.refusal(transaction(it), "flood"));
  assert.deepEqual(refusals, [false, true]);
});

test("a node whose own queue is long refuses with no backlog, but not a light user", (context) => {
  const { fresh, send } = start(context);
  assert.equal(fresh(300).filter((it) => send(it, "flood", 1000)).length, 300);
  assert.equal(fresh(300).filter((it) => send(it, "shop", 5000)).length, 16);
  const passed = [1000, 1001, 126, 125].map((millis, it) => send(`a${it} 0`, "flood", millis));
  assert.deepEqual([passed, send("till 0", "till", 5000)], [[true, false, false, true], true]);
});

for (const isOn of [true, false]) {
  test(`with refuse_when_busy = ${isOn}, a node takes ${isOn ? "6,224" : "all"} of 8,400`, async (context) => {
    // It is launched long before its first block.
    const net = new Testnet(1, { slotMillis: 60_000, ageMillis: -600_000, users: 8400 });
    context.after(() => net.close());
    const node = net.add([0], {}, isOn ? {} : { refuse_when_busy: false });
    mkdirSync(join(node.folder, "../genesis.bin.launch"));
    await node.start().reaches("it is caught up", ({ caughtUp }) => caughtUp);
    const calls = net.users.map((user, id) => {
      const params = [net.transfer(user, net.users[0], 0)];
      return { jsonrpc: "2.0", id, method: "author_submitExtrinsic", params };
    });
    const errors = [];
    while (calls.length > 0) {
      const answers = await node.post(JSON.stringify(calls.splice(0, 1200)));
      errors.push(...answers.flatMap((it: Json) => it.error ?? []));
    }
    assert.equal(errors.length, isOn ? 8400 - 6224 : 0);
    for (const { code, data } of errors) {
      assert.deepEqual([code, Object.keys(data)], [1016, ["reason", "retry_after_millis"]]);
    }
  });
}

test("a node that cannot even refuse fast enough spends a quarter of its time on taking", (context) => {
  const { fresh, send, wait } = start(context);
  const [takingMillis, refusingMillis] = [0.2, 0.16];
  const passed = fresh(5000).filter((text) => {
    const hasPassed = send(text, "flood", 2000);
    wait(hasPassed ? takingMillis : refusingMillis);
    return hasPassed;
  });
  assert.ok(passed.length >= 1000, `no more than ${passed.length} passed`);
  const beyondShortRun = passed.length - 16;
  const share = (beyondShortRun * takingMillis) / ((5000 - passed.length) * refusingMillis);
  assert.equal(share.toFixed(2), "0.33");
});

const todo = "known bug refusals-fill-ordo: no more than";
test("a node that cannot even refuse fast enough still takes many", { todo }, (context) => {
  const { fresh, send, wait } = start(context);
  // As measured on a starved node.
  const [takingMillis, refusingMillis] = [1, 0.15];
  const passed = fresh(5000).filter((text) => {
    const hasPassed = send(text, "flood", 2000);
    wait(hasPassed ? takingMillis : refusingMillis);
    return hasPassed;
  });
  assert.ok(passed.length >= 1000, `no more than ${passed.length} passed`);
});
