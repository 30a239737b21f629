import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { makeGenesis } from "./genesis.js";
import { Random } from "./random.js";
import { CLIENTS } from "./repository.js";
import { readProof, stateRoot } from "./smoldot.js";
import { Target } from "./target.js";
import { person } from "./wallet.js";

for (const client of CLIENTS) {
  describe(`smoldot and ${client}`, () => {
    let target: Target;
    before(() => void (target = new Target(client)));
    after(() => target.close());

    test("compute the same roots of awkward tries", async () => {
      for (let seed = 0; seed < 600; seed++) {
        const state = new Random(`root ${seed}`).awkwardState(seed % 2 ? 4 : 40);
        const { root } = await target.ask("trie_root", { pairs: [...state] });
        assert.equal(root, await stateRoot(state), `seed ${seed}`);
      }
    });

    test("read the same values from the node's proofs", async () => {
      for (let seed = 0; seed < 12; seed++) {
        const random = new Random(`proof ${seed}`);
        const { file, hash, root, state } = await makeGenesis(
          [person("validator")],
          random.awkwardState(40),
        );
        await target.ask("init", { genesis: file, seeds: [] });
        for (const [key, value] of state) {
          const absent = random.awkwardKey([key], 512);
          const { proof } = await target.ask("prove", { at: hash, keys: [key, absent] });
          const proven = await readProof(root, proof);
          assert.equal(proven.get(key), value, `seed ${seed}, key ${key}`);
          assert.equal(proven.get(absent), state.get(absent), `seed ${seed}, key ${absent}`);
        }
      }
    });
  });
}
