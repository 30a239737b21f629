// A block's accounts and events, read as the program that wrote them describes them (L5).

import { utf8ToBytes } from "@noble/hashes/utils.js";
import { demand, hashOf } from "./bytes.js";
import type { Header } from "./header.js";
import { Hasher, Metadata } from "./metadata.js";
import { keys } from "./program.js";
import { headerOf, proofOf, read } from "./proofs.js";
import type { Rpc } from "./rpc.js";
import { provenHash } from "./trie.js";

const CODE = utf8ToBytes(":code");
/** Its proof passes through the code's node, but has only the code's hash. */
const BELOW_CODE = utf8ToBytes(":code\0");

export interface Transfer {
  from: string;
  to: string;
  amount: bigint;
}

/** Keeps the last program, so that it is fetched again only after an upgrade. */
export class Ledgers {
  private last?: { hash: string; metadata: Metadata };

  async at(rpc: Rpc, block: Header): Promise<Ledger> {
    // A node's oldest state has no parent to ask.
    const writer = block.mayUpgrade ? await headerOf(rpc, block.fields.parent) : block;
    const proof = await proofOf(rpc, writer, BELOW_CODE);
    let program = this.last;
    if (program?.hash !== provenHash(writer.fields.stateRoot, proof, CODE)) {
      const code = await read(rpc, writer, CODE);
      demand(code, "the chain has no program");
      program = this.last = { hash: hashOf(code), metadata: new Metadata(code) };
    }
    return new Ledger((key) => read(rpc, block, key), program.metadata);
  }
}

export class Ledger {
  constructor(
    private readonly valueAt: (key: Uint8Array) => Promise<Uint8Array | null>,
    private readonly metadata: Metadata,
  ) {}

  async account(id: Uint8Array): Promise<{ free: bigint; reserved: bigint; nonce: number }> {
    demandKnown(this.metadata.item("Account"), "accounts");
    const account = await this.read("Account", keys.account(id), Hasher.Blake2Concat);
    if (account === null) {
      const nonce = await this.read("ReapedNonce", keys.reapedNonce(id), Hasher.Blake2Concat);
      return { free: 0n, reserved: 0n, nonce: Number(amount(nonce ?? 0)) };
    }
    const { data, nonce } = account;
    return {
      free: amount(data?.free),
      reserved: amount(data?.reserved),
      nonce: Number(amount(nonce)),
    };
  }

  /** What the transaction at this index did. */
  async outcomeOf(index: number): Promise<{ succeeded: boolean; transfers: Transfer[] }> {
    const events = (await this.events())
      .filter(
        ({ phase }) => phase.tag === "ApplyExtrinsic" && Number(amount(phase.value)) === index,
      )
      .map(({ event }) => ({ name: `${event.tag}.${event.value.tag}`, fields: event.value.value }));
    const named = (wanted: string) => events.filter(({ name }) => name === wanted);
    const failed = named("System.ExtrinsicFailed").length > 0;
    demand(failed || named("System.ExtrinsicSuccess").length > 0, "the events give it no outcome");
    const transfers = named("Balances.Transfer").map(({ fields }) => ({
      from: account(fields.from),
      to: account(fields.to),
      amount: amount(fields.amount),
    }));
    return { succeeded: !failed, transfers };
  }

  private async events(): Promise<any[]> {
    const lastPage = amount((await this.read("EventPages", keys.eventPages)) ?? 0);
    const pages = [await this.read("Events", keys.events(0))];
    while (pages.length <= lastPage) {
      pages.push(await this.read("MoreEvents", keys.events(pages.length), Hasher.Identity));
    }
    demand(pages.every(Array.isArray), "the program keeps no events");
    return pages.flat();
  }

  /** Null too if the program has no such item. */
  private async read(name: string, key: Uint8Array, ...hashers: Hasher[]): Promise<any> {
    const item = this.metadata.item(name);
    if (!item) return null;
    demandKnown(String(item.hashers) === String(hashers), name);
    const value = await this.valueAt(key);
    return value && item.decode(value);
  }
}

function amount(value: unknown): bigint {
  demandKnown(typeof value === "bigint" || typeof value === "number", "a number");
  return BigInt(value);
}

function account(value: unknown): string {
  demandKnown(typeof value === "string" && /^0x[0-9a-f]{64}$/.test(value), "an account");
  return value;
}

function demandKnown(holds: unknown, what: string): asserts holds {
  demand(holds, `the program keeps ${what} in another way, so upgrade this client`);
}
