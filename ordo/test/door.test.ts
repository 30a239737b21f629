/** A busy network's refusals (R5.1), on the fast preset's times. */

import assert from "node:assert/strict";
import { mkdirSync } from "node:fs";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import type { Params } from "../src/core/codec/block.js";
import { Slots } from "../src/core/consensus/slots.js";
import { hashOf } from "../src/core/crypto.js";
import type { Validation } from "../src/core/execution/validation.js";
import type { Node } from "../src/node/node.js";
import { Door } from "../src/pool/door.js";
import { restored } from "../src/pool/kept.js";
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
  Object.assign(node.store, { params: { maxTransactions: 2000 } });
  const door = new Door(Object.assign(node, { accepted }) as unknown as Node);
  const nonces: Record<string, number> = {};
  let senders = 0;

  /** Gives whether the door let it pass. */
  function send(text: string, address = "flood", millis = 0, others = 0): boolean {
    if (door.refusal(transaction(text), address, { millis, others })) return false;
    const bytes = transaction(text);
    const refusal = (valid: Validation) => door.refusalForGap(bytes, valid, address);
    const taken = accepted.accept(bytes, { origin: address, isOwn: true, refusal });
    if ("why" in taken) return !taken.retryMillis;
    if (taken.isNew) door.noteTaken(accepted.table.byHash.get(taken.hash)!, bytes, address);
    return true;
  }
  const fresh = (length: number) => Array.from({ length }, () => `s${senders++} 0`);
  async function include(body: string[]): Promise<void> {
    for (const text of body) nonces[text.split(" ")[0]] = 1;
    consensus.slot++;
    nonces.number = (nonces.number ?? 0) + 1;
    millis += slots.millis;
    await toy.move(nonces, [], body);
  }
  return {
    ...toy,
    door,
    send,
    fresh,
    include,
    /** So many blocks, each of so many that no client sent here, are finalized. */
    async carry(blocks: number, count: number): Promise<void> {
      for (let block = 0; block < blocks; block++) {
        const body = fresh(count);
        consensus.slot++;
        millis += slots.millis;
        nonces.number = (nonces.number ?? 0) + 1;
        await toy.move(nonces, [], body);
        await toy.finalize(nonces, body);
      }
    },
    /** Gives how many passed. */
    flood: (count: number, address?: string) =>
      fresh(count).filter((it) => send(it, address)).length,
    /** From the next head on, what is validated outranks all before it. */
    raisePrice: () => void (nonces.bonus = 1),
    wait: (more: number) => void (millis += more),
    finalize: (body: string[]) => toy.finalize(nonces, body),
  };
}

/** `SOON` is 4 s here, and `LATE` 8 s. With no history, the pace is 2,048 a second. */
const FIRST_BOUND = 8192;

test("a flood is refused unvalidated once it would take SOON, and blocks above F count", async (context) => {
  const { flood, validated, door, pool, include, finalize } = start(context);
  assert.deepEqual([flood(9000), validated.length], [FIRST_BOUND, FIRST_BOUND]);
  const retryMillis = door.refusal(transaction("late 0"), "flood")!;
  assert.ok(Number.isInteger(retryMillis) && retryMillis >= 500 && retryMillis <= 2000);
  const body = [...pool.ready()].slice(0, 2000).map(String);
  await include(body);
  assert.equal(flood(1), 0, "a block that is not final is part of the backlog");
  await finalize(body);
  assert.equal(
    flood(7000, "another"),
    3.5 * 2048 - (FIRST_BOUND - 2000),
    "the rest are a slot old",
  );
});

test("the bound follows the pace, and shrinks with each full block that passes one over", async (context) => {
  const { flood, submit, carry } = start(context);
  await carry(8, 1800);
  submit("passed-over 0");
  await carry(5, 1800);
  assert.equal(flood(9000), 3 * 1800 - 1);
  await carry(3, 1800);
  assert.equal(flood(9000, "another"), 16);
});

test("blocks that had space give no age, unless they have left m/16 places for over U", async (context) => {
  for (const [left, age] of [
    [124, 0],
    [125, 3],
  ]) {
    await context.test(`with ${left} left`, async (context) => {
      const { flood, submit, fresh, carry } = start(context);
      submit(...fresh(left));
      await carry(5, 1);
      assert.equal(flood(9000), FIRST_BOUND - age * 1024 - left);
    });
  }
});

test("what has waited for over 64 blocks gives the backlog no age", async (context) => {
  const { flood, submit, fresh, carry } = start(context);
  submit(...fresh(200));
  await carry(64, 1);
  const late = flood(9000);
  await carry(1, 1);
  assert.deepEqual([late, flood(9000)], [16, FIRST_BOUND - 216]);
});

test("a little that is passed over closes nothing", async (context) => {
  const { flood, submit, fresh, carry } = start(context);
  submit(...fresh(25));
  await carry(20, 1800);
  assert.equal(flood(9000), 2000 / 16 - 25);
});

test("heavy transactions count by their places, in the pool, in blocks and for their address", async (context) => {
  const { send, fresh, pool, include, finalize } = start(context);
  const passed = (address: string) =>
    fresh(300).filter((it) => send(`${it} 0 0 40`, address)).length;
  assert.deepEqual([passed("flood"), passed("till")], [Math.ceil(FIRST_BOUND / 40), 1]);
  const body = [...pool.ready()].slice(0, 50).map(String);
  await include(body);
  assert.equal(passed("flood"), 0);
  await finalize(body);
  assert.equal(passed("another"), Math.ceil((3.5 * 2048) / 40) - 156);
});

test("once what expires has waited LATE, only what outranks it passes, up to m/4 places", async (context) => {
  const { send, submit, fresh, carry, include, raisePrice } = start(context);
  const tills = () => fresh(600).filter((it) => send(it, it));
  submit(...fresh(200).map((it) => `${it} 0 4000`));
  await carry(17, 1);
  assert.equal(tills().length, 600);
  await carry(1, 1);
  assert.equal(tills().length, 0);
  raisePrice();
  await carry(1, 1);
  submit(...fresh(100));
  const leading = tills();
  assert.equal(leading.length, 400, "what peers sent counts too");
  await carry(1, 1);
  assert.equal(tills().length, 0);
  await include(leading);
  assert.equal(tills().length, 400);
});

test("beside those that expire, m/16 places are for those that never do, whatever their rank", (context) => {
  const { send, submit, fresh } = start(context);
  const tills = (era: string) => fresh(300).filter((it) => send(it + era, it)).length;
  submit(...fresh(260).map((it) => `${it} 0 4000 100`), ...fresh(25));
  assert.deepEqual([tills(" 0 4000"), tills("")], [0, 100]);
});

test("an address leads only at its own pace, and only 16 of its others are validated for each head", async (context) => {
  const { send, submit, fresh, flood, include, finalize, carry, raisePrice, validated } =
    start(context);
  const own = fresh(400);
  assert.ok(own.every((it) => send(it, "shop")));
  await include(own);
  await finalize(own);
  submit(...fresh(260).map((it) => `${it} 0 4000 100`), ...fresh(125));
  validated.length = 0;
  assert.deepEqual([flood(300, "shop"), validated.length], [0, 16]);
  raisePrice();
  await carry(1, 1);
  assert.deepEqual([flood(300, "newcomer"), flood(600, "shop")], [16, 500 - 16]);
});

test("an address whose own queue is old still leads beside a backlog that ranks lower", async (context) => {
  const { send, submit, fresh, flood, include, finalize, carry, raisePrice } = start(context);
  assert.ok(fresh(20).every((it) => send(it, "shop")));
  await carry(8, 1);
  const own = fresh(400);
  assert.ok(own.every((it) => send(it, "shop")));
  await include(own);
  await finalize(own);
  submit(...fresh(9000));
  assert.equal(flood(100, "shop"), 0);
  raisePrice();
  await carry(1, 1);
  assert.equal(flood(600, "shop"), 500);
});

test("one sender's heavy run does not make the expiring long, as many senders' would", (context) => {
  const { send, submit, fresh } = start(context);
  const tills = () => fresh(300).filter((it) => send(it, it)).length;
  submit(...run("heavy", 0, 260).map((it) => `${it} 4000 100`));
  assert.equal(tills(), 300);
  submit(...fresh(260).map((it) => `${it} 0 4000 100`));
  assert.equal(tills(), 0);
});

test("the whole of that run counts once it has waited SOON, but only its first against a sender's next", async (context) => {
  const { send, submit, fresh, carry } = start(context);
  const tills = () => fresh(300).filter((it) => send(it, it)).length;
  submit(...run("heavy", 0, 260).map((it) => `${it} 4000 100`));
  await carry(9, 1);
  assert.equal(tills(), 300);
  await carry(1, 1);
  assert.deepEqual([send("deep 1", "till"), tills()], [false, 500 - 100 - 300]);
});

test("an era must outlast the ready places twice, and LATE and 8 blocks while the node is crowded", (context) => {
  const { send, submit, fresh, node, wait, pool } = start(context);
  const passes = (blocksLeft: number) => {
    node.chain.eraOf = () => ({ period: blocksLeft + 1, phase: 0 });
    return fresh(1).every((it) => send(it, it));
  };
  assert.ok(passes(0));
  submit(...fresh(4000));
  assert.deepEqual([3, 4].map(passes), [false, true]);
  const more = fresh(5000);
  submit(...more);
  assert.deepEqual([23, 24].map(passes), [false, true]);
  for (const text of more) pool["drop"](pool.entry(hashOf(transaction(text)))!);
  wait(7999);
  assert.ok(!passes(4));
  wait(1);
  assert.ok(passes(4));
});

test("a gap can be filled below a kept transaction that is not pooled", (context) => {
  const { flood, send, accepted, pool } = start(context);
  flood(9000);
  accepted.table.insert(restored(transaction("gap 5")), { sender: "gap", nonce: 5 });
  assert.deepEqual(
    [pool.holdsFrom({ sender: "gap", nonce: 4 }), send("gap 6"), send("gap 4")],
    [false, false, true],
  );
  accepted.table.remove(accepted.table.record({ sender: "gap", nonce: 5 })[0]!);
  assert.ok(!send("gap 5"));
});

test("a far nonce with an era needs room for its gap, which is then taken whenever it comes", (context) => {
  const { send, flood } = start(context);
  const payout = (nonce: number) => send(`payer ${nonce} 0 4000 40`, "shop");
  const nonces = (from: number, length: number) => Array.from({ length }, (_, it) => from + it);
  assert.ok(nonces(0, 180).every(payout));
  // That leaves 992 places.
  assert.deepEqual([204, 203].map(payout), [false, true]);
  assert.ok(send("lasting 9000", "shop"));
  flood(9000);
  assert.ok(nonces(180, 23).reverse().every(payout));
});

test("a claim of 16 places or more needs an era of LATE and 8 blocks", (context) => {
  const { send } = start(context);
  const passes = ["a 15 0 23", "b 14 0 23", "c 15 0 24"].map((it) => send(it, it));
  assert.deepEqual(passes, [false, true, true]);
});

test("claims add up for 2U, and the addresses that have any share the room", (context) => {
  const { send, wait } = start(context);
  const far = (sender: string, nonce: number, address: string) =>
    send(`${sender} ${nonce} 0 4000`, address);
  assert.deepEqual(
    [far("a", 5000, "one"), far("b", 3190, "one"), far("b", 3189, "one")],
    [true, false, true],
  );
  assert.deepEqual([far("c", 4095, "two"), far("c", 4094, "two")], [false, true]);
  wait(1999);
  assert.ok(!far("d", 8000, "one"));
  wait(1);
  assert.ok(far("d", 8000, "one"));
});

test("beside a backlog an address may claim 15 places, or what its own pace carries", async (context) => {
  const { send, submit, fresh, include, finalize } = start(context);
  const own = fresh(400);
  assert.ok(own.every((it) => send(it, "shop")));
  await include(own);
  await finalize(own);
  submit(...fresh(9000));
  assert.deepEqual(
    [15, 14].map((it) => send(`a ${it} 0 4000`, "till")),
    [false, true],
  );
  assert.deepEqual(
    [3199, 3198].map((it) => send(`b ${it} 0 4000`, "shop")),
    [false, true],
  );
});

test("a light one far ahead lets no heavy one in that would wait LATE, though a rival passes", (context) => {
  const { send } = start(context);
  assert.ok(send("payer 1000 0 4000"));
  assert.deepEqual(
    [164, 163].map((it) => send(`payer ${it} 0 4000 100`)),
    [false, true],
  );
  assert.ok(send("payer 1000 1 4000 100"));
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
  assert.equal(run("till", 1, 20).filter((it) => send(it, "till")).length, 15);
});

test("a tip must beat the median of the latest", (context) => {
  const { flood, send, submit } = start(context);
  flood(9000);
  submit(...run("a", 0, 31), ...run("b", 0, 32, 5));
  assert.deepEqual([send("c 0 5"), send("c 0 6")], [false, true]);
});

test("no tip lets in what is heavy, or what has too short an era", (context) => {
  const { flood, send, node } = start(context);
  flood(9000);
  assert.deepEqual([send("a 0 5 0 3"), send("b 0 5 0 2")], [false, true]);
  node.chain.eraOf = () => ({ period: 16, phase: 0 });
  assert.ok(!send("c 0 5"));
});

test("an address keeps its own pace beside a backlog, from its first block on", async (context) => {
  const { flood, submit, fresh, send, include, finalize, carry } = start(context);
  const own = fresh(400);
  assert.ok(own.every((it) => send(it, "shop")));
  await include(own);
  await finalize(own);
  await carry(1, 1);
  submit(...fresh(9000));
  assert.deepEqual([flood(2000, "shop"), flood(500, "other")], [1600, 16]);
});

test("a payment that was final long ago is not refused as busy", async (context) => {
  const { door, send, flood, include, finalize } = start(context);
  assert.ok(send("paid 0"));
  for (let block = 0; block < 40; block++) await include(block === 0 ? ["paid 0"] : []);
  await finalize(["paid 0"]);
  assert.equal(flood(9000), FIRST_BOUND);
  const refusals = ["paid 0", "paid 1"].map((it) => !!door.refusal(transaction(it), "flood"));
  assert.deepEqual(refusals, [false, true]);
});

test("a node whose own queue is long refuses with no backlog, but not a light user", (context) => {
  const { fresh, send } = start(context);
  assert.equal(fresh(300).filter((it) => send(it, "flood", 1000)).length, 300);
  assert.equal(fresh(300).filter((it) => send(it, "shop", 5000)).length, 16);
  const passed = [1000, 1001, 126].map((millis, it) => send(`a${it} 0`, "flood", millis));
  assert.deepEqual([passed, send("till 0", "till", 5000)], [[true, false, true], true]);
});

test("late requests of which none is valid are refused unvalidated, once their address has 16 more", async (context) => {
  const { fresh, send, carry, validated } = start(context);
  await carry(1, 1);
  const expired = (others: number) =>
    fresh(300).filter((it) => send(`${it} 0 1`, "wallets", 20_000, others)).length;
  assert.deepEqual([expired(15), expired(16), validated.length], [300, 0, 300]);
});

test("a payment behind a gap gives its address no age", async (context) => {
  const { flood, submit, fresh, send, include, finalize, carry } = start(context);
  assert.ok(send("gap 1", "shop"));
  await carry(8, 1);
  const own = fresh(400);
  assert.ok(own.every((it) => send(it, "shop")));
  await include(own);
  await finalize(own);
  submit(...fresh(9000));
  assert.equal(flood(4000, "shop"), 8 * 400 - 1);
});

test("while it is crowded, a request is late after a quarter of T", async (context) => {
  const { fresh, send, submit, include, finalize } = start(context);
  const own = fresh(400);
  assert.ok(own.every((it) => send(it, "shop")));
  await include(own);
  await finalize(own);
  submit(...fresh(9000));
  const passed = (millis: number) => fresh(100).filter((it) => send(it, "shop", millis)).length;
  assert.deepEqual([passed(125), passed(126)], [100, 0]);
});

for (const isOn of [true, false]) {
  test(`with refuse_when_busy = ${isOn}, a node takes ${isOn ? "five blocks" : "all"} of 10,200`, async (context) => {
    // It is launched long before its first block.
    const net = new Testnet(1, { slotMillis: 60_000, ageMillis: -600_000, users: 10_200 });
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
    assert.equal(errors.length, isOn ? 200 : 0);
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
