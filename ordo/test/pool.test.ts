import assert from "node:assert/strict";
import { test } from "node:test";
import type { Header } from "../src/codec/block.js";
import { hashOf } from "../src/crypto.js";
import { Pool } from "../src/pool/pool.js";
import { SHARES } from "../src/steps.js";

/** A transaction is text: its sender, its nonce and its priority. A head is each sender's nonce. */
const transaction = (text: string) => Buffer.from(text);
const head = (nonces: Record<string, number>) => nonces as unknown as Header;

function newPool(count = 100) {
  const nonce = (at: Header, sender: string) =>
    (at as unknown as Record<string, number>)[sender] ?? 0;
  const validated: string[] = [];
  const chain = {
    nonce,
    validate(at: Header, bytes: Buffer) {
      validated.push(String(bytes));
      const [sender, own, priority = 0] = String(bytes).split(" ");
      const accountNonce = nonce(at, sender);
      if (Number(own) < accountNonce) return { refused: "stale" };
      return { sender, nonce: Number(own), accountNonce, priority: Number(priority) };
    },
  };
  const pool = new Pool(chain, head({}), { count, bytes: 1000, perSender: 10 });
  const statuses = new Map<string, unknown>();
  pool.on("status", (hash, status) => statuses.set(hash, status));
  return {
    pool,
    validated,
    submit: (...texts: string[]) => texts.map((text) => pool.submit(transaction(text))?.why),
    ready: () => pool.ready().map(String),
    statusOf: (text: string) => statuses.get(hashOf(transaction(text))),
    async move(nonces: Record<string, number>, retracted: string[], enacted: string[]) {
      pool.moveHead(head(nonces), [retracted.map(transaction)], [enacted.map(transaction)]);
      for (let turns = 0; turns < 20; turns++) {
        await new Promise<void>((resolve) => setImmediate(() => SHARES.clients.run(resolve)));
      }
    },
  };
}

test("a transaction behind a gap waits until the gap is filled", () => {
  const { pool, submit, ready, statusOf } = newPool();
  submit("a 2", "a 0");
  assert.deepEqual([ready(), statusOf("a 2"), pool.nextNonce("a")], [["a 0"], "future", 1]);
  submit("a 1");
  assert.deepEqual([ready(), statusOf("a 2")], [["a 0", "a 1", "a 2"], "ready"]);
});

test("priority goes first, but never ahead of the sender's lower nonces", () => {
  const { submit, ready } = newPool();
  submit("a 1 9", "a 0 1", "b 0 5", "c 0 5");
  assert.deepEqual(ready(), ["b 0 5", "c 0 5", "a 0 1", "a 1 9"]);
});

test("only a higher priority replaces a transaction", () => {
  const { submit, ready, statusOf } = newPool();
  const refusals = submit("a 0 5", "a 1", "a 0 5 again", "a 0 6");
  assert.deepEqual(refusals, [undefined, undefined, "pooled", undefined]);
  assert.deepEqual(ready(), ["a 0 6", "a 1"]);
  assert.deepEqual(statusOf("a 0 5"), { usurped: hashOf(transaction("a 0 6")) });
});

test("a full pool gives up what is future or cheaper, and makes no gap", () => {
  const { submit, ready, statusOf } = newPool(3);
  submit("a 0", "a 1", "b 7");
  assert.deepEqual(submit("c 1 9", "c 0", "d 0", "d 0 1"), ["full", undefined, "full", undefined]);
  assert.deepEqual([statusOf("b 7"), statusOf("a 1")], ["dropped", "dropped"]);
  assert.deepEqual(ready(), ["d 0 1", "a 0", "c 0"]);
});

test("a block takes its transactions out, and the rest are not validated again", async () => {
  const { submit, ready, move, validated, statusOf } = newPool();
  submit("a 0", "a 1", "b 0");
  await move({ a: 1 }, [], ["a 0"]);
  assert.deepEqual([ready(), validated.length, statusOf("a 0")], [["a 1", "b 0"], 3, "ready"]);
});

test("transactions never seen here close gaps, and make others stale", async () => {
  const { submit, ready, move, statusOf } = newPool();
  submit("a 1", "b 0", "b 1");
  await move({ a: 1, b: 1 }, [], ["a 0", "b 0 9"]);
  await move({ a: 1, b: 1 }, [], []);
  assert.deepEqual([ready(), statusOf("b 0")], [["a 1", "b 1"], "invalid"]);
});

test("a peer's bad transactions stop costing checks, and do not hold up another's", async () => {
  const { pool, ready, move, validated } = newPool();
  await move({ a: 9 }, [], []);
  const [flooder, honest] = [{ allowance: { refusals: 2 } }, { allowance: { refusals: 2 } }];
  for (const text of ["a 0", "a 1", "a 2", "a 3", "b 0"]) {
    pool.enqueue(transaction(text), hashOf(transaction(text)), text < "b" ? flooder : honest);
  }
  await move({ a: 9 }, [], []);
  assert.deepEqual([validated, ready()], [["a 0", "a 1", "b 0"], ["b 0"]]);
});

test("an abandoned block's transactions return, unless the new chain has them", async () => {
  const { submit, ready, move, statusOf } = newPool();
  await move({ a: 2, b: 1 }, [], ["a 0", "a 1", "b 0"]);
  submit("a 2");
  await move({ b: 1 }, ["a 0", "a 1", "b 0"], ["b 0"]);
  assert.deepEqual([ready(), statusOf("b 0")], [["a 0", "a 1", "a 2"], undefined]);
});
