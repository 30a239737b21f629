/** What a head or a block costs does not grow with the pool. Work is counted here, never timed. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { hashOf } from "../src/core/crypto.js";
import { BuildingOrder } from "../src/pool/building.js";
import { Fronts, type Place, type Ready } from "../src/pool/fronts.js";
import { Random } from "./random.js";
import { candidates, imported, newPool, transaction } from "./toy-pool.js";

const senders = (count: number, rest = "0") =>
  Array.from({ length: count }, (_, sender) => `s${sender} ${rest}`);

/** Gives how many of them are read while `work` runs. */
async function countRead(objects: Iterable<object>, fields: string[], work: () => unknown) {
  const read = new Set<object>();
  for (const object of objects as Iterable<Record<string, unknown>>) {
    for (const field of fields) {
      let value = object[field];
      const get = () => (read.add(object), value);
      Object.defineProperty(object, field, { get, set: (it) => (value = it) });
    }
  }
  await work();
  return read.size;
}

test("a block of 500 and its head look at under half of 30,000 that are pooled", async () => {
  const { pool, submit, move } = newPool(32_768);
  submit(...senders(30_000));
  const read = await countRead(pool.entries.values(), ["priority", "rank", "lastBlock"], () => {
    const body = [...candidates(pool, 500)].map(String);
    assert.deepEqual(body, senders(500));
    return move(Object.fromEntries(body.map((it) => [it.split(" ")[0], 1])), [], body);
  });
  assert.ok(read < 15_000, `${read} were read`);
});

test("a head looks at few of 20,000 kept transactions that are on their way", async () => {
  const { accept, accepted, move } = newPool(32_768, new Map(), 100_000);
  for (const text of senders(20_000)) accept(text);
  await move({}, [], []);
  const read = await countRead(accepted.table.byHash.values(), ["block"], () => move({}, [], []));
  assert.ok(read < 1000, `${read} were read`);
});

test("what the pool has no room for costs a head little, and all is offered as room comes", async () => {
  const { pool, move, validated } = newPool(2000, imported(...senders(12_000)), 100_000);
  // The first head names them all, which is a change that the second looks at.
  for (let head = 0; head < 2; head++) await move({}, [], []);
  validated.length = 0;
  await move({}, [], []);
  assert.ok(validated.length < 5000, `${validated.length} were validated`);
  const nonces: Record<string, number> = {};
  for (let block = 0; block < 6; block++) {
    const body = [...candidates(pool, 2000)].map(String);
    assert.equal(body.length, 2000, `block ${block}`);
    for (const text of body) nonces[text.split(" ")[0]] = 1;
    await move(nonces, [], body);
  }
});

test("one of very many that the pool drops is offered again at the next head", async () => {
  const { accept, pool, move } = newPool(32_768, new Map(), 100_000);
  for (const text of senders(20_000)) accept(text);
  await move({}, [], []);
  const hash = hashOf(transaction("s15000 0"));
  pool["drop"](pool.entry(hash)!);
  await move({}, [], []);
  assert.equal(pool.status(hash), "ready");
});

test("the order is the same, however many of the senders are kept sorted", () => {
  type Item = Ready & { next?: Item };
  type Sender = { front?: Place<Item> };
  for (let seed = 0; seed < 200; seed++) {
    const random = new Random(seed);
    const all = [0, 7, Infinity].map((most) => new Fronts((it: Sender) => it.front, most));
    const pooled = Array.from({ length: 100 }, (): Sender => ({}));
    const priorities = [5n, 5n, 5n, 5n, 9n, 2n ** 32n + 1n, 2n ** 62n];
    for (let arrival = 0; arrival < 900; arrival += 3) {
      const sender = random.oneOf(pooled);
      let item: Item | undefined;
      const count = random.below(4);
      for (let index = 0; index < count; index++) {
        item = { priority: random.oneOf(priorities), arrival: arrival + index, next: item };
      }
      sender.front = item && { item, pooled: count };
      for (const fronts of all) fronts.noteChange(sender);
      if (arrival % 90 === 0) for (const fronts of all) fronts.snapshot();
    }
    const most = 50 + random.below(100);
    const [sorted, mixed, unsorted] = all.map((fronts) => {
      const order = new BuildingOrder(fronts.snapshot(), ({ next }) => next, most);
      const chosen: number[] = [];
      for (let item; (item = order.choose());) {
        if (chosen.push(item.arrival) % 9 > 0) order.noteTaken();
        if (chosen.length === most - 20) order.beginLastPlaces();
      }
      return chosen;
    });
    assert.deepEqual([sorted, mixed], [unsorted, unsorted], `seed ${seed}`);
  }
});
