/** Witnesses (X8): a block with just enough of its parent's state to execute it. */

import { isBodyOf, type Witness } from "../codec/block.js";
import { CODE, Overlay } from "../sandbox/overlay.js";
import { finish, type Steps } from "../steps.js";
import type { Nibbles } from "../trie/node.js";
import { provenTrie, Recording } from "../trie/proof.js";
import type { Trie } from "../trie/trie.js";
import { Execution, type TracedCall, type Verdict } from "./execution.js";
import { programOf, type Substitute } from "./substitutes.js";

type Claim = Omit<Witness, "nodes">;

/** Reads all that X8 lets another executor need, which is more than Ordo's own does. */
class ThoroughOverlay extends Overlay {
  readonly cleared = new Set<Nibbles>();

  override write(key: Nibbles, value: Buffer | null): void {
    if (!value) this.cleared.add(key);
    super.write(key, value);
  }

  override nextKey(after: Nibbles, charge: (fuel: number) => void): Nibbles | undefined {
    const next = super.nextKey(after, charge);
    for (const key of this.parent.scan(after)) {
      if (key !== after && this.writes.get(key) !== null) break;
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
  if (!state.get(CODE)) throw new Error("the state has no program at :code");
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
  for (const key of state.cleared) recording.addLoneSiblings(key);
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
