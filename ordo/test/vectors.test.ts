import assert from "node:assert/strict";
import { test } from "node:test";
import { fromHex, toHex } from "../src/core/codec/scale.js";
import { Meter } from "../src/core/sandbox/meter.js";
import { flawIn, Module } from "../src/core/sandbox/module.js";
import { MAIN, STACK_OPTION, TargetProcess } from "./process.js";
import { Random } from "./random.js";
import { replay, stored } from "./replay.js";
import { contentOf, FILES } from "#generators/files.js";
import { toLine } from "#generators/vector.js";
import { starvedGet } from "#generators/witnesses.js";

for (const file of Object.keys(FILES)) {
  test(`${file}.jsonl is what bin/vectors writes`, async () => {
    assert.ok(
      stored(file) === (await contentOf(file, [process.execPath, STACK_OPTION, MAIN, "conform"])),
      "run bin/vectors",
    );
  });

  test(`Ordo passes ${file}.jsonl`, async () => assert.deepEqual(await replay(file), []));
}

test("a witness holds the value of a get that ran out of fuel in its toll", async (context) => {
  const target = new TargetProcess();
  context.after(() => target.end());
  const { model, block, value } = starvedGet();
  await target.ask(JSON.parse(toLine(model.init("a deep state"))).request);
  const { witness } = await target.ask({ op: "witness", block: toHex(block.block) });
  assert.ok(fromHex(witness).includes(value));
});

test("V8 is not asked whether a program is valid, and compiles all that are", (context) => {
  const programs = (stored("programs") + stored("large"))
    .trimEnd()
    .split("\n")
    .map((line) => JSON.parse(line));
  const small = programs.filter(
    ({ request, expect }) => expect.valid && request.code.length < 2000,
  );
  const random = new Random(1);
  context.mock.method(WebAssembly, "validate", () => assert.fail("V8 was asked"));
  for (let tried = 0; tried < 5000; tried++) {
    const code = fromHex(random.oneOf(small).request.code);
    code[code.length - 1 - random.below(40)] = random.below(256);
    if (!flawIn(code)) new WebAssembly.Module(new Meter(new Module(code)).write());
  }
});
