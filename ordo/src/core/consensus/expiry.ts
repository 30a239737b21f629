/**
 * Members whose stake is free can sign any history. So once F is older than the lock, the node
 * finalizes only what is on the way to a block that its operator has named (F12, F13).
 */

import type { Hash, Header } from "../codec/block.js";
import { fromHex, toHex } from "../codec/scale.js";
import type { Clock } from "./clock.js";
import type { TreeBlock } from "./tree-block.js";
import type { BlockTree } from "./tree.js";

const HASH_BYTES = 32;
const LAST_SLOT = 10 ** 15 - 1;

export interface Checkpoint {
  hash: Hash;
  /** The first slot in which it has no effect. */
  endSlot: number;
}

/** What the node's state, its chain database and its operator say. */
export interface Trust {
  lockOf(finalized: Header): number | undefined;
  /** Whether that block is F or an ancestor of F. */
  isFinal(hash: Hash): boolean;
  checkpoint?: Checkpoint;
}

/** The block's hash names its set too, so the id is not needed. */
export function parseCheckpoint(text: string): Checkpoint {
  const [, hash, slot] = /^\d{1,15}:(0x[0-9a-fA-F]{64}):(\d{1,15}|never)$/.exec(text) ?? [];
  if (!hash) throw new Error("checkpoint must be SET:HASH:SLOT, as tessera_status gives it");
  return { hash: hash.toLowerCase(), endSlot: slot === "never" ? -Infinity : Number(slot) };
}

/** The hashes of a block and its ancestors, as far down as their headers have been seen. */
export class Way {
  /** The highest block whose header has not been seen. */
  next: { hash: Hash; number: number };
  private hashes = Buffer.alloc(HASH_BYTES);
  private count = 0;

  constructor(hash: Hash) {
    this.next = { hash, number: Infinity };
  }

  /** Returns false if it is not the next one's. */
  take({ hash, number, parentHash }: Header): boolean {
    if (hash !== this.next.hash || (this.count > 0 && number !== this.next.number)) return false;
    const at = HASH_BYTES * this.count++;
    if (at === this.hashes.length) this.hashes = Buffer.concat([this.hashes], 2 * at);
    fromHex(hash).copy(this.hashes, at);
    this.next = { hash: parentHash, number: number - 1 };
    return true;
  }

  has({ hash, number }: Pick<Header, "hash" | "number">): boolean {
    if (number <= this.next.number) return number === this.next.number && hash === this.next.hash;
    const at = HASH_BYTES * (this.count - (number - this.next.number));
    return at >= 0 && toHex(this.hashes.subarray(at, at + HASH_BYTES)) === hash;
  }
}

export class Expiry {
  private readonly toCheckpoint?: Way;
  private judged?: { finalized: Header; endSlot: number; isCovered: boolean };

  constructor(
    private readonly clock: Clock,
    private readonly tree: BlockTree,
    private readonly trust?: Trust,
  ) {
    this.toCheckpoint = trust?.checkpoint && new Way(trust.checkpoint.hash);
  }

  /** Only while the checkpoint has effect. */
  get way(): Way | undefined {
    const { endSlot = -Infinity } = this.trust?.checkpoint ?? {};
    return this.clock.latestSlot < endSlot ? this.toCheckpoint : undefined;
  }

  get hasExpired(): boolean {
    const { endSlot, isCovered } = this.finalized;
    return this.clock.latestSlot >= endSlot && !(isCovered && this.way);
  }

  /** Whether the headers have been followed from the checkpoint down to F, and lead there. */
  get knowsWay(): boolean {
    return !!this.way?.has(this.tree.finalized.header);
  }

  /** `SLOT` in the checkpoint that this node gives to others. */
  get slotText(): string {
    const { endSlot } = this.finalized;
    return endSlot === Infinity ? "never" : String(Math.min(endSlot, LAST_SLOT));
  }

  /** Whether a block, live or not, is worth having. */
  allowsHeader(header: Pick<Header, "hash" | "number">): boolean {
    return !this.hasExpired || (this.knowsWay && this.way!.has(header));
  }

  /** Whether a live block may get a mark, and its mark counts. */
  allows(block: TreeBlock): boolean {
    if (this.allowsHeader(block.header)) return true;
    return !!this.way && !!this.tree.live.get(this.trust!.checkpoint!.hash)?.reaches(block);
  }

  private get finalized() {
    const { trust } = this;
    const finalized = this.tree.finalized.header;
    if (this.judged?.finalized !== finalized) {
      const endSlot = finalized.slot + (trust?.lockOf(finalized) ?? Infinity);
      const isCovered = !!trust?.checkpoint && trust.isFinal(trust.checkpoint.hash);
      this.judged = { finalized, endSlot, isCovered };
    }
    return this.judged;
  }
}
