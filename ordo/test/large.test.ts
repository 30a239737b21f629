/** Every thread that runs programs has the stack for version 2 (P13). */

import assert from "node:assert/strict";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { Chain } from "../src/chain/chain.js";
import { ChainStore } from "../src/chain/store.js";
import { ZERO_HASH } from "../src/core/codec/block.js";
import { fromHex } from "../src/core/codec/scale.js";
import { CODE } from "../src/core/sandbox/overlay.js";
import { REPOSITORY, STACK_OPTION } from "./process.js";
import { FULL_PRESET, writeGenesis } from "./program.js";
import { stored } from "./replay.js";
import { member } from "./testnet.js";

test("the launcher gives the node's thread the stack with which it passes the vectors", () => {
  assert.ok(readFileSync(join(REPOSITORY, "packaging/ordo"), "utf8").includes(` ${STACK_OPTION} `));
});

test("frames that fill P10's stack are no local fault on another thread", async (context) => {
  const folder = mkdtempSync(join(tmpdir(), "ordo-large-"));
  context.after(() => rmSync(folder, { recursive: true }));
  const lines = stored("large").split("\n");
  const deepest = lines.filter((line) => line.includes("frames that sum to 131,072"));
  assert.ok(deepest.length >= 3);
  for (const [index, line] of deepest.entries()) {
    const [genesis, author] = [join(folder, `genesis-${index}`), member(0).key];
    const code = fromHex(JSON.parse(line).request.code);
    writeGenesis(genesis, FULL_PRESET, [author], new Map([[CODE.toString("hex"), code]]));
    const options = { durable: false, executedBy: ZERO_HASH };
    const store = await ChainStore.open(join(folder, `chain-${index}`), genesis, options);
    const order = { parent: store.genesis, slot: 1, rank: 0, author };
    await assert.doesNotReject(new Chain(store).build(order, []));
    await store.database.close();
  }
});
