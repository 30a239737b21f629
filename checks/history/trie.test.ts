import assert from "node:assert/strict";
import { test } from "node:test";
import { Random } from "../clients/random.js";
import { stateRoot } from "../clients/smoldot.js";
import { Trie } from "./ledger/trie.js";
import { unhex } from "./scale.js";

test("the model's trie has smoldot's roots, and a sorted map's keys, after sets and clears", async () => {
  for (let seed = 0; seed < 200; seed++) {
    const random = new Random(`model ${seed}`);
    const state = random.awkwardState(30);
    let trie = [...state].reduce((trie, [key, value]) => trie.with(key, unhex(value)), new Trie());
    assert.equal(trie.root(), await stateRoot(state), `seed ${seed}`);

    for (const key of [...state.keys()].filter(() => random.below(2))) {
      const absent = random.awkwardKey([key], 512);
      trie = trie.with(key, undefined).with(absent, undefined);
      [key, absent].forEach((cleared) => state.delete(cleared));
    }
    assert.equal(trie.root(), await stateRoot(state), `seed ${seed}`);

    const keys = [...state.keys()].sort();
    const [prefix, after] = [
      random.awkwardKey(keys, random.below(3)),
      random.awkwardKey(keys, 512),
    ];
    const expected = keys.filter((key) => key.startsWith(prefix) && key > after).slice(0, 5);
    assert.deepEqual(trie.keys(prefix, 5, after), expected, `seed ${seed}`);
  }
});
