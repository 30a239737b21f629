/**
 * A `loop` costs no fuel (P9), but V8 and the meter make a check at the head of each. So loops that
 * begin with no fuel between them share one head, and one that no branch names becomes a block.
 */

import { leb, list, Op, WasmReader } from "./binary.js";
import type { Instruction } from "./body.js";

/** Where a loop is among the instructions, and how many blocks are around it. */
type Head = { index: number; depth: number };

/** For a valid body. The result does the same, for the same fuel. */
export function withFewestLoops(instructions: Instruction[]): Instruction[] {
  /** For each open block, outermost first: the head that a branch to it reaches, if it is a loop. */
  const open: (Head | undefined)[] = [undefined];
  const named = new Set<number>();
  /** The outermost open loop in which no fuel has been spent yet. */
  let fresh: Head | undefined;

  function relabel(label: number): number {
    const head = open.at(-1 - label);
    if (!head) return label;
    named.add(head.index);
    return open.length - 1 - head.depth;
  }

  const relabelled = instructions.map((instruction, index) => {
    const { opcode, fuel } = instruction;
    if (opcode === Op.Loop) open.push((fresh ??= { index, depth: open.length }));
    if (opcode === Op.Block || opcode === Op.If) open.push(undefined);
    if (opcode === Op.End) open.pop();
    if (fuel > 0 || fresh?.depth === open.length) fresh = undefined;
    return opcode >= Op.Br && opcode <= Op.BrTable ? withLabels(instruction, relabel) : instruction;
  });
  return relabelled.map((it, index) =>
    it.opcode !== Op.Loop || named.has(index) ? it : asBlock(it),
  );
}

function withLabels(branch: Instruction, relabel: (label: number) => number): Instruction {
  const reader = new WasmReader(branch.source, branch.start + 1);
  const label = () => leb(relabel(reader.u32()));
  const table = branch.opcode === Op.BrTable ? list(reader.list("labels", Infinity, label)) : [];
  return madeOf([branch.opcode, ...table, ...label()], branch.fuel);
}

function asBlock(loop: Instruction): Instruction {
  return madeOf([Op.Block, loop.source[loop.start + 1]], loop.fuel);
}

function madeOf(bytes: number[], fuel: number): Instruction {
  return { opcode: bytes[0], source: Buffer.from(bytes), start: 0, end: bytes.length, fuel };
}
