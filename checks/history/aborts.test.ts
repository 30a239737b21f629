// For which batches the model takes the record's word that they aborted (runtime/README.md, "Calls").

import assert from "node:assert/strict";
import { test } from "node:test";
import { mayAbort } from "./ledger/aborts.js";
import { itemKey } from "./ledger/calls.js";
import { State } from "./ledger/state.js";
import type { Call } from "./ledger/transactions.js";
import { Trie } from "./ledger/trie.js";
import { hex, prefixed, uint } from "./scale.js";

const OWNER = hex(uint(32, 1));
const LARGEST = 65_536;

function keysOf(count: number): Buffer[] {
  return Array.from({ length: count }, (_, at) => uint(1, at));
}

/** Whether a batch that deletes these keys is excused, with so many items of this size stored. */
function isExcused(keys: Buffer[], stored: number, size: number): boolean {
  const value = prefixed(Buffer.alloc(size));
  const trie = keysOf(stored).reduce((it, key) => it.with(itemKey(OWNER, key), value), new Trie());
  const calls = keys.map((key): Call => ({ name: "put", key, value: undefined, weight: 0 }));
  const batch: Call = { name: "batch", calls, onFailure: "undo", weight: 0 };
  return mayAbort(new State(trie, 1, OWNER), OWNER, batch);
}

test("a batch may abort if it reads over 200 items of the largest size", () => {
  assert.equal(isExcused(keysOf(201), 201, LARGEST), true);
  assert.equal(isExcused(keysOf(200), 201, LARGEST), false);
});

test("it may not if its items are small, absent, or one and the same", () => {
  assert.equal(isExcused(keysOf(256), 256, 100), false);
  assert.equal(isExcused(keysOf(256), 100, LARGEST), false);
  assert.equal(isExcused(Array(256).fill(uint(1, 0)), 1, LARGEST), false);
});
