// A chain to tell stories on. Calls, keys, values and events all go through polkadot.js and the
// program's own metadata, so every test also checks that the metadata tells the truth.

import { createHash, createPrivateKey, createPublicKey, type KeyObject, sign } from "node:crypto";
import { expandMetadata, Metadata, TypeRegistry } from "@polkadot/types";
import type { Call, EventRecord } from "@polkadot/types/interfaces";
import { unwrapStorageType } from "@polkadot/types/util";
import {
  bnToU8a,
  compactAddLength,
  compactStripLength,
  compactToU8a,
  hexToU8a,
  stringToHex,
  u8aConcat,
  u8aToBigInt,
  u8aToHex,
  u8aToString,
} from "@polkadot/util";
import { blake2AsU8a } from "@polkadot/util-crypto";
import {
  call,
  type CallOptions,
  compile,
  type Meter,
  LATEST,
  program,
  type State,
} from "./host.js";

export const MIN = 10n ** 9n;
export const RICH = 10n ** 24n;
export const CODE = stringToHex(":code");

const UNDONE = { keeps: () => false };
const PRIVATE_KEY_DER = hexToU8a("0x302e020100300506032b657004220420");
export const hashOf = (number: number) =>
  new Uint8Array(createHash("sha256").update(`block ${number}`).digest());
export const u32 = (value: number) => bnToU8a(value, { bitLength: 32 });
export const u64 = (value: number | bigint) => bnToU8a(value, { bitLength: 64 });

export class Person {
  readonly id: Uint8Array;
  private readonly key: KeyObject;

  constructor(name: string) {
    const der = Buffer.concat([PRIVATE_KEY_DER, blake2AsU8a(name)]);
    this.key = createPrivateKey({ key: der, format: "der", type: "pkcs8" });
    const spki = createPublicKey(this.key).export({ format: "der", type: "spki" });
    this.id = new Uint8Array(spki.subarray(-32));
  }

  sign(message: Uint8Array): Uint8Array {
    return u8aConcat([0], this.signature(message));
  }

  signature(message: Uint8Array): Uint8Array {
    return u8aConcat(sign(null, message, this.key));
  }
}

export type Signer = Pick<Person, "id" | "sign">;

export const [alice, bob, carol, author] = ["alice", "bob", "carol", "author"].map(
  (name) => new Person(name),
);

export interface SignOptions {
  nonce?: number;
  tip?: bigint;
  era?: { current: number; period: number };
}

export interface Terms {
  nonce?: number;
  lastBlock?: number;
  genesis?: Uint8Array;
}

export class Chain {
  state: State = new Map();
  number = 0;
  lostSlots = 0;
  /** Whether `end` is told that new code could not run a block (spec X2.1). */
  failsProbation = false;
  /** What each receipt says, since this host counts none. */
  dispatchFuel = 22;
  /** Counts what `end` does with storage. */
  endMeter?: Meter;
  /** Counts what `dispatch` does with it. */
  dispatchMeter?: Meter;
  /** What the last `begin` returned. */
  begun: Uint8Array = new Uint8Array();
  readonly registry = new TypeRegistry();
  private module!: WebAssembly.Module;
  private api!: ReturnType<typeof expandMetadata>;

  constructor(...funded: Person[]) {
    this.install(LATEST);
    funded.forEach((person) => this.fund(person, RICH));
  }

  /** With no council. */
  install(version: number): void {
    this.state.set(CODE, program(version));
    this.loadCode();
  }

  get tx() {
    return this.api.tx;
  }

  fund(person: Signer, free: bigint): void {
    this.write("system.account", { providers: 1, data: { free } }, person.id);
  }

  constant(name: string): any {
    const [pallet, item] = name.split(".");
    return this.api.consts[pallet][item];
  }

  /** The hex key of an item such as `system.account`. */
  key(item: string, ...args: unknown[]): string {
    return u8aToHex(compactStripLength(this.entry(item)(...args))[1]);
  }

  write(item: string, value: unknown, ...args: unknown[]): void {
    this.state.set(this.key(item, ...args), this.valueOf(item, value).toU8a());
  }

  /** The value as polkadot.js decodes it, or undefined if it is absent. */
  read(item: string, ...args: unknown[]): any {
    const value = this.state.get(this.key(item, ...args));
    if (!value) return undefined;
    const decoded = this.valueOf(item, value);
    if (decoded.encodedLength !== value.length) throw new Error(`${item} has bytes left over`);
    return decoded;
  }

  free(person: Signer): bigint | undefined {
    return this.read("system.account", person.id)?.data.free.toBigInt();
  }

  nonce(person: Signer): number {
    return Number(u8aToBigInt(call(this.module, this.state, "nonce", person.id)));
  }

  sign(sender: Signer, method: Call, options: SignOptions = {}): Uint8Array {
    const era = this.registry.createType("ExtrinsicEra", options.era);
    const fields = {
      method: method.toHex(),
      era,
      nonce: options.nonce ?? this.nonce(sender),
      tip: options.tip ?? 0n,
      transactionVersion: 1,
      genesisHash: hashOf(0),
      blockHash: hashOf(options.era?.current ?? 0),
    };
    const payload = this.registry.createType("ExtrinsicPayload", fields, { version: 4 });
    const bytes = payload.toU8a({ method: true });
    const signature = sender.sign(bytes.length > 256 ? blake2AsU8a(bytes) : bytes);
    // It may have been made under another version's types.
    const own = this.registry.createType("Call", method.toU8a());
    const extrinsic = this.registry.createType("Extrinsic", own, { version: 4 });
    return extrinsic.addSignature(sender.id, signature, payload.toHex()).toU8a();
  }

  /** What an entry answers about a transaction for the next block. Nothing is kept. */
  ask(entry: "admit" | "validate", transaction: Uint8Array, options?: CallOptions): Uint8Array {
    const input = u8aConcat(this.context(), transaction);
    return call(this.module, this.state, entry, input, { ...options, ...UNDONE });
  }

  /** What `state_call` answers, decoded by the type that metadata 15 gives it. */
  query(name: string, ...args: (Uint8Array | number[])[]): any {
    const answer = call(this.module, this.state, name, u8aConcat(this.context(), ...args), UNDONE);
    const { registry, asLatest } = this.metadata("tessera_metadata_v15", new TypeRegistry());
    const [{ output }] = asLatest.apis.flatMap((api) =>
      api.methods.filter((method) => `${api.name}_${method.name}` === name),
    );
    const decoded = registry.createType(registry.createLookupType(output), answer);
    if (decoded.encodedLength !== answer.length) throw new Error(`${name} has bytes left over`);
    return decoded;
  }

  refusal(transaction: Uint8Array, entry: "admit" | "validate" = "admit"): string | undefined {
    const answer = this.ask(entry, transaction);
    return answer[0] === 0 ? undefined : u8aToString(answer.subarray(2));
  }

  /** Runs a block with one transaction, and names the events of its call, or its error. */
  send(sender: Signer, method: Call): string[] {
    this.block([this.sign(sender, method)]);
    const events = this.events().filter(({ phase }) => phase.isApplyExtrinsic);
    const verdict = events.at(-1)!.event;
    if (verdict.method === "ExtrinsicSuccess") {
      return events.slice(0, -2).map(({ event }) => event.method);
    }
    const error: any = verdict.data[0];
    return [error.isModule ? this.registry.findMetaError(error.asModule).name : error.type];
  }

  /** Runs a block of those candidates that are admitted (spec X5), which it counts, and then the rest. */
  build(candidates: Uint8Array[], rest: Uint8Array[] = []): number {
    let count = 0;
    const takes = (one: Uint8Array) => rest.includes(one) || (!this.refusal(one) && ++count > 0);
    this.block([...candidates, ...rest], author, undefined, takes);
    return count;
  }

  /** Runs a block as spec X3 does, and returns what `end` did. Its slot is its number plus 99, plus `lostSlots`. */
  block(
    transactions: Uint8Array[] = [],
    by = author,
    draw: Uint8Array = new Uint8Array(),
    takes = (_transaction: Uint8Array) => true,
  ): Uint8Array {
    const header = u8aConcat(this.context(), u64(this.number + 100 + this.lostSlots), by.id);
    this.begun = call(this.module, this.state, "begin", u8aConcat(header, draw));
    const receipts = transactions.flatMap((one) => (takes(one) ? [this.apply(one)] : []));
    const last = this.failsProbation ? [1] : [];
    const input = u8aConcat(header, u64(7), compactToU8a(receipts.length), ...receipts, last);
    const code = this.state.get(CODE);
    const output = call(this.module, this.state, "end", input, { meter: this.endMeter });
    if (this.state.get(CODE) !== code) this.loadCode();
    this.number++;
    return output;
  }

  /** All the money in all accounts. */
  money(): bigint {
    const prefix = this.key("system.account", alice.id).slice(0, 66);
    return [...this.state]
      .filter(([key]) => key.startsWith(prefix))
      .flatMap(([, info]) => [info.subarray(16, 32), info.subarray(32, 48)])
      .reduce((sum, amount) => sum + u8aToBigInt(amount), 0n);
  }

  /** A call of the signer's that only this sponsor can send. */
  sponsored(signer: Signer, sponsor: Signer, call: Call, terms: Terms = {}): Call {
    const nonce = terms.nonce ?? this.read("metaTx.nonces", signer.id)?.next.toNumber() ?? 0;
    const { lastBlock = 2 ** 32 - 1, genesis = hashOf(0) } = terms;
    const covered = blake2AsU8a(u8aConcat(signer.id, u32(nonce), u32(lastBlock), call.toU8a()));
    const signature = signer.sign(u8aConcat("tessera/sponsored", genesis, sponsor.id, covered));
    return this.tx.metaTx.dispatch({ signature, signer: signer.id, nonce, lastBlock, call });
  }

  /** A transaction with no sender. */
  unsigned(method: Call): Uint8Array {
    return compactAddLength(u8aConcat([4], method.toU8a()));
  }

  /** The `end` of a block of this many copies of a transaction's receipt. */
  endWithCopies(transaction: Uint8Array, copies: number): void {
    this.endWith(Array(copies).fill(this.apply(transaction)));
  }

  endWith(receipts: Uint8Array[]): void {
    const header = u8aConcat(this.context(), u64(this.number + 100), author.id, u64(7));
    const input = u8aConcat(header, compactToU8a(receipts.length), Buffer.concat(receipts));
    call(this.module, this.state, "end", input);
    this.number++;
  }

  /** All but the inherent's verdict and the author's name, which every block has. */
  events(): EventRecord[] {
    const isOfInherent = ({ event }: any) =>
      event.method === "ExtrinsicSuccess" && event.data[0].class.isMandatory;
    return [...this.read("system.events")].filter(
      (record) => !isOfInherent(record) && record.event.method !== "Authored",
    );
  }

  /** Admits and dispatches, and gives the receipt. */
  apply(transaction: Uint8Array): Uint8Array {
    const input = u8aConcat(this.context(), transaction);
    const admitted = call(this.module, this.state, "admit", input);
    if (admitted[0] !== 0) throw new Error(`refused: ${u8aToString(admitted.subarray(2))}`);
    let output: Uint8Array = new Uint8Array();
    let outcome = 2;
    try {
      output = call(this.module, this.state, "dispatch", input, {
        keeps: ([first]) => first === 0,
        meter: this.dispatchMeter,
      });
      if (output.length > 4096) throw new Error("a node would abort this dispatch (spec X4)");
      outcome = output[0];
    } catch (error) {
      if (!(error instanceof RangeError)) throw error;
    }
    return u8aConcat(
      admitted.subarray(9),
      [outcome],
      compactAddLength(output),
      u64(11),
      u64(this.dispatchFuel),
    );
  }

  private context(): Uint8Array {
    return u8aConcat(hashOf(0), hashOf(this.number), u32(this.number + 1));
  }

  private entry(item: string) {
    const [pallet, name] = item.split(".");
    return this.api.query[pallet][name];
  }

  private valueOf(item: string, value: unknown) {
    const type = unwrapStorageType(this.registry, this.entry(item).meta.type);
    return this.registry.createType(type, value);
  }

  loadCode(): void {
    this.module = compile(this.state.get(CODE)!);
    this.api = expandMetadata(this.registry, this.metadata("tessera_metadata", this.registry));
  }

  private metadata(name: string, registry: TypeRegistry): Metadata {
    const [section] = WebAssembly.Module.customSections(this.module, name);
    // Types are numbered anew by each version, as `ApiPromise` also allows for.
    registry.clearCache();
    const metadata = new Metadata(registry, new Uint8Array(section));
    registry.setMetadata(metadata);
    return metadata;
  }
}
