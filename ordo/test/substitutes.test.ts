/** Operators restart a chain whose program can run no block (X2.2). */

import assert from "node:assert/strict";
import { appendFileSync } from "node:fs";
import { test, type TestContext } from "node:test";
import { stringify } from "smol-toml";
import { program } from "#generators/assembler.js";
import { hashOf } from "../src/core/crypto.js";
import { readConfig } from "../src/node/config.js";
import { SHIPPED_PROGRAM } from "./program.js";
import { Testnet, type TestNode } from "./testnet.js";

const BROKEN = program({ functions: [{ code: "unreachable" }] });
const MEND = { from: 0, replaces: hashOf(BROKEN), code: SHIPPED_PROGRAM };

function halted(context: TestContext): Testnet {
  const net = new Testnet(1, { code: BROKEN });
  context.after(() => net.close());
  return net;
}

function substituting(node: TestNode, ...substitutes: object[]): TestNode {
  appendFileSync(node.config, stringify({ substitutes }));
  return node;
}

test("a substitute restarts the chain, and a node diverges until it has that too", async (context) => {
  const net = halted(context);
  const author = substituting(net.addTrusted([0]), MEND).start();
  const unaware = net.add([]).start();
  const { divergence } = await unaware.reaches("it diverges", (now) => now.divergence);
  assert.deepEqual([divergence.number, divergence.rule], [1, "begin"]);
  assert.match(author.output, new RegExp(`substitute .* ${MEND.replaces}`));
  await unaware.stop();
  await substituting(unaware, MEND)
    .start()
    .reaches("it is caught up", ({ caughtUp }) => caughtUp);
  assert.equal((await unaware.call("state_getRuntimeVersion")).specVersion, 1);
  assert.equal(await unaware.call("state_getStorageHash", "0x3a636f6465"), MEND.replaces);
  const [alice, bob] = net.users;
  await unaware.submit(net.transfer(alice, bob, 0));
  await unaware.hasUsed(alice, 0);
});

test("a substitute that cannot work is refused by name", (context) => {
  const net = halted(context);
  const cases: [RegExp, ...object[]][] = [
    [/entry 1 of substitutes: .*none.wasm/, { ...MEND, code: "none.wasm" }],
    [/entry 2 of substitutes: P1/, MEND, { ...MEND, from: 1, code: "node.toml" }],
    [/no other field/, { ...MEND, until: 9 }],
    [/entry 1 of substitutes/, { ...MEND, from: -1 }],
    [/entry 1 of substitutes/, { ...MEND, replaces: "0x12" }],
    [/the same from and replaces/, MEND, MEND],
  ];
  for (const [error, ...list] of cases) {
    assert.throws(() => readConfig(substituting(net.add([]), ...list).config), error);
  }
});
