/** An accepted transaction is kept until it is final, or its client is told (R2, R5). */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { hashOf } from "../src/core/crypto.js";
import { heirOf } from "../src/pool/kept.js";
import { exportAccepted, importAccepted } from "../src/pool/moving.js";
import { LIFETIME_BLOCKS, NO_PLACE } from "../src/pool/rooms.js";
import { Random } from "./random.js";
import { setClock } from "./set-clock.js";
import { dialler } from "./stranger.js";
import { member, Testnet, until, type TestNode } from "./testnet.js";
import { imported, newPool, run, transaction } from "./toy-pool.js";
import { fromHex } from "../src/core/codec/scale.js";
import type { Node } from "../src/node/node.js";
import { pending } from "../src/rpc/payments.js";
import { finish, type Steps } from "../src/steps.js";

test("a watch outlasts an unfinalized rival, and its transaction may yet be finalized", async () => {
  const { watch, move, finalize, ready } = newPool();
  const heard = watch("a 0");
  await move({ a: 1 }, [], ["a 0 0 rival"]);
  await move({ a: 1 }, [], []);
  await finalize({}, []);
  assert.deepEqual([heard, ready()], [["ready"], []]);
  await move({}, ["a 0 0 rival"], []);
  assert.deepEqual(ready(), ["a 0"]);
  await move({ a: 1 }, [], ["a 0"]);
  await finalize({ a: 1 }, ["a 0"]);
  assert.deepEqual(heard, ["ready", { inBlock: "a 0" }, { finalized: "a 0" }]);
});

/** Gives a way to let a slot pass. */
function holdTimers(context: TestContext): () => void {
  const timers: (() => void)[] = [];
  const { setTimeout } = globalThis;
  context.mock.method(globalThis, "setTimeout", (action: () => void, millis: number) =>
    millis === 6000 ? (timers.push(action), { unref() {} }) : setTimeout(action, millis),
  );
  return () => timers.splice(0).forEach((action) => action());
}

test("a watch names the rival that was finalized, a slot later", async (context) => {
  const passSlot = holdTimers(context);
  const { watch, move, finalize } = newPool();
  const heard = watch("a 0");
  await move({ a: 1 }, [], ["a 0 9"]);
  await move({ a: 1 }, [], []);
  await finalize({ a: 1 }, ["a 0 9"]);
  assert.deepEqual(heard, ["ready"]);
  passSlot();
  assert.deepEqual(heard, ["ready", { usurped: "a 0 9" }]);
});

test("one that was replaced, and runs after all, is told so before its rival fails", async (context) => {
  const passSlot = holdTimers(context);
  const records = new Map<string, unknown>();
  const { watch, move, finalize, ready } = newPool(100, records);
  const heard = [watch("a 0"), watch("a 0 1")];
  assert.deepEqual(ready(), ["a 0 1"]);
  await move({ a: 1 }, [], ["a 0"]);
  await finalize({ a: 1 }, ["a 0"]);
  assert.deepEqual(heard, [["ready", { inBlock: "a 0" }, { finalized: "a 0" }], ["ready"]]);
  passSlot();
  assert.deepEqual([heard[1], records.size], [["ready", { usurped: "a 0" }], 0]);
});

test("once the leader is dead the next rival is offered, and no watch ends before the record", async () => {
  const { watch, move, finalize, ready } = newPool();
  const heard = [watch("a 0 0 9"), watch("a 0 1 5")];
  await move({ number: 5 }, [], []);
  assert.deepEqual(ready(), []);
  await finalize({ number: 5 }, []);
  await move({ number: 6 }, [], []);
  assert.deepEqual([ready(), heard], [["a 0 0 9"], [["ready"], ["ready"]]]);
  await move({ number: 9 }, [], []);
  await finalize({ number: 9 }, []);
  assert.deepEqual(
    heard.map((it) => it.at(-1)),
    ["invalid", "invalid"],
  );
});

test("a peer's rival that cannot replace a node's own does not lead after a restart", async () => {
  const records = new Map<string, unknown>();
  const { accept, accepted } = newPool(100, records);
  accept("a 0 32");
  accepted.accept(transaction("a 0 33"), { origin: "peer", isOwn: false, owner: "peer" });
  const { move, ready } = newPool(100, records);
  await move({}, [], []);
  assert.deepEqual([records.size, ready()], [2, ["a 0 32"]]);
});

test("a watch is not told invalid if the program cannot say that its nonce is unused", async () => {
  const { watch, move, finalize } = newPool();
  const heard = watch("a 0 0 5");
  await move({ number: 5, "no nonces": 1 }, [], []);
  await finalize({ number: 5, "no nonces": 1 }, []);
  assert.equal(heard.at(-1), "dropped");
});

test("what a bad program refuses is never invalid, and runs once the program is mended", async () => {
  const records = new Map<string, unknown>();
  const { watch, accept, move, finalize, ready, nextNonce } = newPool(100, records);
  const heard = [watch("a 0"), watch("b 0 0 50")];
  const bad = { "no signatures": 1 };
  for (const _ of [1, 2, 3]) await move(bad, [], []);
  await finalize(bad, []);
  assert.deepEqual([heard, records.size, ready()], [[["ready", "dropped"], ["ready"]], 2, []]);
  assert.deepEqual([nextNonce("a"), nextNonce("b")], [{ undecided: 0 }, { undecided: 0 }]);

  // F still has the bad one.
  await move({}, [], []);
  accept("a 0");
  await move({ "a is broke": 1 }, [], []);
  await move({ "a is broke": 1 }, [], []);
  assert.deepEqual([nextNonce("a"), ready()], [1, ["b 0 0 50"]]);
});

test(
  "an account is given a nonce after an upgrade that refuses its payment",
  { todo: "known bug set-aside-holds-nonce: it gets no nonce" },
  async () => {
    const { accept, move, finalize, nextNonce } = newPool();
    assert.equal(accept("a 0 0 50"), undefined);
    for (const _ of [1, 2, 3]) await move({ upgraded: 1 }, [], []);
    await finalize({ upgraded: 1 }, []);
    assert.equal(typeof nextNonce("a"), "number", "it gets no nonce");
  },
);

test("a payment is kept if the program that took it fails later, with no block lost", async () => {
  const records = new Map<string, unknown>();
  const { node, watch, move, finalize, ready } = newPool(100, records);
  const heard = [watch("a 0"), watch("b 0 0 50")];
  const { validate } = node.chain;
  node.chain.validate = () => ({ refused: "era" });
  for (const _ of [1, 2, 3]) await move({}, [], []);
  await finalize({}, []);
  assert.deepEqual([records.size, heard.flat().includes("invalid")], [2, false]);
  node.chain.validate = validate;
  await finalize({}, []);
  assert.deepEqual(ready().sort(), ["a 0", "b 0 0 50"]);
});

test("what is set aside is let go when it expires, and for no length of time", async () => {
  const records = new Map<string, unknown>();
  const { watch, accept, move, finalize } = newPool(100, records);
  const heard = watch("b 0 0 50");
  accept("a 0");
  const sizes = [];
  for (const number of [1, 1, 1, 50, LIFETIME_BLOCKS, LIFETIME_BLOCKS + 1]) {
    await move({ number, upgraded: 1 }, [], []);
    await finalize({ number, upgraded: 1 }, []);
    sizes.push(records.size);
  }
  assert.deepEqual([sizes, heard.at(-1)], [[2, 2, 2, 1, 1, 1], "invalid"]);
});

test("a restarted node offers what is behind a gap, since others may hold the rest", async () => {
  const records = new Map<string, unknown>();
  for (const text of ["a 1", "a 3", "a 5"]) newPool(100, records).accept(text);
  const { move, submit, ready } = newPool(100, records);
  await move({}, [], []);
  submit("a 0", "a 2", "a 4");
  assert.equal(ready().length, 6);
});

test("a peer's rival in the pool holds back none of the sender's later ones", async () => {
  const records = new Map<string, unknown>();
  for (const text of ["a 0", "a 1"]) newPool(100, records).accept(text);
  const { move, submit, ready } = newPool(100, records);
  submit("a 0 9");
  await move({}, [], []);
  assert.deepEqual(ready(), ["a 0 9", "a 1"]);
});

test("what waits behind gaps in a full pool is not validated again at each head", async () => {
  const records = imported(...[..."abcdefghijklmnop"].map((sender) => `${sender} 1`));
  const { pool, move, validated } = newPool(8, records);
  for (const _ of [1, 2]) await move({}, [], []);
  validated.length = 0;
  await move({}, [], []);
  assert.deepEqual([pool.entries.size, new Set(validated).size, records.size], [8, 8, 16]);
});

test("one that is refused, or follows a gap, is kept however short room is", async () => {
  const { watch, accept, submit, move, finalize, ready } = newPool(100, undefined, 8);
  for (const sender of "cd") accept(`${sender} 0`, sender);
  const heard = [watch("a 0"), watch("b 1")];
  for (let number = 1; number <= 300; number++) {
    await move({ "a is broke": 1 }, [], []);
    await finalize({ number }, []);
  }
  assert.deepEqual(heard, [["ready"], ["future"]]);
  submit("b 0");
  await move({}, [], []);
  assert.deepEqual(ready().sort(), ["a 0", "b 0", "b 1", "c 0", "d 0"]);
});

test("a watch ends as invalid once its last block is final, and not before", async () => {
  const { watch, move, finalize, ready } = newPool();
  const heard = watch("a 0 1 5");
  await move({ number: 5 }, [], []);
  await finalize({ number: 4 }, []);
  assert.deepEqual([heard, ready()], [["ready"], []]);
  await finalize({ number: 5 }, []);
  assert.deepEqual(heard, ["ready", "invalid"]);
});

test("a record that is older than F gets no watch, since its own block may be final", async () => {
  const records = new Map<string, unknown>();
  const texts = ["a 0", "b 0 0 50", "c 0"];
  for (const text of texts) newPool(100, records).accept(text);
  const { consensus, accept, move, finalize } = newPool(100, records, 100, false);
  // It looks at nothing until it is caught up, and a client comes first.
  await move({ number: 99, a: 1, b: 1 }, [], []);
  await finalize({ number: 99, a: 1, b: 1 }, []);
  consensus.answersClients = true;
  const answers = texts.map((text) => accept(text));
  assert.deepEqual(answers, ["invalid", "invalid", undefined]);
});

test("a watch ends on expiry even while a lower nonce waits for room", async () => {
  const { watch, submit, move, finalize, ready } = newPool(8);
  const [first, second] = [watch("a 0 1"), watch("a 1 1 5")];
  submit(...[..."bcdefghijk"].map((sender) => `${sender} 0 9`));
  await move({ number: 5 }, [], []);
  await finalize({ number: 5 }, []);
  assert.deepEqual(
    [ready().includes("a 0 1"), first, second],
    [false, ["ready"], ["ready", "invalid"]],
  );
});

test("a program that gives no nonces stops nothing, and loses nothing", async () => {
  const records = new Map<string, unknown>();
  const earlier = newPool(100, records);
  await earlier.move({ a: 3 }, [], []);
  for (const text of ["a 3", "a 4"]) earlier.accept(text);
  const { move, ready } = newPool(100, records);
  await move({ a: 3, "no nonces": 1 }, [], []);
  assert.deepEqual(ready(), ["a 3", "a 4"]);
});

test("one that never expires outlasts an outage of any length, or a lack of funds", async () => {
  const records = imported("c 0");
  const { watch, submit, move, finalize, ready } = newPool(100, records);
  const heard = [watch("a 1"), watch("b 0")];
  for (const _ of [1, 2]) await move({ "b is broke": 1, "c is broke": 1 }, [], []);
  for (let number = 1; number <= 2 * 8192; number++) await finalize({ number }, []);
  submit("a 0");
  await move({ number: 2 * 8192 }, [], []);
  assert.deepEqual(heard, [["future", "ready"], ["ready"]]);
  assert.deepEqual(ready().sort(), ["a 0", "a 1", "b 0", "c 0"]);
});

test("a refusal ends a watch only at an F that is as high as the head that took it", async () => {
  const { watch, move, finalize } = newPool();
  await move({ number: 9 }, [], []);
  const heard = [watch("a 0 0 99"), watch("b 0")];
  const lost = { "a's fork has lost": 1 };
  for (const _ of [1, 2]) await move({ number: 9, ...lost }, [], []);
  await finalize({ number: 8, ...lost }, []);
  await finalize({ number: 9 }, []);
  assert.deepEqual(heard, [["ready"], ["ready"]]);
  await finalize({ number: 10, ...lost }, []);
  for (const _ of [1, 2]) await move({ number: 11, upgraded: 1 }, [], []);
  await finalize({ number: 11, upgraded: 1 }, []);
  assert.deepEqual(heard, [
    ["ready", "invalid"],
    ["ready", "dropped"],
  ]);
});

test("a node that is catching up takes nothing for dead", async () => {
  const records = new Map<string, unknown>();
  newPool(100, records).accept("a 0 0 99");
  const { move, finalize } = newPool(100, records, 100, false);
  await move({ slot: 100, "a's fork has lost": 1 }, [], []);
  await finalize({ "a's fork has lost": 1 }, []);
  assert.equal(records.size, 1);
});

test("old ones give up their places for good, and too many keep out only what may wait for ever", async () => {
  const records = new Map<string, unknown>();
  const { accept, finalize } = newPool(100, records, 16);
  for (const number of [8192, 2 * 8192, 3 * 8192]) {
    for (let at = 0; at < 20; at++) accept(`${number}-${at} 99`, `address ${at}`);
    await finalize({ number }, []);
  }
  assert.equal(records.size, 24);
  const restarted = newPool(100, records, 16);
  const answers = ["a 1", "a 1 0 8193", "a 1 0 8192", "a 0"].map((it) => restarted.accept(it));
  assert.deepEqual(answers, ["full", "full", undefined, undefined]);
});

/** Those that have given up their places (R5.1). */
const placeless = (records: Map<string, unknown>) =>
  [...records.values()].filter((it) => (it as { room?: number }).room === NO_PLACE).length;

test("blocks that are finalized while the node catches up age nothing", async () => {
  const records = new Map<string, unknown>();
  for (const text of ["a 0", "b 1", "c 0"]) newPool(100, records).accept(text);
  const { consensus, move, finalize, ready } = newPool(100, records, 100, false);
  await move({ "c is broke": 1 }, [], []);
  for (let number = 30; number <= 9000; number += 30) await finalize({ number }, []);
  consensus.answersClients = true;
  await finalize({ number: 9001 }, []);
  assert.deepEqual([ready(), records.size, placeless(records)], [["a 0"], 3, 0]);
  await finalize({ number: 9001 + 8192 }, []);
  assert.equal(placeless(records), 3);
});

test("the blocks of a long stall let nothing go, though the head refuses it", async () => {
  const records = imported("b 0 0 99999");
  const { watch, move, finalize } = newPool(100, records);
  const heard = watch("a 1");
  for (let number = 64; number <= 9400; number += 64) {
    await move({ number: 9400, "b's fork has lost": 1 }, [], []);
    await finalize({ number }, []);
  }
  assert.deepEqual([heard, records.size], [["future"], 2]);
});

test("a replaced transaction that comes again, ranking higher by now, usurps nothing", async () => {
  const { submit, watch, move } = newPool();
  submit("a 0 5", "a 0 6");
  const heard = watch("a 0 8");
  await move({ bonus: 100 }, [], []);
  assert.deepEqual([submit("a 0 5", "a 0 6"), heard], [["pooled", "pooled"], ["ready"]]);
  assert.deepEqual(submit("a 0 4", "a 0 9"), ["pooled", undefined]);
});

test("a node that diverges retracts before it drops", async () => {
  const { watch, move, diverge } = newPool();
  const heard = watch("a 0");
  await move({ a: 1 }, [], ["a 0"]);
  diverge();
  assert.deepEqual(heard, ["ready", { inBlock: "a 0" }, { retracted: "a 0" }, "dropped"]);
});

test("no address fills the table, or has the disk written to without bound", (context) => {
  const { accept } = newPool(1000, undefined, 100);
  const taken = (origin: string) => run(origin, 16, 100).filter((it) => !accept(it, origin)).length;
  assert.deepEqual([..."abc"].map(taken), [50, 25, 12]);

  setClock(context, () => 0);
  const roomy = newPool(2 ** 20, undefined, 2 ** 20);
  const large = run("a", 0, 100).map((text) => text.padEnd(2 ** 18));
  assert.equal(large.filter((text) => !roomy.accept(text)).length, 65);
  assert.equal(roomy.accept("b 0", "another"), undefined);
});

test("what may never pay takes the ordinary room, and leaves the reserves (R5.1)", () => {
  const { accept } = newPool(10_000, undefined, 640);
  const taken = (texts: string[]) =>
    texts.filter((text, index) => !accept(text, `${index}`)).length;
  const large = (texts: string[]) => texts.map((text) => text.padEnd(513));
  assert.equal(taken(large(run("a", 0, 700))), 639);
  assert.equal(taken([...run("wallet", 0, 17), "wallet 3 9", "b 1".padEnd(513)]), 16);
  const senders = Array.from({ length: 100 }, (_, index) => `s${index}`);
  assert.equal(taken(senders.map((sender) => `${sender} 1`)), 80 - 1 - 16);
  assert.equal(taken(senders.map((sender) => `${sender} 0`)), 80 - 1);
  assert.equal(taken(large(["a 0 9"])), 0);
  assert.equal(taken(large(senders.map((sender) => `large-${sender} 0`))), 80 - 1);
});

test("an address whose transactions were finalized may go deeper, two for each", async () => {
  const { accept, submit, move, finalize } = newPool(10_000, undefined, 640);
  const paid = [...run("busy", 0, 5), "another 0"];
  submit("another 0");
  for (const text of paid) accept(text, "payer");
  await move({ busy: 5 }, [], paid);
  await finalize({ busy: 5 }, paid);
  for (const [index, text] of run("a", 0, 700).entries()) accept(text.padEnd(513), `${index}`);
  const taken = (sender: string, from: number, origin: string) =>
    run(sender, from, 40).filter((text) => !accept(text, origin)).length;
  assert.deepEqual([taken("b", 0, "stranger"), taken("busy", 5, "payer")], [16, 16 + 10]);
});

test("while there is room, one behind a gap outlasts another node's outage", async () => {
  const { watch, submit, move, finalize, ready } = newPool();
  const heard = [watch("a 1"), watch("b 0")];
  await move({ "b is broke": 1 }, [], []);
  for (let number = 1; number <= 300; number++) await finalize({ number }, []);
  submit("a 0");
  await move({ number: 300 }, [], []);
  assert.deepEqual(heard, [["future", "ready"], ["ready"]]);
  assert.deepEqual(ready().sort(), ["a 0", "a 1", "b 0"]);
});

test("the next nonce counts what is kept, after a restart, a reorg or a flood", async () => {
  const records = new Map<string, unknown>();
  const earlier = newPool(100, records);
  for (const text of ["a 0", "a 1", "a 3"]) earlier.accept(text);
  const { accept, accepted, pool, submit, nextNonce } = newPool(16, records);
  assert.equal(nextNonce("a"), 2);
  accept("a 2");
  assert.equal(nextNonce("a"), 4);
  submit(...[..."bcdefghijklmnopqrs"].map((sender) => `${sender} 0 9`));
  assert.deepEqual([pool.nextMissing("a", 2), nextNonce("a")], [2, 4]);
  await accepted.review.pass;

  const { watch, move, nextNonce: afterReorg } = newPool();
  watch("a 0");
  await move({ a: 1 }, [], ["a 0"]);
  const reorg = move({}, ["a 0"], []);
  assert.equal(afterReorg("a"), 1);
  await reorg;
});

test("the first next nonce after an import counts it, whatever room there is", () => {
  const records = imported(...run("a", 0, 9));
  assert.equal(newPool(4, records, 4).nextNonce("a"), 9);
});

test("an import is let go if it has no name, but not if this program refuses it", async () => {
  const records = imported("a 0", "b 0 0 999", "nameless");
  const { move, finalize, ready } = newPool(100, records);
  for (let number = 1; number <= 80; number++) {
    await move({ number, "a is broke": 1, "b's fork has lost": 1 }, [], []);
    await finalize({ number, "a is broke": 1, "b's fork has lost": 1 }, []);
  }
  assert.equal(records.size, 2);
  for (const _ of [1, 2]) await move({ number: 81 }, [], []);
  assert.deepEqual(ready(), ["a 0"]);
  const restarted = newPool(100, records);
  await restarted.move({ number: 81 }, [], []);
  assert.deepEqual(restarted.ready().sort(), ["a 0", "b 0 0 999"]);
});

test("one that has expired at the head, or whose fork has lost, holds its nonce until F decides", async () => {
  const { watch, accept, move, finalize, nextNonce, ready } = newPool();
  await move({ number: 3 }, [], []);
  const heard = watch("a 0 9 5");
  for (const nonce of [0, 1, 2]) accept(`b ${nonce} 9 99`);
  const lost = { "b's fork has lost": 1 };
  for (const _ of [1, 2]) await move({ number: 5, ...lost }, [], []);
  await finalize({ number: 2, ...lost }, []);
  assert.deepEqual([nextNonce("a"), nextNonce("b")], [{ undecided: 0 }, { undecided: 0 }]);
  assert.deepEqual([accept("a 0 1"), accept("b 0"), heard], ["pooled", "pooled", ["ready"]]);
  await finalize({ number: 5, ...lost }, []);
  assert.deepEqual([heard, nextNonce("a"), nextNonce("b")], [["ready", "invalid"], 0, 0]);
  assert.deepEqual([accept("a 0 1"), ready()], [undefined, ["a 0 1"]]);
  assert.deepEqual([accept("b 0"), nextNonce("b")], [undefined, 1]);
});

test("so does one whose fork has lost, though it is pooled behind one that can run", async () => {
  const { accept, move, finalize, nextNonce } = newPool();
  for (const text of ["a 0", "a 1 5 99", "b 0", "b 1 5 99"]) accept(text);
  const lost = { "a's fork has lost": 1, "b's fork has lost": 1 };
  await move(lost, ["c 0"], []);
  assert.deepEqual([nextNonce("a"), accept("b 1 5")], [{ undecided: 1 }, "pooled"]);
  await finalize(lost, []);
  assert.deepEqual([nextNonce("a"), accept("b 1 5")], [1, undefined]);
});

test("a nonce whose leader has expired at the head waits until F has reached its last block", async () => {
  const { accept, move, finalize, nextNonce } = newPool();
  for (const text of ["a 0 9 5", "b 0 9 5", "c 0", "c 1 9 5", "d 1 9 5"]) accept(text);
  await move({ number: 6 }, [], []);
  accept("b 0 10");
  await finalize({ number: 4, slot: 100 }, []);
  assert.deepEqual([..."abcd"].map(nextNonce), [{ undecided: 0 }, 1, { undecided: 1 }, 0]);
  await finalize({ number: 5, slot: 101 }, []);
  assert.deepEqual([..."abcd"].map(nextNonce), [0, 1, 1, 0]);
});

test("an import that names its sender holds its nonce, though the sender cannot pay", async (context) => {
  const folder = mkdtempSync(join(tmpdir(), "ordo-import-"));
  context.after(() => rmSync(folder, { recursive: true }));
  const file = join(folder, "accepted.txt");
  const sender = `0x${"ab".repeat(32)}`;
  writeFileSync(file, `0x0461 ${sender} 0 18446744073709551615 18446744073709551615\n`);
  const records = new Map<string, unknown>();
  const { disk } = newPool(100, records);
  await importAccepted(disk, file);
  const { pool, nextNonce } = newPool(100, records);
  pool.validate = () => ({ refused: "fee" });
  assert.equal(nextNonce(sender), 1);
  await exportAccepted(disk, file);
  assert.equal(readFileSync(file, "utf8"), `0x0461 ${sender} 0 4294967295 18446744073709551615\n`);
});

test("an import makes an heir only if both files have the same transactions", async (context) => {
  const folder = mkdtempSync(join(tmpdir(), "ordo-import-"));
  context.after(() => rmSync(folder, { recursive: true }));
  const [file, keeper] = [join(folder, "accepted.txt"), `0x${"ab".repeat(32)}`];
  const kept = `kept ${hashOf(fromHex("0x0461"))} 0x${"cd".repeat(16)}`;
  async function heirsAfter(transactions: string, names: string) {
    writeFileSync(file, transactions);
    writeFileSync(`${file}.names`, `keeper ${keeper}\r\n${names}`);
    const { disk } = newPool();
    await importAccepted(disk, file);
    return heirOf(disk);
  }
  assert.deepEqual(await heirsAfter("0x0461", kept), [keeper]);
  assert.deepEqual(await heirsAfter("\ufeff0x0461 \r\n \n", kept), [keeper]);
  assert.deepEqual(await heirsAfter("", ""), [keeper]);
  assert.deepEqual(await heirsAfter("", kept), []);
  assert.deepEqual(await heirsAfter("0x0462", kept), []);
  await assert.rejects(heirsAfter("0x0461", kept.slice(0, -2)), /names: a line is neither/);
});

test("an export replaces nothing but a plain file", async (context) => {
  const folder = mkdtempSync(join(tmpdir(), "ordo-export-"));
  context.after(() => rmSync(folder, { recursive: true }));
  const pipe = join(folder, "pipe");
  execFileSync("mkfifo", [pipe]);
  await assert.rejects(exportAccepted(newPool().disk, pipe), /not a plain file/);
});

test("one that cannot pay for now holds its nonce, until a better one replaces it", async () => {
  const { watch, accept, move, nextNonce, ready } = newPool();
  const heard = watch("a 0 5 99");
  for (const _ of [1, 2]) await move({ "a is short": 1 }, [], []);
  assert.deepEqual([ready(), nextNonce("a"), accept("a 0 5")], [[], 1, "pooled"]);
  assert.deepEqual(heard, ["ready"]);
  assert.deepEqual([accept("a 0 6"), ready()], [undefined, ["a 0 6"]]);
});

test("a kept one that the pool lacks is replaced only by a better, and then for good", async () => {
  const records = new Map<string, unknown>();
  newPool(100, records).accept("a 0 5");
  const { accept } = newPool(100, records);
  assert.deepEqual([accept("a 0 4"), accept("a 0 6")], ["pooled", undefined]);
  const { move, ready, validated } = newPool(100, records);
  await move({}, [], []);
  assert.deepEqual([ready(), validated.includes("a 0 5")], [["a 0 6"], false]);
});

test("one that was replaced before a restart does not come back when it ranks higher", async () => {
  const records = new Map<string, unknown>();
  const earlier = newPool(100, records);
  for (const text of ["a 0 5", "a 0 6"]) earlier.accept(text);
  const { pool, move, ready } = newPool(100, records);
  await move({}, [], []);
  await move({ bonus: 100 }, [], []);
  pool.submit(transaction("a 0 5"), false);
  assert.deepEqual(ready(), ["a 0 6"]);
});

test("nor does one that was replaced through others, while the pool lacks them all", async () => {
  const records = new Map<string, unknown>();
  for (const text of ["a 0 5", "a 0 6", "a 0 8"]) newPool(100, records).accept(text);
  const { submit, move, ready } = newPool(100, records);
  assert.deepEqual(submit("a 0 5", "a 0 6"), ["pooled", "pooled"]);
  await move({}, [], []);
  assert.deepEqual(submit("a 0 20"), [undefined]);
  await move({ bonus: 100 }, [], []);
  assert.deepEqual([submit("a 0 5", "a 0 8"), ready()], [["pooled", "pooled"], ["a 0 20"]]);
});

test("after a restart, a peer's worse rival does not keep out the one that was accepted", async () => {
  const records = new Map<string, unknown>();
  const earlier = newPool(100, records);
  for (const text of ["a 0 5", "a 0 6", "a 0 8"]) earlier.accept(text);
  const { submit, move, ready } = newPool(100, records);
  submit("a 0 7");
  await move({}, [], []);
  assert.deepEqual(ready(), ["a 0 8"]);
});

test("a peer's rival pays the same price whether or not the pool has the kept one", async () => {
  const records = new Map<string, unknown>();
  const earlier = newPool(100, records);
  for (const text of ["a 0 5", "a 0 6", "a 0 8"]) earlier.accept(text);
  const { submit, move, ready } = newPool(100, records);
  assert.deepEqual(submit("a 0 8 9", "a 0 7", "a 0 9"), ["pooled", "pooled", undefined]);
  await move({ bonus: 100 }, [], []);
  assert.deepEqual([submit("a 0 8"), ready(), records.size], [["pooled"], ["a 0 9"], 3]);
});

test("a worse rival does not get in while the head refuses the leader", async () => {
  const records = new Map<string, unknown>();
  const earlier = newPool(100, records);
  for (const text of ["a 0 5", "a 0 6", "a 0 8 99"]) earlier.accept(text);
  const { pool, move, ready } = newPool(100, records);
  await move({ "a's fork has lost": 1 }, [], []);
  assert.equal(pool.submit(transaction("a 0 7"), false)?.why, "pooled");
  await move({}, [], []);
  assert.deepEqual(ready(), ["a 0 8 99"]);
});

test("a program that admits a used nonce makes no submission throw", () => {
  const { pool, accept } = newPool();
  pool.validate = () => ({ sender: "a", nonce: 0, accountNonce: 1, priority: 1n });
  assert.equal(accept("a 0 1"), undefined);
});

test("sending again is no error, wherever the transaction stands", async () => {
  const { accept, watch, move, finalize } = newPool();
  assert.deepEqual([accept("a 0"), accept("a 0"), accept("b 0")], Array(3).fill(undefined));
  const body = ["a 0", "c 0"];
  const [nonces, block] = [{ number: 1, a: 1, c: 1, "b is broke": 1 }, body.join()];
  await move(nonces, [], body);
  await move(nonces, [], []);
  assert.deepEqual([accept("a 0"), accept("b 0"), accept("c 0")], Array(3).fill(undefined));
  const heard = body.map(watch);
  await finalize(nonces, body);
  assert.deepEqual([accept("a 0"), accept("a 0 9")], [undefined, "invalid"]);
  const whole = [{ inBlock: block }, { finalized: block }];
  assert.deepEqual([...heard, watch("a 0")], [whole, whole, whole]);
});

test("nor is it if the block that holds it also funded its sender, and it is then kept", async (context) => {
  const passSlot = holdTimers(context);
  const records = new Map<string, unknown>();
  const { accept, watch, setParent, move, finalize, nextNonce } = newPool(100, records);
  setParent({ "a is broke": 1, "b is broke": 1, "c is broke": 1 });
  const body = ["a 0", "b 0 0 99", "c 0"];
  await move({ number: 1, a: 1, b: 1, c: 1 }, [], body);
  assert.equal(accept("a 0"), undefined);
  const [funded, unfunded, rivalled] = body.map(watch);
  const restarted = newPool(100, new Map(records));
  assert.equal(restarted.nextNonce("a"), 1);
  await restarted.move({}, [], []);
  assert.deepEqual(restarted.ready().sort(), body);

  await move({ "b is broke": 1 }, body, []);
  assert.deepEqual([nextNonce("a"), nextNonce("b")], [1, 1]);
  assert.deepEqual(unfunded, [{ inBlock: body.join() }, { retracted: body.join() }]);
  const later = { number: 1, a: 1, "b's fork has lost": 1, c: 1 };
  await move(later, [], ["a 0", "c 0 9"]);
  await finalize(later, ["a 0", "c 0 9"]);
  await move(later, [], []);
  passSlot();
  const endings = [funded, unfunded, rivalled].map((heard) => heard.at(-1));
  assert.deepEqual(
    [endings, records.size],
    [[{ finalized: "a 0,c 0 9" }, "invalid", { usurped: "c 0 9" }], 0],
  );
});

test("a node that restarts in a stall offers what it keeps once its head is recent", async () => {
  const records = imported("b 0");
  newPool(100, records).accept("a 0");
  const { move, ready } = newPool(100, records, 100, false);
  await move({ slot: 98 }, [], []);
  assert.deepEqual(ready(), []);
  await move({ slot: 99 }, [], []);
  assert.deepEqual(ready().sort(), ["a 0", "b 0"]);
});

test("whatever was accepted is finalized, through floods, reorgs and restarts", async () => {
  for (let seed = 0; seed < 12; seed++) {
    const random = new Random(seed);
    const records = new Map<string, unknown>();
    let node = newPool(12, records);
    /** Each sender's nonce at F and at the head, and the next that it will send. */
    let [final, atHead, next]: Record<string, number>[] = [{}, {}, {}];
    let unfinalized: string[] = [];
    async function author() {
      const body = node.ready().slice(0, 5);
      for (const [sender, nonce] of body.map((it) => it.split(" "))) {
        atHead = { ...atHead, [sender]: Number(nonce) + 1 };
      }
      unfinalized.push(...body);
      await node.move(atHead, [], body);
    }
    const finalize = () => node.finalize((final = atHead), unfinalized.splice(0));
    function send() {
      for (const sender of "abcabc") {
        const nonce = next[sender] ?? 0;
        if (!node.accept(`${sender} ${nonce} 1`)) next[sender] = nonce + 1;
      }
    }
    const flood = () =>
      node.submit(...[..."defghijklmno"].map((it) => `${it} ${atHead[it] ?? 0} 9`));
    const reorg = () => node.move((atHead = final), unfinalized.splice(0), []);
    async function restart() {
      node = newPool(12, records);
      await node.move(atHead, [], []);
      await node.finalize(final, []);
    }
    for (let step = 0; step < 40; step++) {
      await random.oneOf([send, send, author, author, finalize, flood, reorg, restart])();
    }
    for (let block = 0; block < 40; block++) await author().then(finalize);
    assert.deepEqual([{ ...final, ...next }, records.size], [final, 0], `seed ${seed}`);
  }
});

/** Gives a lone node a vetted peer that only says it keeps copies (R5.3). */
async function addFalseKeeper(net: Testnet, node: TestNode): Promise<void> {
  const keeper = await dialler(net.genesis, member(0))(node);
  keeper.confirmsCopies();
  await keeper.isKept();
}

test("a node that is killed as soon as it has answered still has it finalized", async (context) => {
  const net = new Testnet(1);
  context.after(() => net.close());
  const [author, entry] = [net.addTrusted([0]).start(), net.add([]).start()];
  await entry.reaches("it is caught up", ({ caughtUp }) => caughtUp);
  await author.stop();
  const [alice, bob] = net.users;
  await addFalseKeeper(net, entry);
  await entry.call("author_submitExtrinsic", net.transfer(alice, bob, 0));
  await entry.stop();
  for (const node of [author, entry]) node.start();
  await until("it has run", () => author.call("system_accountNextIndex", alice.key));
});

test("what one node accepted moves to another, which has no chain yet", async (context) => {
  const net = new Testnet(1);
  context.after(() => net.close());
  const [author, old, heir] = [net.addTrusted([0]).start(), net.add([]).start(), net.add([])];
  await old.reaches("it is caught up", ({ caughtUp }) => caughtUp);
  await author.stop();
  const [alice, bob] = net.users;
  const transfers = [0, 1, 2].map((nonce) => net.transfer(alice, bob, nonce));
  await addFalseKeeper(net, old);
  for (const transfer of transfers) await old.call("author_submitExtrinsic", transfer);
  const file = join(old.folder, "accepted.txt");
  const move = (node: TestNode, verb: string) => node.command("accepted", verb, "--file", file);
  assert.equal(move(old, "export").status, 1, "the node is running");
  await old.stop();
  move(old, "export");
  const text = readFileSync(file, "utf8");
  const lines = transfers.map((it, nonce) => `${it} ${alice.key} ${nonce} \\d+ \\d+\n`);
  assert.match(text, new RegExp(`^${lines.join("")}$`));
  for (const [node, verb] of [
    [old, "export"],
    [heir, "import"],
    [heir, "import"],
    [heir, "export"],
  ] as const) {
    assert.deepEqual([move(node, verb).status, readFileSync(file, "utf8")], [0, text]);
  }
  writeFileSync(file, "0x08ff\n");
  assert.match(move(heir, "import").stderr, /entry 1 is no transaction/);
  for (const node of [author, heir]) node.start();
  await heir.hasUsed(alice, 2);
  await heir.finalizesMore(4);
  await heir.stop("SIGTERM");
  assert.deepEqual([move(heir, "export").status, readFileSync(file, "utf8")], [0, ""]);
});

test("the pending transactions are the ready ones, each sender's in order", () => {
  const { node, consensus, submit } = newPool();
  submit("a 1", "b 0", "a 3", "a 0", "c 1");
  const listed = () => finish(pending(node as unknown as Node) as Steps<string[]>);
  assert.deepEqual(
    listed().map((it) => String(fromHex(it))),
    ["a 0", "a 1", "b 0"],
  );
  consensus.answersClients = false;
  assert.throws(listed, /Catching up/);
});
