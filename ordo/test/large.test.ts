/** Every thread that runs programs has the stack for version 2 (P13). */

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { Chain } from "../src/chain/chain.js";
import { ChainStore } from "../src/chain/store.js";
import { ZERO_HASH } from "../src/core/codec/block.js";
import { fromHex, toHex } from "../src/core/codec/scale.js";
import { Meter } from "../src/core/sandbox/meter.js";
import { CODE, NEXT_CODE } from "../src/core/sandbox/overlay.js";
import { Program } from "../src/core/sandbox/program.js";
import { MAIN, REPOSITORY, STACK_OPTION } from "./process.js";
import { FULL_PRESET, writeGenesis } from "./program.js";
import { stored } from "./replay.js";
import { member } from "./testnet.js";
import { program } from "#generators/assembler.js";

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

test("another thread compiles a scheduled program, and passes over what is none", async (context) => {
  const folder = mkdtempSync(join(tmpdir(), "ordo-large-"));
  context.after(() => rmSync(folder, { recursive: true }));
  const [old, next] = [4, 5].map((it) =>
    readFileSync(join(REPOSITORY, `runtime/released/tessera-v${it}.wasm`)),
  );
  const metering = context.mock.method(Meter.prototype, "write");
  for (const [index, scheduled] of [Buffer.of(1), next.subarray(0, 999), next].entries()) {
    const genesis = join(folder, `genesis-${index}`);
    const pairs = new Map([[CODE.toString("hex"), old]]).set(NEXT_CODE.toString("hex"), scheduled);
    writeGenesis(genesis, FULL_PRESET, [member(0).key], pairs);
    const options = { durable: false, executedBy: ZERO_HASH };
    const store = await ChainStore.open(join(folder, `chain-${index}`), genesis, options);
    const chain = new Chain(store);
    const jobs = context.mock.method(chain.executing, "run");
    for (const _ of [1, 2]) await chain.compileAhead(store.genesis);
    await store.database.close();
    assert.equal(jobs.mock.callCount(), Number(scheduled === next));
  }
  assert.ok(Program.of(next).compiled);
  assert.equal(metering.mock.callCount(), 0);
});

test("many locals in nested loops take no more stack than P10 counts, once they are optimized", () => {
  const [locals, loops, depth] = [120, 100, 300];
  const times = (length: number, text: (index: number) => string) =>
    Array.from({ length }, (_, index) => text(index)).join(" ");
  const code = `
    ${times(loops, () => "loop void nop")}
    local.get 0 if void local.get 0 i32.const 1 i32.sub call f1 local.set 1 end
    ${times(locals - 1, (it) => `local.get ${it + 2} local.get ${it + 1} i64.add local.set ${it + 2}`)}
    ${times(loops, () => "i32.const 8 i32.load 0 0 br_if 0 end")}
    local.get ${locals}`;
  const recursive = program({
    isMarked: true,
    functions: [
      { code: `i32.const 16 i32.const ${depth} call f1 i64.store 0 0 i64.const 0` },
      { type: "i32 -> i64", locals: [[locals, "i64"]], code },
    ],
  });
  const call = { op: "call", code: toHex(recursive), entry: "Tessera_end", input: "0x", fuel: 1e9 };
  // Every function is then optimized from its first call.
  const args = [STACK_OPTION, "--no-liftoff", MAIN, "conform"];
  const input = `${JSON.stringify(call)}\n`;
  const { stdout } = spawnSync(process.execPath, args, { input, encoding: "utf8" });
  assert.equal(JSON.parse(stdout).aborted, false, stdout);
});
