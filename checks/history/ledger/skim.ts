// The quick way to a state, through blocks that are judged elsewhere. It verifies no signature, makes no
// event and computes no root. If it were wrong, the next block to be judged would not give its root.

import type { Block } from "../chain.js";
import type { Hex } from "../scale.js";
import { Events } from "./events.js";
import { takesCensus } from "./issuance.js";
import { runBlock } from "./model.js";
import { type Account, State, worthOf } from "./state.js";
import type { Trie } from "./trie.js";

/** Accounts that the trie has yet to be told of. Undefined for one that was reaped. */
type Unwritten = Map<Hex, Account | undefined>;

class NoEvents extends Events {
  override emit(): void {}
}

class SkimmedState extends State {
  override readonly events = new NoEvents();
  override readonly isJudged = false;
  /** What each write replaced, oldest first. */
  private readonly replaced: [Hex, Account | undefined][] = [];

  constructor(
    private readonly unwritten: Unwritten,
    ...state: ConstructorParameters<typeof State>
  ) {
    super(...state);
  }

  override account(id: Hex): Account | undefined {
    const account = this.unwritten.get(id);
    if (account) return { ...account };
    return this.unwritten.has(id) ? undefined : super.account(id);
  }

  override mark(): () => void {
    const undo = super.mark();
    const kept = this.replaced.length;
    return () => {
      undo();
      for (const [id, account] of this.replaced.splice(kept).reverse())
        this.unwritten.set(id, account);
    };
  }

  override gains(): [Hex, bigint][] {
    const before = new Map(this.replaced.toReversed());
    return [...before].map(([id, was]) => [id, worthOf(this.account(id)) - worthOf(was)]);
  }

  override write(id: Hex, account: Account | undefined): void {
    this.replaced.push([id, this.account(id)]);
    this.unwritten.set(id, account);
  }
}

/** Goes down one chain. Its states lack the last block's events, which the next block replaces. */
export class Skimmer {
  private readonly unwritten: Unwritten = new Map();

  constructor(
    private trie: Trie,
    private readonly genesisHash: Hex,
  ) {}

  /** False if the block has no state. A true answer does not say that it is valid. */
  pass(block: Block): boolean {
    // A census reads accounts from the trie.
    if (takesCensus(this.trie)) this.state();
    const state = new SkimmedState(this.unwritten, this.trie, block.number, this.genesisHash);
    const result = runBlock(block, state);
    if (result.kind === "valid") this.trie = result.trie;
    return result.kind === "valid";
  }

  state(): Trie {
    const state = new State(this.trie, 0, this.genesisHash);
    this.unwritten.forEach((account, id) => state.write(id, account));
    this.unwritten.clear();
    return (this.trie = state.trie);
  }
}
