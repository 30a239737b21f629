/** Witnesses (X8): a block with just enough of its parent's state to execute it. */

import { isBodyOf, type Witness } from "../codec/block.js";
import { CODE, Overlay } from "../sandbox/overlay.js";
import { finish, type Steps } from "../steps.js";
import type { Cell } from "../trie/node.js";
import { provenTrie, Recording } from "../trie/proof.js";
import type { Trie } from "../trie/trie.js";
import { Execution, type TracedCall, type Verdict } from "./execution.js";
import { programOf, type Substitute } from "./substitutes.js";

type Claim = Omit<Witness, "nodes">;

/** Reads all that X8 lets another executor need, which is more than Ordo's own does. */
class ThoroughOverlay extends Overlay {
  readonly cleared = new Set<Cell>();

  override write(cell: Cell, value: Buffer | null): void {
    if (!value) this.cleared.add(cell);
    super.write(cell, value);
  }

  override nextKey(after: Buffer, charge: (fuel: number) => void): Buffer | undefined {
    const next = super.nextKey(after, charge);
    for (const key of this.parent.keys(after)) {
      if (!key.equals(after) && this.cell(key).value !== null) break;
    }
    return next;
  }
}

function executing(
  claim: Claim,
  state: Overlay,
  substitutes: Substitute[],
  trace?: TracedCall[],
): Steps<Verdict> {
  const { genesis, parent, block, author } = claim;
  if (!state.parent.get(CODE)) throw new Error("the state has no program at :code");
  const program = programOf(substitutes, parent.number, state.parent);
  const { slot, draw } = block.header;
  const setting = { genesis, parent, slot, author, draw, program, state, trace };
  return new Execution(setting).checking(block);
}

export function* witnessing(
  claim: Claim,
  parentState: Trie,
  substitutes: Substitute[],
): Steps<Witness> {
  const recording = new Recording(parentState);
  const state = new ThoroughOverlay(recording.trie);
  yield* executing(claim, state, substitutes);
  for (const { key } of state.cleared) recording.addLoneSiblings(key);
  return { ...claim, nodes: recording.proof() };
}

export function executeWitness(
  witness: Witness,
  trace?: TracedCall[],
  substitutes: Substitute[] = [],
): Verdict {
  const { genesis, parent, block, nodes } = witness;
  if (genesis.number !== 0) throw new Error("the witness does not start with a genesis header");
  if (block.header.parentHash !== parent.hash || block.header.number !== parent.number + 1) {
    throw new Error("the witness's block is not a child of its parent");
  }
  if (!isBodyOf(block.header, block.body)) {
    throw new Error("the witness's body is not that of its header");
  }
  return finish(
    executing(witness, new Overlay(provenTrie(parent.stateRoot, nodes)), substitutes, trace),
  );
}
