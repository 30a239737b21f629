// polkadot.js with no connection: it learns the program from its metadata.

import { Keyring } from "@polkadot/keyring";
import type { KeyringPair } from "@polkadot/keyring/types";
import { expandMetadata, Metadata, TypeRegistry } from "@polkadot/types";
import type { Call, RuntimeVersion } from "@polkadot/types/interfaces";
import { unwrapStorageType } from "@polkadot/types/util";
import { compactStripLength, hexToU8a, u8aToHex } from "@polkadot/util";
import { blake2AsHex, cryptoWaitReady } from "@polkadot/util-crypto";
import { type Hex, program } from "./repository.js";

await cryptoWaitReady();

export interface Person {
  seed: Hex;
  id: Hex;
  pair: KeyringPair;
}

export function person(name: string): Person {
  const seed = blake2AsHex(name);
  const pair = new Keyring({ type: "ed25519" }).addFromSeed(hexToU8a(seed));
  return { seed, id: u8aToHex(pair.publicKey), pair };
}

const registry = new TypeRegistry();
const module = new WebAssembly.Module(new Uint8Array(hexToU8a(program(1))));
const [section] = WebAssembly.Module.customSections(module, "tessera_metadata");
const metadata = new Metadata(registry, new Uint8Array(section));
registry.setMetadata(metadata);
const { tx, query } = expandMetadata(registry, metadata);

export { tx };

/** The key and value of an item such as `system.account`. */
export function stored(item: string, value: unknown, ...args: unknown[]): [Hex, Hex] {
  const [pallet, name] = item.split(".");
  const entry = query[pallet][name];
  const encoded = registry.createType(unwrapStorageType(registry, entry.meta.type), value).toU8a();
  return [u8aToHex(compactStripLength(entry(...args))[1]), u8aToHex(encoded)];
}

export function account(id: Hex, free: bigint): [Hex, Hex] {
  return stored("system.account", { providers: 1, data: { free } }, id);
}

/** Signs for one chain, and counts each sender's nonces. */
export class Wallet {
  private readonly nonces = new Map<Hex, number>();

  constructor(private readonly genesisHash: Hex) {}

  /** The transaction is mortal if it is given the block of its birth. */
  sign(sender: Person, call: Call, birth?: { number: number; hash: Hex }): Hex {
    const nonce = this.nonces.get(sender.id) ?? 0;
    this.nonces.set(sender.id, nonce + 1);
    const signed = registry.createType("Extrinsic", call, { version: 4 }).sign(sender.pair, {
      nonce,
      era: registry.createType("ExtrinsicEra", birth && { current: birth.number, period: 64 }),
      blockHash: birth?.hash ?? this.genesisHash,
      genesisHash: this.genesisHash,
      runtimeVersion: registry.createType<RuntimeVersion>("RuntimeVersion", {
        transactionVersion: 1,
      }),
    });
    return signed.toHex();
  }

  /** For a transaction that no block took. */
  forgetLast(sender: Person): void {
    this.nonces.set(sender.id, this.nonces.get(sender.id)! - 1);
  }
}
