/**
 * All that a node keeps of the chain: its blocks here, under readable names, and their states in
 * states.ts. No final block is pruned.
 */

import { Body, Hash, Header, withHashesOf, type Block, type Params } from "../core/codec/block.js";
import { byteLength, decode, struct, type Codec } from "../core/codec/scale.js";
import { Justification } from "../core/codec/votes.js";
import { DiskFault } from "../disk.js";
import { Recent } from "../core/recent.js";
import type { Update } from "../core/trie/edit.js";
import type { Trie } from "../core/trie/trie.js";
import { Database } from "./database.js";
import { loadState, readGenesis } from "./genesis.js";
import { States } from "./states.js";

/** Kept for a valid block: the last change block at or below it, and which code executed it. */
const Verdict = struct({ change: Hash, executedBy: Hash });

const ADVICE = "Delete that folder, and no other, and the node will fetch the chain again";

export interface StoreOptions {
  /** Without it, writes survive the process but perhaps not the machine. */
  durable: boolean;
  /** Names the running code. Its verdicts on blocks above F are the only ones believed (D1). */
  executedBy: Hash;
}

export class ChainStore {
  readonly params: Params;
  readonly states: States;
  /** Each pass of sync compares every peer's last Status with these. */
  private readonly finalHashes = new Recent<Hash, number>(64);
  private readonly headers = new Recent<Header>(500_000, ({ bytes }) => 1000 + 4 * bytes.length);
  private readonly bodies = new Recent<Body>(
    2 ** 22,
    (body) => 250 * body.length + byteLength(body) + 500,
  );
  finalized: Header;

  private constructor(
    readonly database: Database,
    readonly genesis: Header,
    private readonly executedBy: Hash,
  ) {
    this.params = genesis.params!;
    this.states = new States(database, (hash) => this.isValid(hash), this.params);
    this.finalized = this.read(Header, "finalized") ?? genesis;
  }

  /** Loads the genesis file, unless the folder holds that chain. */
  static async open(directory: string, file: string, { durable, executedBy }: StoreOptions) {
    const database = await Database.open(directory, durable, ADVICE);
    try {
      const store = new ChainStore(database, readGenesis(file), executedBy);
      await store.states.check();
      await store.load(file);
      return store;
    } catch (error) {
      await database.close();
      if (error instanceof DiskFault) throw error;
      throw new Error(`cannot use the genesis file with ${directory}: ${(error as Error).message}`);
    }
  }

  private async load(file: string): Promise<void> {
    const { genesis, database } = this;
    const held = this.read(Hash, "number/0");
    if (held === genesis.hash) return;
    if (held) throw new Error(`the folder holds another chain, whose genesis is ${held}`);
    const address = await loadState(file, genesis, database, this.states);
    // These come last, so a load that was cut short starts again.
    this.putValid({ header: genesis, body: [] }, { address, pages: new Map() });
    this.states.isArchive = false;
    this.write(Hash, "number/0", genesis.hash);
    await database.flush();
  }

  header(hash: Hash): Header | undefined {
    return this.headers.obtain(hash, () => this.partOf(hash, Header, "header"));
  }

  /** For a block that is known to be finalized. It leaves the cache to newer ones. */
  finalHeader(hash: Hash): Header {
    return this.require(Header, `header/${hash}`);
  }

  body(hash: Hash): Body | undefined {
    return this.bodies.obtain(hash, () => this.partOf(hash, Body, "body"));
  }

  /** Damage can also hide a key, and "there is none" would then be a wrong answer. */
  private partOf<T>(hash: Hash, codec: Codec<T>, part: string): T | undefined {
    const key = `${part}/${hash}`;
    return this.database.get(`valid/${hash}`) ? this.require(codec, key) : this.read(codec, key);
  }

  justification(hash: Hash): Justification | undefined {
    return this.read(Justification, `justification/${hash}`);
  }

  finalizedHash(number: number): Hash | undefined {
    if (number === this.finalized.number) return this.finalized.hash;
    if (number > this.finalized.number) return undefined;
    return this.finalHashes.obtain(number, () => this.require(Hash, `number/${number}`));
  }

  /** Whether the block was executed and found valid, so that its state is held. */
  isValid(hash: Hash): boolean {
    if (this.read(Verdict, `valid/${hash}`)?.executedBy === this.executedBy) return true;
    const header = this.header(hash);
    return !!header && this.finalizedHash(header.number) === hash;
  }

  /** The last change block at or below a valid block. Its set authors that block's children (B2). */
  lastChange(hash: Hash): Header {
    return this.header(this.require(Verdict, `valid/${hash}`).change)!;
  }

  /** The state of a valid block. */
  state(header: Header): Trie {
    return this.states.of(header);
  }

  putHeader(header: Header): void {
    this.write(Header, `header/${header.hash}`, header);
  }

  putBody(hash: Hash, body: Body): void {
    // One that is cached has been written.
    this.bodies.obtain(hash, () => {
      const written = this.database.write(Body, `body/${hash}`, body);
      // A copy, since it may be a small part of a large message.
      return withHashesOf(body, decode(Body, written));
    });
  }

  /** Resolves once the body is on disk, with all that was written before it. */
  flushBody(hash: Hash): Promise<void> {
    return this.database.flushKey(`body/${hash}`);
  }

  /** With its state, unless that was stored for good. Its descendants must be forgotten too. */
  forget(hash: Hash): void {
    if (this.states.canDrop(hash)) this.states.drop(hash);
    else if (this.database.get(`valid/${hash}`)) return;
    for (const part of ["valid", "header", "body"]) this.database.delete(`${part}/${hash}`);
    this.headers.delete(hash);
    this.bodies.delete(hash);
  }

  putValid({ header, body }: Block, update: Pick<Update, "address" | "pages">): void {
    const { hash: change } = header.announcement ? header : this.lastChange(header.parentHash);
    this.states.put(header, update, !this.database.get(`valid/${header.hash}`));
    this.putHeader(header);
    this.putBody(header.hash, body);
    this.write(Verdict, `valid/${header.hash}`, { change, executedBy: this.executedBy });
  }

  /** Makes F a valid block that is F or descends from it. */
  finalize(hash: Hash, justification?: Justification): void {
    const branch: Header[] = [];
    let header = this.isValid(hash) ? this.header(hash) : undefined;
    while (header && header.number > this.finalized.number) {
      branch.push(header);
      header = this.header(header.parentHash);
    }
    if (header?.hash !== this.finalized.hash) {
      throw new Error(`block ${hash} is not a valid descendant of the last finalized block`);
    }
    for (const block of branch) this.write(Hash, `number/${block.number}`, block.hash);
    if (justification) this.write(Justification, `justification/${hash}`, justification);
    this.finalized = branch.at(0) ?? header;
    this.write(Header, "finalized", this.finalized);
    this.states.keepUpTo(this.finalized.number);
  }

  /** Callers keep records of their own under `record/`. */
  read<T>(codec: Codec<T>, key: string): T | undefined {
    return this.database.read(codec, key);
  }

  write<T>(codec: Codec<T>, key: string, value: T): void {
    this.database.write(codec, key, value);
  }

  private require<T>(codec: Codec<T>, key: string): T {
    const value = this.read(codec, key);
    if (value === undefined) throw this.database.damage(`${key} is missing`);
    return value;
  }
}
