/** Which claims of the node's keys a chain counts (S13.1). A pair's node must ask its signer (G13.1). */

import type { Challenge, Header, Key } from "../codec/block.js";
import { baseOf } from "../signing/claim.js";
import type { Position } from "./set.js";
import type { Slots } from "./slots.js";
import type { TreeBlock } from "./tree-block.js";

export interface Counted {
  readonly key: Key;
  readonly claim: Challenge;
}

/** Picks the claims out of a header's candidates. Gives nothing while it does not know yet. */
export type Reader = (header: Header, candidates: Challenge[]) => Counted[] | undefined;

/** A move of F, with the claims that its own blocks count. */
export interface Move {
  readonly mark: Position;
  readonly counted: Counted[];
}

/** Whether a block of that number would count the claim. */
export function isInWindow(slots: Slots, claim: Challenge, number: number): boolean {
  const base = baseOf(claim);
  return number > base && number <= base + slots.claimWindow;
}

export function candidatesOf(slots: Slots, { echo, number }: Header): Challenge[] {
  return echo?.filter((it) => isInWindow(slots, it, number)) ?? [];
}

/** Those that a move of F to this block finalizes. */
function headersUpTo(block: TreeBlock): Header[] {
  return [...block.chain()].slice(0, -1).map(({ header }) => header);
}

function withNew(known: Counted[], counted: Counted[]): Counted[] {
  const isNew = (it: Counted) => !known.some(({ claim }) => claim === it.claim);
  return counted.some(isNew) ? [...known, ...counted.filter(isNew)] : known;
}

export class Counting {
  private byChain = new WeakMap<TreeBlock, Counted[]>();
  /** What F's chain counts, up to the last move that has been read. */
  private final: Counted[] = [];
  private lastRead: TreeBlock;
  /** Oldest first. They keep their headers, since F forgets its ancestors. */
  private readonly unread: { block: TreeBlock; headers: Header[]; mark: Position }[] = [];

  /** It reads only the blocks above `finalized`. */
  constructor(
    private readonly slots: Slots,
    private readonly reader: Reader,
    private finalized: TreeBlock,
  ) {
    this.byChain.set((this.lastRead = finalized), []);
  }

  /** G14: the reader now knows more keys, so all above the last move that was read is unread again. */
  forget(): void {
    this.byChain = new WeakMap([[this.lastRead, this.final]]);
  }

  /** For F or a live block. Nothing while it is unread. */
  ofChain(top: TreeBlock): Counted[] | undefined {
    const above = [];
    let block: TreeBlock | undefined = top;
    for (; block && !this.byChain.has(block); block = block.parent) above.push(block);
    let counted = block && this.byChain.get(block);
    for (const next of above.reverse()) {
      const own = this.ofBlock(next.header);
      counted = counted && own && withNew(counted, own);
      if (counted) this.byChain.set(next, counted);
    }
    return counted;
  }

  /** Just before F moves to that block. */
  noteMove(block: TreeBlock, mark: Position): void {
    if (block === this.finalized) return;
    this.finalized = block;
    const headers = headersUpTo(block);
    for (const header of headers) this.ofBlock(header);
    this.unread.push({ block, headers, mark });
  }

  /** The moves that have now been read, in their order. */
  *takeMoves(): Generator<Move> {
    while (this.unread.length > 0) {
      const [{ block, headers, mark }] = this.unread;
      const answers = headers.map((header) => this.ofBlock(header));
      if (!answers.every((answer) => !!answer)) return;
      this.unread.shift();
      const counted = answers.flat();
      this.final = withNew(this.final, counted);
      this.byChain.set((this.lastRead = block), this.final);
      yield { mark, counted };
    }
  }

  private ofBlock(header: Header): Counted[] | undefined {
    const candidates = candidatesOf(this.slots, header);
    return candidates.length > 0 ? this.reader(header, candidates) : [];
  }
}
