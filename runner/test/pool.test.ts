import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { coresOf, Pool } from "../src/pool.js";

test("no core is lent twice at once, and work that needs too many gets all", async () => {
  const pool = new Pool([2, 3, 5, 8]);
  const busy = new Set<number>();
  const lend = (need: number, index: number) =>
    pool.lend({ cores: need, seconds: index % 3 }, async (cores) => {
      assert.ok(cores.every((core) => !busy.has(core) && busy.add(core)));
      await sleep(index % 4);
      cores.forEach((core) => busy.delete(core));
      return cores.length;
    });
  assert.deepEqual(await Promise.all([1, 3, 2, 9, 1, 4, 2].map(lend)), [1, 3, 2, 4, 1, 4, 2]);
});

test("the longest goes first, and nothing passes it while it waits", async () => {
  const pool = new Pool([0, 1, 2]);
  const order: string[] = [];
  const lend = (name: string, cores: number, seconds: number) =>
    pool.lend({ cores, seconds }, async () => void (order.push(name), await sleep(5)));
  await Promise.all([lend("short", 1, 1), lend("wide", 3, 5), lend("long", 1, 9)]);
  assert.deepEqual(order, ["long", "wide", "short"]);
});

test("work that waited for a build is not passed by what was queued before", async () => {
  const pool = new Pool([0]);
  const order: string[] = [];
  const lend = (name: string, seconds: number) =>
    pool.lend({ cores: 1, seconds }, async () => void order.push(name));
  await Promise.all([lend("build", 9).then(() => lend("long", 5)), lend("short", 1)]);
  assert.deepEqual(order, ["build", "long", "short"]);
});

test("work that throws gives its cores back", async () => {
  const pool = new Pool([0]);
  const need = { cores: 1, seconds: 1 };
  await assert.rejects(pool.lend(need, () => Promise.reject(new Error())));
  assert.deepEqual(await pool.lend(need, async (cores) => cores), [0]);
});

test("the cores are those allowed, within a container's quota", () => {
  assert.deepEqual(coresOf("0-2,7", "max 100000\n"), [0, 1, 2, 7]);
  assert.deepEqual(coresOf("4-63", "150000 100000\n"), [4, 5]);
});
