/**
 * All that a node keeps of the chain. Trie entries are stored under their 32-byte hashes, and
 * everything else under a readable name. Nothing is ever pruned.
 */

import { Body, Hash, Header, type Block, type Key, type Params } from "../codec/block.js";
import { decode, encode, type Codec } from "../codec/scale.js";
import { Justification } from "../codec/votes.js";
import { Recent } from "../recent.js";
import type { Update } from "../trie/edit.js";
import { Nodes, Trie } from "../trie/trie.js";
import { Database } from "./database.js";
import { GenesisFile } from "./genesis.js";

export class ChainStore {
  readonly params: Params;
  private readonly nodes: Nodes;
  private readonly headers = new Recent<Header>(500_000, ({ bytes }) => 1000 + 4 * bytes.length);
  private readonly states = new Recent<Trie>(16);
  private lastFinalized: Header;

  private constructor(
    private readonly database: Database,
    readonly genesis: Header,
  ) {
    this.params = genesis.params!;
    this.nodes = new Nodes((hash) => database.get(hash));
    this.lastFinalized = this.read(Header, "finalized") ?? genesis;
  }

  /** Loads the genesis file, given by its path or its bytes, unless the folder holds that chain. */
  static async open(directory: string, genesis: string | Buffer, durable = true) {
    const file = new GenesisFile(genesis);
    let database: Database | undefined;
    try {
      database = await Database.open(directory, durable);
      return await ChainStore.load(database, file).catch((error: Error) => {
        throw new Error(`cannot use the genesis file with ${directory}: ${error.message}`);
      });
    } catch (error) {
      await database?.close();
      throw error;
    } finally {
      file.close();
    }
  }

  private static async load(database: Database, file: GenesisFile): Promise<ChainStore> {
    const genesis = file.readHeader();
    const store = new ChainStore(database, genesis);
    const held = store.finalizedHash(0);
    if (held === genesis.hash) return store;
    if (held) throw new Error(`the folder holds another chain, whose genesis is ${held}`);
    await file.loadState(genesis, database, store.nodes);
    // These come last, so a load that was cut short starts again.
    store.putValid({ header: genesis, body: [] }, new Map());
    store.write(Hash, "number/0", genesis.hash);
    await store.sync();
    return store;
  }

  get finalized(): Header {
    return this.lastFinalized;
  }

  header(hash: Hash): Header | undefined {
    return this.headers.obtain(hash, () => this.read(Header, `header/${hash}`));
  }

  body(hash: Hash): Body | undefined {
    return this.read(Body, `body/${hash}`);
  }

  justification(hash: Hash): Justification | undefined {
    return this.read(Justification, `justification/${hash}`);
  }

  finalizedHash(number: number): Hash | undefined {
    return this.read(Hash, `number/${number}`);
  }

  /** Whether the block was executed and found valid, so that its state is held. */
  isValid(hash: Hash): boolean {
    return this.database.get(`valid/${hash}`) !== undefined;
  }

  /** The set that authors the children of a valid block (B2). */
  authorSet(hash: Hash): Key[] {
    return this.header(this.read(Hash, `valid/${hash}`)!)!.announcement!;
  }

  /** The state of a valid block. */
  state({ stateRoot }: Header): Trie {
    return this.states.obtain(stateRoot, () => new Trie(stateRoot, this.nodes));
  }

  putHeader(header: Header): void {
    this.write(Header, `header/${header.hash}`, header);
  }

  putBody(hash: Hash, body: Body): void {
    this.write(Body, `body/${hash}`, body);
  }

  putValid({ header, body }: Block, entries: Update["entries"]): void {
    const change = header.announcement
      ? header.hash
      : this.read(Hash, `valid/${header.parentHash}`);
    if (!change) throw new Error(`the parent of block ${header.hash} is not valid`);
    entries.forEach((entry, hash) => this.database.put(hash, entry));
    this.putHeader(header);
    this.putBody(header.hash, body);
    this.write(Hash, `valid/${header.hash}`, change);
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
    this.lastFinalized = branch.at(0) ?? header;
    this.write(Header, "finalized", this.lastFinalized);
  }

  /** A record whose meaning is the caller's, such as a snapshot of consensus. */
  get(name: string): Buffer | undefined {
    return this.database.get(`record/${name}`);
  }

  put(name: string, value: Buffer | null): void {
    this.database.put(`record/${name}`, value);
  }

  /** Resolves once every earlier write is durable. */
  sync(): Promise<void> {
    return this.database.flush();
  }

  /** Waits for the disk if it has fallen behind. */
  keepUp(): Promise<void> {
    return this.database.keepUp();
  }

  close(): Promise<void> {
    return this.database.close();
  }

  private read<T>(codec: Codec<T>, key: string): T | undefined {
    const value = this.database.get(key);
    return value && decode(codec, value);
  }

  private write<T>(codec: Codec<T>, key: string, value: T): void {
    this.database.put(key, encode(codec, value));
  }
}
