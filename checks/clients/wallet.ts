// polkadot.js with no connection: it learns the program from its metadata.

import { Keyring } from "@polkadot/keyring";
import type { KeyringPair } from "@polkadot/keyring/types";
import { expandMetadata, Metadata, TypeRegistry } from "@polkadot/types";
import type { Call, RuntimeVersion } from "@polkadot/types/interfaces";
import { unwrapStorageType } from "@polkadot/types/util";
import { compactStripLength, hexToU8a, isHex, u8aToHex } from "@polkadot/util";
import { blake2AsHex, cryptoWaitReady } from "@polkadot/util-crypto";
import { CURRENT_VERSION, type Hex, program } from "./repository.js";

await cryptoWaitReady();

export interface Signatory {
  id: Hex;
  sign(message: Uint8Array): Uint8Array;
}

export interface Person extends Signatory {
  seed: Hex;
  pair: KeyringPair;
}

export function person(name: string): Person {
  return withKey(name, "ed25519");
}

/** Such a key can hold money, but cannot vote. */
export function sr25519Person(name: string): Person {
  return withKey(name, "sr25519");
}

export function ecdsaPerson(name: string): Person {
  return withKey(name, "ecdsa");
}

function withKey(name: string, type: "ed25519" | "sr25519" | "ecdsa"): Person {
  const seed = blake2AsHex(name);
  const pair = new Keyring({ type }).addFromSeed(hexToU8a(seed));
  return { seed, id: u8aToHex(pair.addressRaw), pair, sign: (message) => pair.sign(message) };
}

const registry = new TypeRegistry();
const module = new WebAssembly.Module(new Uint8Array(hexToU8a(program(CURRENT_VERSION))));
const [section] = WebAssembly.Module.customSections(module, "tessera_metadata");
const metadata = new Metadata(registry, new Uint8Array(section));
registry.setMetadata(metadata);
const { tx, query } = expandMetadata(registry, metadata);

export { tx };

function entryOf(item: string) {
  const [pallet, name] = item.split(".");
  return query[pallet][name];
}

/** The key of an item such as `system.account`. */
export function keyOf(item: string, ...args: unknown[]): Hex {
  return u8aToHex(compactStripLength(entryOf(item)(...args))[1]);
}

/** A value of that item, from its bytes or its fields. */
export function valueOf(item: string, value: unknown): any {
  const input = isHex(value) ? hexToU8a(value) : value;
  return registry.createType(unwrapStorageType(registry, entryOf(item).meta.type), input);
}

export function stored(item: string, value: unknown, ...args: unknown[]): [Hex, Hex] {
  return [keyOf(item, ...args), u8aToHex(valueOf(item, value).toU8a())];
}

export function account(id: Hex, free: bigint, reserved = 0n): [Hex, Hex] {
  return stored("system.account", { providers: 1, data: { free, reserved } }, id);
}

/** Only a genesis can make a council of one. */
export function soleCouncillor({ id }: Person): [Hex, Hex] {
  return stored("upgrade.council", { threshold: 1, members: [id] });
}

/** Signs for one chain, and counts each sender's nonces. */
export class Wallet {
  private readonly nonces = new Map<Hex, number>();

  constructor(private readonly genesisHash: Hex) {}

  /** The transaction is mortal if it is given the block of its birth. */
  sign(sender: Person, call: Call, birth?: { number: number; hash: Hex }, tip = 0): Hex {
    const nonce = this.nonces.get(sender.id) ?? 0;
    this.nonces.set(sender.id, nonce + 1);
    const signed = registry.createType("Extrinsic", call, { version: 4 }).sign(sender.pair, {
      nonce,
      tip,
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
