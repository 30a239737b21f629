/** Loops that cost no fuel cost no time either, and a program still does what it says. */

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  I32,
  I64,
  leb,
  list,
  name,
  NO_RESULT,
  Op,
  Section,
  sized,
} from "../src/core/sandbox/binary.js";
import { Meter, type Controls } from "../src/core/sandbox/meter.js";
import { Module } from "../src/core/sandbox/module.js";
import { Random } from "./random.js";

const ENTRIES = ["begin", "admit", "dispatch", "end", "validate", "nonce"];
const [EQZ, SUB, MUL, REM_U, EXTEND_U] = [0x45, 0x6b, 0x6c, 0x70, 0xad];
/** The entry's parameters. */
const [TRAIL, STEPS_LEFT] = [0, 1];
const LOOP = [Op.Loop, NO_RESULT];

const constant = (value: number) => [Op.I32Const, ...leb(value)];
const times = <T>(length: number, item: (index: number) => T) =>
  Array.from({ length }, (_, index) => item(index));

/** Every entry runs that, and gives its trail. */
function programOf(code: number[]): Buffer<ArrayBuffer> {
  const section = (id: Section, ...items: number[][]) => [id, ...sized(list(items))];
  const entries = ENTRIES.map((entry) => [...name(`Tessera_${entry}`), 0, 0]);
  return Buffer.from([
    ...Buffer.from("\0asm\x01\0\0\0"),
    ...section(Section.Type, [0x60, ...sized([I32, I32]), ...sized([I64])]),
    ...section(Section.Import, [...name("env"), ...name("memory"), 2, 0, 1]),
    ...section(Section.Function, [0]),
    ...section(Section.Global, [I32, 0, ...constant(4096), Op.End]),
    ...section(Section.Export, [...name("__heap_base"), 3, 0], ...entries),
    ...section(Section.Code, sized([0, ...code, Op.LocalGet, TRAIL, EXTEND_U, Op.End])),
  ]);
}

const metered = (code: number[]) => Buffer.from(new Meter(new Module(programOf(code))).write());

test("V8 is given one loop for all that begin with no fuel between them", () => {
  const loopsIn = (code: number[]) => metered(code).toString("latin1").split("\x03\x40").length - 1;
  const empty = times(1350, () => [...LOOP, Op.End]).flat();
  const toAll = [...constant(0), Op.BrTable, ...list(times(60, leb)), 0];
  const nested = (between: number[]) => [
    ...times(60, () => [...LOOP, ...between]).flat(),
    ...toAll,
    ...times(60, () => Op.End),
  ];
  assert.deepEqual(
    [empty, nested([]), nested([...LOOP, Op.End]), nested([Op.Nop])].map(loopsIn),
    [0, 1, 1, 60],
  );
});

/** Nested blocks and loops, with branches whose ways depend on all that came before. */
function randomCode(random: Random, depth = 1): number[] {
  const choice = (ways: number) => [Op.LocalGet, TRAIL, ...constant(ways), REM_U];
  const label = () => leb(random.below(depth));
  const step = () => [
    ...[Op.LocalGet, TRAIL, ...constant(31), MUL, ...constant(random.below(9999)), Op.I32Add],
    ...[Op.LocalSet, TRAIL, Op.LocalGet, STEPS_LEFT, ...constant(1), SUB],
    ...[Op.LocalTee, STEPS_LEFT, EQZ, Op.BrIf, depth - 1],
  ];
  const inner = () => (depth < 6 ? randomCode(random, depth + 1) : []);
  const loop = () => [...LOOP, ...inner(), Op.End];
  const kinds = [
    ...[loop, loop, loop],
    () => [Op.Loop, I32, ...inner(), ...constant(1), Op.End, Op.Drop],
    () => [Op.Block, NO_RESULT, ...inner(), Op.End],
    () => [...choice(3), Op.If, NO_RESULT, ...inner(), Op.Else, ...inner(), Op.End],
    () => [...step(), ...choice(3), EQZ, Op.BrIf, ...label()],
    () => [...step(), ...choice(5), Op.BrTable, ...list(times(4, label)), ...label()],
    () => [...step(), Op.Br, ...label()],
  ];
  return times(random.below(4), () => random.oneOf(kinds)()).flat();
}

test("random branches among nested loops go where V8 takes them in the program as it was", () => {
  const env = { memory: new WebAssembly.Memory({ initial: 1 }), grow() {} };
  const exportsOf = (program: Buffer<ArrayBuffer>) =>
    new WebAssembly.Instance(new WebAssembly.Module(program), { env }).exports;
  for (let seed = 0; seed < 2000; seed++) {
    const code = [Op.Block, NO_RESULT, ...randomCode(new Random(seed)), Op.End];
    const plain = exportsOf(programOf(code)).Tessera_end as Controls[0];
    const controls = exportsOf(metered(code)) as unknown as Controls;
    controls.setFuelLeft(1e9);
    for (const trail of [1, 2, 3])
      assert.equal(controls[0](trail, 100), plain(trail, 100), `seed ${seed}`);
  }
});
