/**
 * Writes a valid program out again with fuel (P9) and frames (P10) counted in two added globals.
 * The program was checked before anything was added, so it cannot name the additions.
 *
 * All aborts are one outcome (P8), so fuel may go below zero for a while. It is tested only where
 * that could matter: on entering a function or a loop's turn, and whenever the host charges.
 */

import { F64, functionType, I32, I64, NO_RESULT, Op, Section, WasmReader } from "./binary.js";
import { leb, list, name, sized } from "./binary.js";
import type { FunctionBody, Instruction } from "./body.js";
import { withFewestLoops } from "./loops.js";
import type { Module } from "./module.js";

export const stack = { limit: 16_384 };

/** The added exports. Entries are exported under their index in the original module. */
export interface Controls {
  /** Gives every global its first value. */
  reset(): void;
  fuelLeft(): number;
  setFuelLeft(fuel: number): void;
  [entry: number]: (address: number, length: number) => bigint;
}

const TRAP_IF = [Op.If, NO_RESULT, Op.Unreachable, Op.End];

/** Control instructions all branch, call or are branched to, except these. */
const endsRun = (opcode: number) =>
  opcode <= Op.CallIndirect && opcode !== Op.Nop && opcode !== Op.Block;

export class Meter {
  /** The index of the fuel that is left. */
  private readonly fuel: number[];
  /** The index of the sum of the active frames, which a function sets before each of its calls. */
  private readonly frames: number[];

  /** The functions whose bodies become calls of extensions, which are imported after `grow` (H7). */
  private readonly stubs: number[];

  constructor(private readonly module: Module) {
    this.stubs = [...module.stubs.keys()];
    this.fuel = leb(module.globals.length);
    this.frames = leb(module.globals.length + 1);
  }

  /** The result imports `env.grow` in place of `memory.grow`, and has no data segments. */
  write(): Uint8Array<ArrayBuffer> {
    const { module } = this;
    const controls = this.controls();
    const growType = functionType([I32], I32);
    const types = [...module.types, growType, ...controls.map(({ type }) => type)];
    const typeIndex = (type: typeof growType) => leb(types.indexOf(type));
    const imported = module.imports.length;
    const defined = [...module.functions.slice(imported), ...controls.map(({ type }) => type)];
    const exportOf = (as: string, index: number) => [...name(as), 0, ...this.moved(index)];
    const importOf = (field: string, what: number[]) => [...name("env"), ...name(field), ...what];

    const sections = {
      [Section.Type]: types.map((type) => [0x60, ...sized(type.params), ...sized(type.results)]),
      [Section.Import]: [
        ...module.imports.map((host, i) => importOf(host, [0, ...typeIndex(module.functions[i])])),
        importOf("grow", [0, ...typeIndex(growType)]),
        ...[...module.stubs].map(([i, host]) =>
          importOf(host, [0, ...typeIndex(module.functions[i])]),
        ),
        importOf("memory", [2, 0, module.pages]),
      ],
      [Section.Function]: defined.map(typeIndex),
      [Section.Table]: [[0x70, 0, ...leb(module.tableSize ?? 0)]],
      [Section.Global]: [
        ...module.globals.map((it) => [it.type, Number(it.mutable), ...it.initializer, Op.End]),
        [I64, 1, Op.I64Const, 0, Op.End],
        [I32, 1, Op.I32Const, 0, Op.End],
      ],
      [Section.Export]: [
        ...[...new Set(module.entries.values())].map((index) => exportOf(String(index), index)),
        ...controls.map((control, i) => exportOf(control.name, module.functions.length + i)),
      ],
      [Section.Element]: module.elements.map(({ offset, functions }) =>
        [0, Op.I32Const, ...leb(offset), Op.End].concat(list(functions.map(this.moved, this))),
      ),
      [Section.Code]: [
        ...module.bodies.map((body, i) => sized(this.meterBody(body, imported + i))),
        ...controls.map(({ code }) => sized([0, ...code, Op.End])),
      ],
    };
    const content = Object.entries(sections).map(([id, items]) => [+id].concat(sized(list(items))));
    return Uint8Array.from([0, 0x61, 0x73, 0x6d, 1, 0, 0, 0].concat(...content));
  }

  /** Fuel crosses to JavaScript as an f64, which holds it exactly and needs no BigInt. */
  private controls() {
    const reset = this.module.globals.flatMap(({ mutable, initializer }, index) =>
      mutable ? [...initializer, Op.GlobalSet, ...leb(index)] : [],
    );
    reset.push(Op.I32Const, 0, Op.GlobalSet, ...this.frames);
    const getFuel = [Op.GlobalGet, ...this.fuel, Op.F64ConvertI64S];
    const setFuel = [Op.LocalGet, 0, Op.I64TruncF64S, Op.GlobalSet, ...this.fuel];
    return [
      { name: "reset", type: functionType([]), code: reset },
      { name: "fuelLeft", type: functionType([], F64), code: getFuel },
      { name: "setFuelLeft", type: functionType([F64]), code: setFuel },
    ];
  }

  /** The added imports move every defined function up. */
  private moved(index: number): number[] {
    return leb(index < this.module.imports.length ? index : index + 1 + this.stubs.length);
  }

  private meterBody({ size, locals, instructions }: FunctionBody, index: number): number[] {
    const params = this.module.functions[index].params.length;
    const ownFrames = leb(locals.length);
    const code = list([...locals.slice(params), I32].map((type) => [1, type]));
    const frame = 32 + locals.length + Math.floor(size / 8);
    code.push(Op.GlobalGet, ...this.frames, Op.I32Const, ...leb(frame), Op.I32Add);
    code.push(Op.LocalTee, ...ownFrames, Op.I32Const, ...leb(stack.limit), Op.I32GtU, ...TRAP_IF);

    let run = { fuel: 10 + locals.length, tested: true, code: [] as number[] };
    if (this.stubs.includes(index)) {
      const extension = leb(this.module.imports.length + 1 + this.stubs.indexOf(index));
      const operands = locals.flatMap((_, i) => [Op.LocalGet, i]);
      return [...code, ...this.charge(run.fuel, true), ...operands, Op.Call, ...extension, Op.End];
    }
    for (const instruction of withFewestLoops(instructions)) {
      run.fuel += instruction.fuel;
      run.code.push(...this.rewrite(instruction, ownFrames));
      if (!endsRun(instruction.opcode)) continue;
      code.push(...this.charge(run.fuel, run.tested), ...run.code);
      run = { fuel: 0, tested: instruction.opcode === Op.Loop, code: [] };
    }
    return code;
  }

  private charge(fuel: number, tested: boolean): number[] {
    const left = [Op.GlobalGet, ...this.fuel];
    const subtract = [...left, Op.I64Const, ...leb(fuel), Op.I64Sub, Op.GlobalSet, ...this.fuel];
    const test = [...left, Op.I64Const, 0, Op.I64LtS, ...TRAP_IF];
    return [...(fuel > 0 ? subtract : []), ...(tested ? test : [])];
  }

  private rewrite({ opcode, bytes }: Instruction, ownFrames: number[]): Iterable<number> {
    if (opcode === Op.MemoryGrow) return [Op.Call, ...leb(this.module.imports.length)];
    if (opcode !== Op.Call && opcode !== Op.CallIndirect) return bytes;
    const call =
      opcode === Op.Call ? [opcode, ...this.moved(new WasmReader(bytes, 1).u32())] : bytes;
    return [Op.LocalGet, ...ownFrames, Op.GlobalSet, ...this.frames, ...call];
  }
}
