import type { Signer } from "../../attacks/protocol/transactions.js";
import { type Hex, unhex } from "../../history/scale.js";
import { decodeHeader, encodeHeader, type Header } from "../common/headers.js";
import type { Transaction } from "../common/program.js";
import { now } from "../common/time.js";
import { everyone, genesis } from "./genesis.js";
import type { Machine } from "./machine.js";

interface Block extends Header {
  body?: Transaction[];
  /** The bytes of one small transaction in it. */
  sample?: Hex;
}

interface Want {
  tries: number;
  /** The node that showed it, which is asked first. */
  source?: Machine;
  notBefore?: number;
}

/** What the clients together have seen of the chain. It steers them, and judges nothing. */
class ChainView {
  readonly blocks = new Map<Hex, Block>();
  /** Every block, in the order of first sight. */
  readonly seen: Hex[] = [];
  /** The finalized chain, as far as its bodies are here. */
  readonly chain: Hex[] = [genesis.hash];
  /** The blocks whose bodies the record still needs. */
  readonly wanted = new Map<Hex, Want>();
  private members: Hex[];

  constructor() {
    const header = decodeHeader(unhex(genesis.header));
    this.blocks.set(header.hash, { ...header, body: [] });
    this.seen.push(header.hash);
    this.members = header.set!;
  }

  get height(): number {
    return this.chain.length - 1;
  }

  isSeated(key: Signer | undefined): boolean {
    return !!key && this.members.includes(key.id);
  }

  see(header: Header, source?: Machine): Block {
    if (!this.blocks.has(header.hash)) {
      this.blocks.set(header.hash, header);
      this.seen.push(header.hash);
    }
    const block = this.blocks.get(header.hash)!;
    if (!block.body) this.want(block.hash, source);
    if (block.number > 0 && !this.blocks.has(block.parent)) this.want(block.parent, source);
    return block;
  }

  seeJson(json: any, source?: Machine): Block {
    return this.see(decodeHeader(encodeHeader(json)), source);
  }

  /** Extends the finalized chain to this block, once every body on the way is here. */
  follow(hash: Hex): void {
    const route: Block[] = [];
    let block = this.blocks.get(hash);
    while (block?.number !== this.height) {
      if (!block || block.number < this.height) return;
      if (!block.body) return this.want(block.hash);
      route.unshift(block);
      block = this.blocks.get(block.parent);
    }
    route.forEach((it) => this.finalize(it));
  }

  /** The last nonce of this sender in the finalized blocks up to that number. */
  lastNonce({ id }: Signer, number: number): number | undefined {
    const bodies = this.chain.slice(0, number + 1).flatMap((hash) => this.blocks.get(hash)!.body!);
    return bodies.findLast(({ sender }) => sender === id)?.nonce;
  }

  private want(hash: Hex, source?: Machine): void {
    if (!this.wanted.has(hash)) this.wanted.set(hash, { tries: 0, source });
  }

  private finalize({ hash, set, body }: Block): void {
    this.chain.push(hash);
    this.members = set ?? this.members;
    for (const { sender, nonce } of body!) {
      const user = everyone.find(({ id }) => id === sender);
      if (!user) continue;
      user.finalNonce = nonce! + 1;
      user.movedAt = now();
      user.attempts.delete(nonce!);
    }
  }
}

export const view = new ChainView();
