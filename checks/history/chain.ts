// The tree of every recorded block that descends from genesis, with each one's author and voters.

import { groupBy } from "./collections.js";
import { blake256, isSigned } from "./crypto.js";
import { type Genesis, type Header, readBlock, readHeader, type Transaction } from "./formats.js";
import type { Lines } from "./record.js";
import { concat, Cursor, type Hex, toUint, uint, unhex } from "./scale.js";

export interface ValidatorSet {
  id: number;
  members: Hex[];
  /** Spec F1. */
  threshold: number;
}

interface Recorded extends Header {
  body?: Transaction[];
  /** The pages of events, in order. */
  events?: Buffer[];
  lastBlock?: Buffer;
  /** When a listening peer first saw the header. */
  seen?: number;
}

export interface Block extends Recorded {
  parent?: Block;
  /** The set that authors and finalizes this block's children. */
  nextSet: ValidatorSet;
  /** The scheduled author, if the seal is really its. */
  author?: Hex;
  /**
   * It cannot have been made before this, when the last transaction of its chain was first sent.
   * Its slot would not do: wrong clocks can take a chain's slots far ahead of the time.
   */
  madeAfter: number;
  /** This block's descendants are those whose `order` is from its own to `lastOrder`. */
  order: number;
  lastOrder: number;
}

export class Chain {
  /** Parents come before their children. */
  readonly blocks = new Map<Hex, Block>();
  readonly root: Block;
  /** When each transaction was first sent. */
  private readonly submissions = new Map<Hex, number>();

  constructor(
    readonly genesis: Genesis,
    lines: Lines,
  ) {
    const firstId = Number(toUint(unhex(genesis.header.hash).subarray(0, 6)));
    const nextSet = validatorSet(firstId, genesis.header.announced!);
    this.root = {
      ...genesis.header,
      body: [],
      nextSet,
      madeAfter: -Infinity,
      order: 0,
      lastOrder: 0,
    };
    for (const { hash, sent } of lines.transaction) {
      this.submissions.set(hash, Math.min(sent, this.submissions.get(hash) ?? Infinity));
    }

    const children = groupBy(decodeAll(lines), (header) => header.parentHash);
    const pending = [this.root];
    for (let block; (block = pending.pop());) {
      block.order = block.lastOrder = this.blocks.size;
      this.blocks.set(block.hash, block);
      for (const child of children.get(block.hash) ?? []) pending.push(this.link(child, block));
    }
    for (const block of [...this.blocks.values()].reverse()) {
      if (block.parent) block.parent.lastOrder = Math.max(block.parent.lastOrder, block.lastOrder);
    }
  }

  get(hash: Hex): Block | undefined {
    return this.blocks.get(hash);
  }

  /** When a recorded client first sent this transaction, if one did. */
  firstSent(transaction: Hex): number | undefined {
    return this.submissions.get(transaction);
  }

  slotStart(slot: number): number {
    return this.genesis.genesisMillis + slot * this.genesis.slotMillis;
  }

  /** So many U of blocks (spec B1.0). */
  blocksIn(units: number): number {
    return Math.ceil((units * this.genesis.unitMillis) / this.genesis.slotMillis);
  }

  private link(header: Recorded, parent: Block): Block {
    const set = parent.nextSet;
    const scheduled = this.scheduledAuthor(parent, header);
    const { message, signature } = header.seal!;
    const madeAfter = (header.body ?? []).reduce(
      (latest, { hash }) => Math.max(latest, this.submissions.get(hash) ?? -Infinity),
      parent.madeAfter,
    );
    return {
      ...header,
      parent,
      nextSet: header.announced ? validatorSet(set.id + 1, header.announced) : set,
      author: scheduled && isSigned(scheduled, message, signature) ? scheduled : undefined,
      madeAfter,
      order: 0,
      lastOrder: 0,
    };
  }

  /** Spec B2. */
  private scheduledAuthor({ nextSet: set, seed }: Block, { slot, rank }: Header): Hex | undefined {
    if (rank >= Math.min(this.genesis.ranks, set.members.length)) return undefined;
    const left = [...set.members];
    let author;
    for (let r = 0; r <= rank; r++) {
      const draw = blake256(concat(seed?.value ?? this.root.hash, uint(8, slot), uint(1, r)));
      [author] = left.splice(Number(draw.readBigUInt64LE() % BigInt(left.length)), 1);
    }
    return author;
  }
}

/** Whether `block` is `ancestor` or descends from it. */
export function descends(block: Block, ancestor: Block): boolean {
  return ancestor.order <= block.order && block.order <= ancestor.lastOrder;
}

/** The block, its parent, and so on down to genesis. */
export function* lineage(block: Block | undefined): Generator<Block> {
  for (; block; block = block.parent) yield block;
}

export function label({ number, hash }: { number: number; hash: Hex }): string {
  return `#${number} ${hash.slice(0, 12)}`;
}

function validatorSet(id: number, members: Hex[]): ValidatorSet {
  return { id, members, threshold: members.length - Math.floor((members.length - 1) / 3) };
}

/** Merges what the lines say of each block. What does not decode came from a hostile peer. */
function decodeAll(lines: Lines): Iterable<Recorded> {
  const found = new Map<Hex, Recorded>();
  const entryFor = (header: Header): Recorded =>
    found.get(header.hash) ?? found.set(header.hash, header).get(header.hash)!;

  for (const line of lines.block) {
    const block = Cursor.decode(unhex(line.block), readBlock);
    if (!block) continue;
    const entry = entryFor(block.header);
    entry.body ??= block.body;
    if (line.events) entry.events ??= [line.events, ...(line.more_events ?? [])].map(unhex);
    if (line.last_block) entry.lastBlock ??= unhex(line.last_block);
  }
  for (const line of lines.header) {
    const header = Cursor.decode(unhex(line.header), readHeader);
    if (!header) continue;
    const entry = entryFor(header);
    entry.seen = Math.min(entry.seen ?? Infinity, line.t);
  }
  return found.values();
}
