/** The overlay's shortcuts, and the walk that stores its writes, change no answer. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { blake2b } from "../src/core/crypto.js";
import { Overlay } from "../src/core/sandbox/overlay.js";
import { finish } from "../src/steps.js";
import { Edit, trieInMemory } from "../src/core/trie/edit.js";

let draws = 0;
const below = (bound: number) => blake2b(Buffer.from(`${draws++}`)).readUInt32LE() % bound;
/** They branch off one long path, so that many pay a toll. */
const anyKey = () => "00".repeat(below(30)) + ["", "01", "10", "1f", "f0aa"][below(5)];
const bytesOf = (key: string) => Buffer.from(key, "hex");
const anyValue = () => Buffer.alloc(below(40), below(256));

test("tolls, next keys and roots are those of the plain rules, through writes and undoing", () => {
  for (let round = 0; round < 8; round++) {
    const pairs = new Map(Array.from({ length: 15 * round }, () => [anyKey(), anyValue()]));
    const parent = trieInMemory(pairs);
    const state = new Overlay(parent);
    for (let step = 0; step < 1500; step++) {
      if (below(10) === 0) state.undoTo(Math.max(state.checkpoint() - below(8), 0));
      else state.write(state.cell(bytesOf(anyKey())), below(3) === 0 ? null : anyValue());

      const key = bytesOf(anyKey());
      const { changes } = state;
      const anew = new Overlay(parent);
      for (const { key, value } of changes) anew.write(anew.cell(key), value!);
      for (const toll of ["depthToll", "writeToll"] as const) {
        assert.equal(state[toll](state.cell(key)), anew[toll](anew.cell(key)));
      }
      const writes = changes.map(({ key, value }) => [key.toString("hex"), value!] as const);
      const left = [...new Map([...pairs, ...writes])].filter(([, value]) => value);
      const later = left.map(([it]) => it).filter((it) => it > key.toString("hex"));
      assert.equal(state.nextKey(key, () => {})?.toString("hex"), later.sort().at(0));
      if (step > 50 && step % 50 > 0) continue;
      const { root } = finish(new Edit(state.parent).applying(changes));
      assert.equal(root, trieInMemory(new Map(left)).root);
    }
    assert.ok(state["present"], "it came to keep the keys in order");
  }
});
