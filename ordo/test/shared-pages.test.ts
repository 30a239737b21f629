import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { isMainThread, Worker, workerData } from "node:worker_threads";
import { PageCache } from "../src/chain/page-cache.js";
import { memoryForPages, SharedPages } from "../src/chain/shared-pages.js";
import { write24 } from "../src/core/bytes.js";
import { EMPTY } from "../src/core/codec/scale.js";
import { PAGE_BYTES } from "../src/core/trie/pages.js";

const [OFFSET, LENGTH] = [5, PAGE_BYTES - 20];

/** Its one entry is full of its number. */
function page(number: number): Buffer {
  const bytes = Buffer.alloc(PAGE_BYTES, number);
  write24(bytes, OFFSET, LENGTH);
  return bytes;
}

function entryOf(pages: SharedPages, number: number): Buffer | undefined {
  const place = { source: EMPTY as Buffer, at: 0 };
  if (!pages.find(number * PAGE_BYTES + OFFSET, place)) return undefined;
  return place.source.subarray(place.at + 3, place.at + 3 + LENGTH);
}

if (!isMainThread) {
  const [pages, rivals] = [new SharedPages(workerData), [page(1), page(2)]];
  for (let turn = 0; ; turn = 1 - turn) pages.add(1 + turn, rivals[turn]);
}

test("a page that is pushed out is no longer found, and what was read of it stays", () => {
  const pages = new SharedPages(memoryForPages(4));
  assert.equal(entryOf(pages, 1), undefined);
  pages.add(1, page(1));
  const entry = entryOf(pages, 1);
  pages.add(5, page(5));
  assert.deepEqual([entry, entryOf(pages, 1)], [Buffer.alloc(LENGTH, 1), undefined]);
  assert.equal(entryOf(pages, 2 ** 32 + 5), undefined);
});

test("an oversized page that is cached does not keep the rest of its block's pages alive", () => {
  const cache = new PageCache(memoryForPages(4), new BigInt64Array(1), () => undefined);
  const oversized = Buffer.alloc(2 ** 20, 7).subarray(0, PAGE_BYTES + 1);
  cache.add(new Map([[1, oversized]]));
  const place = { source: EMPTY as Buffer, at: 0 };
  cache.entries(assert.fail).find(PAGE_BYTES, place);
  assert.deepEqual([place.source, place.source.buffer.byteLength], [oversized, oversized.length]);
});

test("an entry is never mixed with the page that another thread writes over it", async (context) => {
  const memory = memoryForPages(1);
  const writer = new Worker(new URL(import.meta.url), { workerData: memory });
  context.after(() => writer.terminate());
  await once(writer, "online");
  const [pages, whole] = [new SharedPages(memory), Buffer.alloc(LENGTH, 1)];
  for (let misses = 0, hits = 0; misses < 200_000 || hits === 0;) {
    pages.add(1, page(1));
    const entry = entryOf(pages, 1);
    if (entry) assert.ok(entry.equals(whole), `read ${++hits} is mixed`);
    else if (hits > 0) misses++;
  }
});
