/**
 * Writes a valid program out again with fuel (P9) and frames (P10) counted in two added globals.
 * The program was checked before anything was added, so it cannot name the additions.
 *
 * All aborts are one outcome (P8), so fuel may go below zero for a while. It is tested only where
 * that could matter: on entering a function or a loop's turn, before a copy or a fill, and whenever
 * the host charges.
 */

import { F64, functionType, I32, I64, NO_RESULT, Op, Section, WasmReader } from "./binary.js";
import { COPY, FILL, leb, list, name, sized, WasmWriter } from "./binary.js";
import { FUEL, startsIn, type FunctionBody } from "./body.js";
import { forFewestLoops } from "./loops.js";
import type { Module } from "./module.js";

/** The added exports. Entries are exported under their index in the original module. */
export interface Controls {
  /** Gives every global its first value. */
  reset(): void;
  fuelLeft(): number;
  setFuelLeft(fuel: number): void;
  [entry: number]: (address: number, length: number) => bigint;
}

const TRAP_IF = [Op.If, NO_RESULT, Op.Unreachable, Op.End];
const BULK_BYTES_PER_FUEL_LOG2 = 3;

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

  private readonly out = new WasmWriter();
  private readonly test: number[];
  private readonly beforeCharge: number[];
  private readonly afterCharge: number[];

  constructor(private readonly module: Module) {
    this.stubs = [...module.stubs.keys()];
    this.fuel = leb(module.globals.length);
    this.frames = leb(module.globals.length + 1);
    this.test = [Op.GlobalGet, ...this.fuel, Op.I64Const, 0, Op.I64LtS, ...TRAP_IF];
    this.beforeCharge = [Op.GlobalGet, ...this.fuel, Op.I64Const];
    this.afterCharge = [Op.I64Sub, Op.GlobalSet, ...this.fuel];
  }

  /** The result imports `env.grow` in place of `memory.grow`, and has no data segments. */
  write(): Uint8Array<ArrayBuffer> {
    const { module, out } = this;
    const controls = this.controls();
    const growType = functionType([I32], I32);
    const types = [...module.types, growType, ...controls.map(({ type }) => type)];
    const indices = new Map(types.map((type, index) => [type, leb(index)]));
    const typeIndex = (type: typeof growType) => indices.get(type)!;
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
    };
    out.add([0, 0x61, 0x73, 0x6d, 1, 0, 0, 0]);
    for (const [id, items] of Object.entries(sections)) out.add([+id]).add(sized(list(items)));
    out.add([Section.Code]).sized(() => {
      out.add(leb(defined.length));
      module.bodies.forEach((body, i) => out.sized(() => this.meterBody(body, imported + i)));
      for (const { code } of controls) out.add(sized([0, ...code, Op.End]));
    });
    return out.written;
  }

  /** Fuel crosses to JavaScript as an f64, which holds it exactly and needs no BigInt. */
  private controls() {
    const reset = this.module.globals.flatMap(({ mutable, initializer }, index) =>
      mutable ? [...initializer, Op.GlobalSet, ...leb(index)] : [],
    );
    reset.push(Op.I32Const, 0, Op.GlobalSet, ...this.frames);
    const getFuel = [Op.GlobalGet, ...this.fuel, Op.F64ConvertI64S];
    const setFuel = [Op.LocalGet, 0, Op.I64TruncF64S, Op.GlobalSet, ...this.fuel];
    const bulk = [
      ...[Op.GlobalGet, ...this.fuel, Op.LocalGet, 2, Op.I32Const, BULK_BYTES_PER_FUEL_LOG2],
      ...[Op.I32ShrU, Op.I64ExtendI32U, ...this.afterCharge, ...this.test],
      ...[Op.LocalGet, 0, Op.LocalGet, 1, Op.LocalGet, 2, Op.Bulk],
    ];
    return [
      // Calls of these two stand for the instructions, since a test in place would add to the weight.
      { name: "copy", type: functionType([I32, I32, I32]), code: [...bulk, COPY, 0, 0] },
      { name: "fill", type: functionType([I32, I32, I32]), code: [...bulk, FILL, 0] },
      { name: "reset", type: functionType([]), code: reset },
      { name: "fuelLeft", type: functionType([], F64), code: getFuel },
      { name: "setFuelLeft", type: functionType([F64]), code: setFuel },
    ];
  }

  /** The added imports move every defined function up. */
  private moved(index: number): number[] {
    return leb(index < this.module.imports.length ? index : index + 1 + this.stubs.length);
  }

  private meterBody(body: FunctionBody, index: number): void {
    const { module, out } = this;
    const { locals } = body;
    const ownFrames = leb(locals);
    const reader = new WasmReader(body.code);
    const declared = reader.list("locals", Infinity, () => [...leb(reader.u32()), reader.byte()]);
    out.add(list([...declared, [1, I32]]));
    const frame = 32 + locals + Math.floor(body.code.length / 8);
    out.add([Op.GlobalGet, ...this.frames, Op.I32Const, ...leb(frame), Op.I32Add]);
    out.add([Op.LocalTee, ...ownFrames, Op.I32Const, ...leb(module.version.frames)]);
    out.add([Op.I32GtU, ...TRAP_IF]);

    let [fuel, isTested] = [10 + locals, true];
    if (this.stubs.includes(index)) {
      const extension = leb(module.imports.length + 1 + this.stubs.indexOf(index));
      this.charge(fuel, true);
      out.add([
        ...body.type.params.flatMap((_, i) => [Op.LocalGet, i]),
        Op.Call,
        ...extension,
        Op.End,
      ]);
      return;
    }
    const beforeCall = [Op.LocalGet, ...ownFrames, Op.GlobalSet, ...this.frames];
    const { code } = body;
    const starts = startsIn(body, module);
    const changes = forFewestLoops(code, starts);
    for (let first = 0, last = 0; last < starts.length - 1; last++) {
      let opcode = code[starts[last]];
      if (opcode === Op.Loop && changes.has(last)) opcode = Op.Block;
      fuel += FUEL[opcode];
      if (!endsRun(opcode)) continue;
      this.charge(fuel, isTested);
      for (; first <= last; first++) {
        const change = code[starts[first]] <= Op.BrTable && changes.get(first);
        if (change) out.add(change);
        else this.rewrite(code, starts[first], starts[first + 1], beforeCall);
      }
      fuel = 0;
      isTested = opcode === Op.Loop;
    }
  }

  private charge(fuel: number, isTested: boolean): void {
    if (fuel > 0) this.out.add(this.beforeCharge).add(leb(fuel)).add(this.afterCharge);
    if (isTested) this.out.add(this.test);
  }

  private rewrite(source: Buffer, start: number, end: number, beforeCall: number[]): unknown {
    const opcode = source[start];
    const { module, out } = this;
    if (opcode === Op.Call || opcode === Op.CallIndirect) out.add(beforeCall);
    if (opcode === Op.MemoryGrow) return out.add([Op.Call]).add(leb(module.imports.length));
    if (opcode !== Op.Call && opcode !== Op.Bulk) return out.add(source, start, end);
    const immediate = new WasmReader(source, start + 1).u32();
    const callee = opcode === Op.Call ? immediate : module.functions.length + immediate - COPY;
    return out.add([Op.Call]).add(this.moved(callee));
  }
}
