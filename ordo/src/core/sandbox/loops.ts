/**
 * A `loop` costs no fuel (P9), but V8 and the meter make a check at the head of each. So loops that
 * begin with no fuel between them share one head, and one that no branch names becomes a block.
 */

import { leb, list, Op, WasmReader } from "./binary.js";
import { FUEL } from "./body.js";

/** Where a loop is among the instructions, and how many blocks are around it. */
type Head = { index: number; depth: number };

/** For a valid body: what to put in the place of some instructions, by index. It does the same, for the same fuel. */
export function forFewestLoops(code: Buffer, starts: Uint32Array): Map<number, number[]> {
  const changes = new Map<number, number[]>();
  /** For each open block, outermost first: the head that a branch to it reaches, if it is a loop. */
  const open: (Head | undefined)[] = [undefined];
  /** The outermost open loop in which no fuel has been spent yet. */
  let fresh: Head | undefined;
  let isRelabelled = false;

  function relabel(label: number): number {
    const head = open[open.length - 1 - label];
    if (!head) return label;
    changes.delete(head.index);
    isRelabelled ||= label !== open.length - 1 - head.depth;
    return open.length - 1 - head.depth;
  }

  for (let index = 0; index < starts.length - 1; index++) {
    const opcode = code[starts[index]];
    if (opcode === Op.Loop) {
      // Until a branch names it.
      changes.set(index, [Op.Block, code[starts[index] + 1]]);
      open.push((fresh ??= { index, depth: open.length }));
    }
    if (opcode === Op.Block || opcode === Op.If) open.push(undefined);
    if (opcode === Op.End) open.pop();
    if (FUEL[opcode] > 0 || fresh?.depth === open.length) fresh = undefined;
    if (opcode < Op.Br || opcode > Op.BrTable) continue;
    const reader = new WasmReader(code, starts[index] + 1);
    const label = () => relabel(reader.u32());
    isRelabelled = false;
    const [table, last] = [
      opcode === Op.BrTable && reader.list("labels", Infinity, label),
      label(),
    ];
    if (isRelabelled)
      changes.set(index, [opcode, ...(table ? list(table.map(leb)) : []), ...leb(last)]);
  }
  return changes;
}
