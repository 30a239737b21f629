// Times blocks in the clients' conformance targets, with no network. One process builds each block,
// and others, which have not seen its transactions, import and finalize it: for each client, one that is
// timed, and one whose writes are counted.

import { createWriteStream, mkdtempSync, readdirSync, rmSync, statSync } from "node:fs";
import { tmpdir } from "node:os";
import { pipeline } from "node:stream/promises";
import { setTimeout as sleep } from "node:timers/promises";
import { CODE, genesisHeader, PRESET } from "../../clients/genesis.js";
import type { Random } from "../../clients/random.js";
import type { Client } from "../../clients/repository.js";
import { type BuiltBlock, Outcome, Target } from "../../clients/target.js";
import { account, person, stored } from "../../clients/wallet.js";
import { blake256 } from "../../history/crypto.js";
import { readBlock } from "../../history/formats.js";
import { Trie } from "../../history/ledger/trie.js";
import { concat, Cursor, hex, type Hex, prefixed, unhex } from "../../history/scale.js";
import { accountKey, call, type Sender, Signer, TSR } from "../protocol/transactions.js";
import { NotStaged } from "./scene.js";

export const SLOT_MILLIS = 6000;
/** A process that has written nothing for this long has no compaction under way. */
const REST_MILLIS = 100;
const FUNDS = 10n ** 9n * TSR;
const SIZES = {
  full: { accounts: 100_000, transactions: PRESET.maxTransactions, repeats: 3, warmUps: 5 },
  short: { accounts: 100, transactions: 16, repeats: 1, warmUps: 0 },
};

export interface BlockAttack {
  name: string;
  summary: string;
  /** Blocks that are measured, and held to no limit. */
  unjudged?: string[];
  build(bench: Bench): Promise<void>;
}

export interface BenchSettings {
  /** The folder that holds `kestrel` and `ordo`. */
  programs: string;
  /** The program that those were shipped with. */
  code: Hex;
  ranks: number;
  clients: Client[];
  random: Random;
  isShort: boolean;
}

export interface Cost {
  millis: number;
  /** All that was written, which for some databases is mostly the rewriting of older data. */
  diskBytes: number;
  /** What the database's folder grew by, once it was at rest. */
  keptBytes: number;
}

/** A block's cost to one client, beside that of the blocks of transfers just before it. */
export interface Row extends Cost {
  block: string;
  client: Client;
  transactions: number;
  fuel: number;
  worstMillis: number;
  transfers?: Cost;
}

export type Offer = [sender: Sender, call: Buffer];

export class Bench {
  readonly rows: Row[] = [];
  readonly notStaged: string[] = [];
  readonly size;
  /** One for each transaction of a block. */
  readonly senders: Signer[];
  readonly idleAccounts: Hex[];
  readonly builder: Target;
  genesis!: Hex;
  private readonly folder = mkdtempSync(`${tmpdir()}/tessera-attack-`);
  private readonly importers: Target[];
  /** These reopen their databases after each block, so that none of its writes is put off. */
  private readonly writers: Target[];
  private readonly nonces = new Map<Hex, number>();
  private readonly removeFolder = () =>
    rmSync(this.folder, { recursive: true, force: true, maxRetries: 5 });
  private head!: Hex;
  private slot = 0;
  private chains = 0;

  constructor(readonly settings: BenchSettings) {
    const { random, programs, clients } = settings;
    this.size = SIZES[settings.isShort ? "short" : "full"];
    this.senders = times(this.size.transactions, () => new Signer(random.bytes(32)));
    this.idleAccounts = times(this.size.accounts, () => random.bytes(32));
    const start = (client: Client) => new Target(client, `${programs}/${client}`);
    this.builder = start("ordo");
    this.importers = clients.map(start);
    this.writers = clients.map(start);
    process.on("exit", this.removeFolder);
  }

  /** Starts a chain with these pairs, on which these accounts are funded as well as the usual ones. */
  async begin(pairs: Iterable<[Hex, Buffer]>, funded: Sender[] = []): Promise<void> {
    const validator = person("validator");
    const [paramsKey, params] = stored("system.params", {
      ...PRESET,
      ranks: this.settings.ranks,
      slotMillis: SLOT_MILLIS,
    });
    const balance = unhex(account(validator.id, FUNDS)[1]);
    const ids = [...this.idleAccounts, ...[...this.senders, ...funded].map(({ id }) => id)];
    const state = new Map([
      [paramsKey, unhex(params)],
      [CODE, unhex(this.settings.code)],
      ...ids.map((id): [Hex, Buffer] => [accountKey(id), balance]),
      ...pairs,
    ]);
    const keys = [...state.keys()].sort();
    const root = keys.reduce((trie, key) => trie.with(key, state.get(key)), new Trie()).root();
    const header = unhex(genesisHeader([validator], params, root));
    const file = `${this.folder}/genesis.bin`;
    await pipeline(
      function* () {
        yield concat(Buffer.from("TSRG"), prefixed(header));
        for (const key of keys) yield concat(prefixed(unhex(key)), prefixed(state.get(key)!));
      },
      createWriteStream(file, { highWaterMark: 2 ** 20 }),
    );

    const oldFolders = this.writers.map((writer) => this.folderOf(writer));
    this.chains++;
    const init = (target: Target) => {
      const dir = this.writers.includes(target) ? this.folderOf(target) : undefined;
      return target.ask("init", { genesis_file: file, seeds: [validator.seed], dir });
    };
    await Promise.all(this.targets().map(init));
    for (const folder of oldFolders) rmSync(folder, { recursive: true, force: true });
    this.genesis = this.head = hex(blake256(header));
    this.nonces.clear();
  }

  /** Lets each client compile what it will, before anything is timed. */
  async warmUp(): Promise<void> {
    for (let left = this.size.warmUps; left > 0; left--) await this.addCalls(this.transfers());
  }

  fromEachSender(make: (sender: Signer) => Buffer, count = Infinity): Offer[] {
    return this.senders.slice(0, count).map((sender) => [sender, make(sender)]);
  }

  payment(): Buffer {
    return call.transfer(this.settings.random.pick(this.idleAccounts), TSR);
  }

  /** Times blocks of as many of these calls as fit, each just after a block of transfers. */
  async compare(name: string, offers: () => Offer[], outcome = Outcome.Succeeded): Promise<void> {
    await this.repeat(name, async () => {
      const { costs: transfers } = await this.addCalls(this.transfers());
      return { ...(await this.addCalls(offers(), outcome)), transfers };
    });
  }

  /** Times blocks of these transactions, on a chain that cannot hold transfers. */
  async time(name: string, transactions: Hex[]): Promise<void> {
    await this.repeat(name, () => this.add(transactions, Outcome.Succeeded));
  }

  /** Adds a block of those that fit. */
  async addCalls(offers: Offer[], outcome = Outcome.Succeeded) {
    const next = new Map(this.nonces);
    const transactions = offers.map(([sender, action]) => {
      const nonce = next.get(sender.id) ?? 0;
      next.set(sender.id, nonce + 1);
      return sender.transaction(this.genesis, nonce, action);
    });
    const added = await this.add(transactions, outcome);
    for (const [index, [{ id }]] of offers.entries()) {
      if (added.body.has(transactions[index])) this.nonces.set(id, (this.nonces.get(id) ?? 0) + 1);
    }
    return added;
  }

  async close(): Promise<void> {
    await Promise.all(this.targets().map((target) => target.close()));
    process.off("exit", this.removeFolder);
    this.removeFolder();
  }

  private targets(): Target[] {
    return [this.builder, ...this.importers, ...this.writers];
  }

  private folderOf(writer: Target): string {
    return `${this.folder}/${writer.client}-${this.chains}`;
  }

  private transfers(): Offer[] {
    return this.fromEachSender(() => this.payment());
  }

  private async repeat(
    block: string,
    run: () => Promise<Awaited<ReturnType<Bench["add"]>> & { transfers?: Cost[] }>,
  ) {
    const runs = [];
    try {
      while (runs.length < this.size.repeats) runs.push(await run());
    } catch (error) {
      if (!(error instanceof NotStaged)) throw error;
      return void this.notStaged.push(`${block}: ${error.message}`);
    }
    const [{ transactions, fuel, transfers }] = runs;
    for (const [index, { client }] of this.importers.entries()) {
      const costs = runs.map(({ costs }) => costs[index]);
      this.rows.push({
        ...{ block, client, transactions, fuel },
        ...typical(costs),
        worstMillis: Math.max(...costs.map(({ millis }) => millis)),
        transfers: transfers && typical(runs.map((run) => run.transfers![index])),
      });
    }
  }

  private async add(candidates: Hex[], outcome: Outcome) {
    const built = await this.builder.build(this.head, ++this.slot, candidates);
    const { block, hash, receipts } = built;
    if (receipts.length === 0) throw new NotStaged("no transaction was admitted");
    if (receipts.some((receipt) => receipt.outcome !== outcome)) {
      throw new NotStaged("a call did not end as it was meant to");
    }
    await this.builder.ask("finalize", { hash });
    this.head = hash;

    const millis: number[] = [];
    for (const importer of this.importers) {
      const began = performance.now();
      await takeIn(importer, built);
      millis.push(performance.now() - began);
    }
    const costs = await Promise.all(
      this.writers.map(async (writer, index): Promise<Cost> => {
        const folder = this.folderOf(writer);
        const [written, size] = [writer.bytesWritten(), sizeOf(folder)];
        await takeIn(writer, built);
        await writer.ask("reopen", {});
        const diskBytes = writer.bytesWritten() - written;
        await comeToRest(writer);
        return { millis: millis[index], diskBytes, keptBytes: sizeOf(folder) - size };
      }),
    );
    const used = receipts.reduce((sum, one) => sum + one.admit_fuel + one.dispatch_fuel, 0);
    const body = new Set(
      Cursor.decode(unhex(block), readBlock)!.body!.map(({ bytes }) => hex(bytes)),
    );
    return {
      costs,
      body,
      transactions: receipts.length,
      fuel: built.begin_fuel + used + built.end_fuel,
    };
  }
}

export function times<T>(count: number, make: (index: number) => T): T[] {
  return Array.from({ length: count }, (_, index) => make(index));
}

async function takeIn(target: Target, { block, hash }: BuiltBlock): Promise<void> {
  const { verdict, rule } = await target.ask("import", { block });
  if (verdict !== "valid") throw new Error(`${target.client} rejects Ordo's block by ${rule}`);
  await target.ask("finalize", { hash });
}

async function comeToRest(target: Target): Promise<void> {
  for (let written = -1; written !== target.bytesWritten();) {
    written = target.bytesWritten();
    await sleep(REST_MILLIS);
  }
}

function sizeOf(folder: string): number {
  return readdirSync(folder, { recursive: true, encoding: "utf8" })
    .map((name) => statSync(`${folder}/${name}`, { throwIfNoEntry: false })?.size ?? 0)
    .reduce((sum, size) => sum + size, 0);
}

/** The medians, but the least writing: a database's compactions come when they will. */
function typical(costs: Cost[]): Cost {
  const sorted = (field: keyof Cost) => costs.map((cost) => cost[field]).sort((a, b) => a - b);
  const median = (field: keyof Cost) => sorted(field)[costs.length >> 1];
  return {
    millis: median("millis"),
    diskBytes: sorted("diskBytes")[0],
    keptBytes: median("keptBytes"),
  };
}
