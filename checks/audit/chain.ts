// Every block that the record shows, orphans included, each with the state that the model gives it.

import type { Hex, State } from "../clients/repository.js";
import { announcementOf, hashOf, type Header, Reader } from "./formats.js";
import { accountKey, accountValue, apply, ENDOWMENT, nonceIn } from "./ledger.js";
import type { History, Setup, Signed, Source, Start } from "./record.js";

export interface Block {
  hash: Hex;
  number: number;
  header: Header;
  body: Hex[];
  parent?: Block;
  /** Only the users' accounts and items. */
  state: State;
  /** Of the program in this block's state. */
  version: number;
  upgradeAt?: number;
  /** The set that finalizes this block's children. */
  set: { id: number; members: Hex[] };
  /** Transactions that had no right to be here. */
  intruders: Hex[];
  /** Those whose call failed. */
  failures: Hex[];
}

/** A node said, at some time, that a block is final. */
export interface Claim extends Source {
  hash: Hex;
  at: number;
}

export class Chain {
  readonly setup: Setup;
  readonly blocks = new Map<Hex, Block>();
  readonly transactions: Map<Hex, Signed>;
  readonly claims: Claim[];
  /** The ancestry of the highest claim, by number. */
  readonly final: Block[] = [];
  private readonly starts: Start[];
  private readonly rises = new Map<string, { at: number; number: number }[]>();

  constructor(history: History) {
    [this.setup] = history.all("setup");
    this.starts = history.all("start");
    this.transactions = new Map(history.all("signed").map((signed) => [signed.hex, signed]));
    const served = history.answers("chain_getBlock").map((call) => call.result.block);
    for (const { header, extrinsics } of served.sort((a, b) => a.header.number - b.header.number)) {
      this.place(header, extrinsics);
    }

    this.claims = claimsIn(history).sort((a, b) => a.at - b.at);
    let top = this.blocks.get(this.setup.genesisHash);
    for (const { node, at, hash } of this.claims) {
      const block = this.blocks.get(hash);
      if (!block) continue;
      if (block.number > top!.number) top = block;
      const rises = this.rises.get(node) ?? [];
      if (block.number > (rises.at(-1)?.number ?? 0)) rises.push({ at, number: block.number });
      this.rises.set(node, rises);
    }
    for (; top; top = top.parent) this.final.unshift(top);
  }

  isFinal(block?: Block): block is Block {
    return block !== undefined && this.final[block.number] === block;
  }

  /** The highest block that the node had called final before that time, in any life. */
  floor(node: string, time: number): number {
    return this.rises.get(node)?.findLast(({ at }) => at < time)?.number ?? 0;
  }

  startOf({ node, life }: Source): Start {
    return this.starts.find((start) => start.node === node && start.life === life)!;
  }

  endOf({ node, life }: Source): number {
    return this.startOf({ node, life: life + 1 })?.at ?? Infinity;
  }

  descends(block: Block | undefined, ancestor: Block): boolean {
    while (block && block.number > ancestor.number) block = block.parent;
    return block === ancestor;
  }

  private place(header: Header, body: Hex[]): void {
    const hash = hashOf(header);
    const parent = this.blocks.get(header.parentHash);
    if (this.blocks.has(hash) || (!parent && hash !== this.setup.genesisHash)) return;
    const members = announcementOf(header);
    const id = parent ? parent.set.id + 1 : new Reader(hash).unsigned(6);
    const endowed = (user: Hex): [Hex, Hex] => [accountKey(user), accountValue(0, ENDOWMENT)];
    const block: Block = {
      ...{ hash, number: Number(header.number), header, body, parent, intruders: [], failures: [] },
      state: new Map(parent?.state ?? this.setup.users.map(endowed)),
      version: parent?.version ?? 1,
      upgradeAt: parent?.upgradeAt,
      set: members ? { id, members } : parent!.set,
    };
    body.forEach((hex) => this.execute(block, hex));
    if (block.upgradeAt === block.number) block.version = 2;
    this.blocks.set(hash, block);
  }

  private execute(block: Block, hex: Hex): void {
    const signed = this.transactions.get(hex);
    if (!signed || signed.forged) {
      block.intruders.push(hex);
    } else if (signed.deed.op === "upgrade") {
      if (signed.deed.at > block.number) block.upgradeAt = signed.deed.at;
    } else if (this.setup.users.includes(signed.sender)) {
      if (signed.nonce !== nonceIn(block.state, signed.sender)) block.intruders.push(hex);
      if (!apply(block.state, signed, block.version)) block.failures.push(hex);
    }
  }
}

function claimsIn(history: History): Claim[] {
  const claims: Claim[] = [];
  for (const { node, life, got, method, result } of history.answers(
    "chain_getFinalizedHead",
    "tessera_status",
  )) {
    const hash = method === "tessera_status" ? result.finalized.hash : result;
    claims.push({ node, life, at: got, hash });
  }
  for (const { node, life, method, notices } of history.all("stream")) {
    for (const { at, result } of notices) {
      const hash = method === "chain_subscribeFinalizedHeads" ? hashOf(result) : result.finalized;
      if (hash) claims.push({ node, life, at, hash });
    }
  }
  return claims;
}
