/** The operations on a chain (C4). */

import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { Chain } from "../chain/chain.js";
import type { TracedCall } from "../core/execution/execution.js";
import { authorIfPasses } from "../core/execution/schedule.js";
import { drawFor } from "../core/execution/stake.js";
import { ChainStore } from "../chain/store.js";
import type { Substitute } from "../core/execution/substitutes.js";
import {
  Block,
  isBodyOf,
  hashIn,
  sealHeader,
  Transaction,
  Witness,
  ZERO_HASH,
} from "../core/codec/block.js";
import type { Body, Hash, Header } from "../core/codec/block.js";
import { decode, EMPTY, encode, fromHex, natural, toHex, tryDecode } from "../core/codec/scale.js";
import { KeyPair } from "../core/crypto.js";
import { finish } from "../steps.js";
import { Recording } from "../core/trie/proof.js";
import { keyAfter } from "../core/trie/trie.js";
import { listOf, result, substitutesIn, text, traceFor, type Request } from "./request.js";

/** Benchmarks time larger blocks here. */
const MAX_REHEARSED = 1000;
const STORE_OPTIONS = { durable: false, executedBy: ZERO_HASH };

/** One `init`, and all that follows it. */
export class ChainSession {
  chain!: Chain;
  private readonly temporary = mkdtempSync(join(tmpdir(), "ordo-"));
  private directory = join(this.temporary, "chain");
  private file = join(this.temporary, "genesis");
  private substitutes: Substitute[] = [];
  private pairs: KeyPair[] = [];
  /** Blocks already seen to descend from F, so that a long branch is walked only once. */
  private readonly aboveFinalized = new Set<Hash>();

  private get store(): ChainStore {
    if (!this.chain) throw new Error("there is no chain: the last init failed");
    return this.chain.store;
  }

  async init(request: Request) {
    if (request.genesis == null) this.file = text(request.genesis_file);
    else writeFileSync(this.file, fromHex(request.genesis));
    if (request.dir != null) this.directory = text(request.dir);
    this.substitutes = substitutesIn(request);
    this.pairs = listOf(request.seeds, (seed) => new KeyPair(fromHex(seed)));
    await this.open();
    const { genesis, finalized } = this.store;
    return { hash: genesis.hash, root: genesis.stateRoot, finalized: finalized.hash };
  }

  async reopen() {
    await this.store.database.close();
    await this.open();
    return {};
  }

  async close(): Promise<void> {
    await this.chain?.store.database.close();
    rmSync(this.temporary, { recursive: true, force: true });
  }

  private async open(): Promise<void> {
    this.chain = new Chain(
      await ChainStore.open(this.directory, this.file, STORE_OPTIONS),
      this.substitutes,
      true,
    );
  }

  async build(request: Request) {
    const parent = this.extensible(hashIn(request.parent));
    const slot = natural(request.slot);
    const rank = natural(request.rank);
    const candidates = listOf(request.transactions, (it) => decode(Transaction, fromHex(it)));
    if (!parent) throw new Error("the parent is not known, or is below the last finalized block");
    if (slot <= parent.slot || slot >= 2 ** 48) throw new Error("the slot is out of range");
    const author = this.chain.authorOf({ parentHash: parent.hash, slot, rank });
    const pair = this.pairs.find(({ key }) => key === author);
    if (!pair) throw new Error("the author's seed was not given");

    const draw = drawFor(this.store.state(parent), this.store.genesis.hash, slot, pair);
    await this.rehearseSome(parent, candidates);
    const draft = await this.chain.build({ parent, slot, rank, author, draw }, candidates);
    if (draft.verdict === "rejected") return draft;
    const block = { header: sealHeader(draft.header, pair), body: draft.body };
    this.chain.commit(draft, block.header);
    // A trace is that of importing, without the candidates that were left out.
    const calls = traceFor<TracedCall>(request);
    const verdict = calls ? await this.chain.import(block, pair.key, calls) : draft;
    return { ...result(block.header, verdict, calls), block: toHex(encode(Block, block)) };
  }

  async import(request: Request) {
    const calls = traceFor<TracedCall>(request);
    const rejected = (rule: string) => ({ verdict: "rejected", rule, calls });
    const block = tryDecode(Block, fromHex(request.block));
    if (!block) return rejected("decode");
    const parent = this.extensible(block.header.parentHash);
    if (!parent) return rejected("parent");
    const set = this.store.lastChange(parent.hash).announcement!;
    const author = authorIfPasses(this.store.genesis, set, parent, block.header);
    if (!author) return rejected("header");
    if (!isBodyOf(block.header, block.body)) return rejected("body");
    await this.rehearseSome(parent, block.body);
    return result(block.header, await this.chain.import(block, author, calls), calls);
  }

  /** As a node might have: none, all, or most in another order, and perhaps their state too. So vectors test each way. */
  private async rehearseSome(parent: Header, body: Body): Promise<void> {
    const lot = parseInt(parent.hash.slice(-6), 16);
    if (lot % 4 === 0 || body.length > MAX_REHEARSED) return;
    const cut = lot % 4 === 1 ? body.length : (lot >> 2) % (body.length + 1);
    await this.chain.rehearse(parent, [...body.slice(cut + 1), ...body.slice(0, cut)]);
    if (lot % 3 > 0) await this.chain.makeHeadStart(parent);
  }

  finalize(request: Request) {
    this.store.finalize(hashIn(request.hash));
    this.aboveFinalized.clear();
    return {};
  }

  read(request: Request) {
    const state = this.store.state(this.known(request.at));
    const values = listOf(request.keys, fromHex).map((key) => state.get(key));
    return { values: values.map((value) => value && toHex(value)) };
  }

  keys(request: Request) {
    const count = natural(request.count);
    const from = request.after == null ? EMPTY : keyAfter(fromHex(request.after));
    const keys = [];
    for (const key of this.store.state(this.known(request.at)).keys(from)) {
      if (keys.length === count) break;
      keys.push(toHex(key));
    }
    return { keys };
  }

  prove(request: Request) {
    const recording = new Recording(this.store.state(this.known(request.at)));
    for (const key of listOf(request.keys, fromHex)) recording.trie.get(key);
    return { proof: recording.proof().map(toHex) };
  }

  witness(request: Request) {
    const block = decode(Block, fromHex(request.block));
    this.known(block.header.parentHash);
    return { witness: toHex(encode(Witness, finish(this.chain.witnessing(block)))) };
  }

  private known(field: unknown): Header {
    const hash = hashIn(field);
    const header = this.store.header(hash);
    if (header && this.store.finalizedHash(header.number) === hash) return header;
    if (this.extensible(hash)) return header!;
    throw new Error(`block ${hash} is not known`);
  }

  /** The block, if it is F or descends from it. A session stores only valid blocks. */
  private extensible(hash: Hash): Header | undefined {
    const { store, aboveFinalized } = this;
    let ancestor = store.header(hash);
    while (ancestor && ancestor.hash !== store.finalized.hash) {
      if (aboveFinalized.has(ancestor.hash)) break;
      if (ancestor.number <= store.finalized.number) return undefined;
      ancestor = store.header(ancestor.parentHash);
    }
    if (!ancestor || !store.isValid(hash)) return undefined;
    aboveFinalized.add(hash);
    return store.header(hash);
  }
}
