// The least host that can run the program: V8, a Map for state, and no limit on fuel.

import { createPublicKey, verify } from "node:crypto";
import { readFileSync } from "node:fs";
import { compactAddLength, hexToU8a, u8aConcat, u8aToHex } from "@polkadot/util";
import { blake2AsU8a, secp256k1Verify, sr25519Verify } from "@polkadot/util-crypto";
import { withImports } from "../tools/stubs.js";
import { VERSION } from "../tools/version.js";

/** Hex keys sort as their bytes do. */
export type State = Map<string, Uint8Array>;

export interface Meter {
  charge(
    action: "get" | "set" | "clear" | "next",
    key: string,
    bytes: number,
    found?: string,
  ): void;
}

export interface CallOptions {
  /** Whether a call that returns this keeps its writes. One that aborts never does. */
  keeps?: (output: Uint8Array) => boolean;
  meter?: Meter;
  /** In place of Ed25519, for keys that nobody can sign for. */
  verifies?: typeof isValid;
}

const PAGE = 65_536;
const MAX_PAGES = 256;
const PUBLIC_KEY_DER = hexToU8a("0x302a300506032b6570032100");

export const LATEST = VERSION;
export const NEXT = VERSION + 1;

const FILES: Record<number, string> = { [LATEST]: "tessera-test", [NEXT]: "tessera-next" };

/** What real chains get. The others from the latest on are editions for tests. */
export function shipped(): Uint8Array<ArrayBuffer> {
  return new Uint8Array(readFileSync(new URL("../../build/tessera.wasm", import.meta.url)));
}

/** Mutation testing names a file to test in place of the latest. */
export function program(version: number): Uint8Array<ArrayBuffer> {
  const name = FILES[version] ?? `tessera-v${version}`;
  const mutant = version === LATEST && process.env.MUTANT;
  return new Uint8Array(
    readFileSync(mutant || new URL(`../../build/${name}.wasm`, import.meta.url)),
  );
}

const compiled = new Map<string, WebAssembly.Module>();

export function compile(code: Uint8Array): WebAssembly.Module {
  const key = Buffer.from(code).toString("latin1");
  if (!compiled.has(key))
    compiled.set(key, new WebAssembly.Module(new Uint8Array(withImports(code))));
  return compiled.get(key)!;
}

/** On a state with this key, the host acts as a node that does not know spec H9. */
export const LACKS_SET_CODE = "0xff";

export function call(
  module: WebAssembly.Module,
  state: State,
  entry: string,
  input: Uint8Array,
  { keeps = () => true, meter, verifies = isValid }: CallOptions = {},
): Uint8Array {
  const overwritten: [string, Uint8Array | undefined][] = [];
  const memory = new WebAssembly.Memory({ initial: 1, maximum: MAX_PAGES });
  let top = 0;

  function allocate(size: number): number {
    const address = Math.ceil(top / 8) * 8;
    top = address + (size >>> 0);
    memory.grow(Math.max(0, Math.ceil((top - memory.buffer.byteLength) / PAGE)));
    return address;
  }

  function place(bytes: Uint8Array): number {
    const address = allocate(bytes.length);
    new Uint8Array(memory.buffer).set(bytes, address);
    return address;
  }

  function placeOption(value?: Uint8Array): bigint {
    const option = value ? u8aConcat([1], compactAddLength(value)) : Uint8Array.of(0);
    return (BigInt(option.length) << 32n) | BigInt(place(option));
  }

  const at = (address: number, length: number) =>
    new Uint8Array(memory.buffer, address, length).slice();
  const read = (span: bigint) => at(Number(span & 0xffff_ffffn), Number(span >> 32n));
  const keyOf = (span: bigint) => u8aToHex(read(span));

  function get(key: string): Uint8Array | undefined {
    meter?.charge("get", key, state.get(key)?.length ?? 0);
    return state.get(key);
  }

  function write(key: string, value?: Uint8Array): void {
    meter?.charge(value ? "set" : "clear", key, value?.length ?? 0);
    overwritten.push([key, state.get(key)]);
    put(state, key, value);
  }

  function next(after: string): Uint8Array | undefined {
    const found = nextKey(state, after);
    meter?.charge("next", after, 0, found);
    return found === undefined ? undefined : hexToU8a(found);
  }

  const env = {
    memory,
    ext_allocator_malloc_version_1: allocate,
    ext_hashing_blake2_128_version_1: (data: bigint) => place(blake2AsU8a(read(data), 128)),
    ext_hashing_blake2_256_version_1: (data: bigint) => place(blake2AsU8a(read(data), 256)),
    ext_crypto_ed25519_verify_version_1: (signature: number, message: bigint, key: number) =>
      verifies(at(signature, 64), read(message), at(key, 32)),
    ext_crypto_sr25519_verify_version_2: (signature: number, message: bigint, key: number) =>
      accepts(sr25519Verify, at(signature, 64), read(message), at(key, 32)),
    ext_tessera_ecdsa_verify_version_1: (signature: number, message: bigint, account: number) =>
      accepts(secp256k1Verify, at(signature, 65), read(message), at(account, 32)),
    // Like `set` here, it validates nothing, but that a program is not empty.
    ext_tessera_set_code_version_1: (key: bigint, value: bigint) => {
      if (state.has(LACKS_SET_CODE)) throw new WebAssembly.RuntimeError("unreachable");
      if (value >> 32n === 0n) return 0;
      write(keyOf(key), read(value));
      return 1;
    },
    ext_storage_get_version_1: (key: bigint) => placeOption(get(keyOf(key))),
    ext_storage_set_version_1: (key: bigint, value: bigint) => write(keyOf(key), read(value)),
    ext_storage_clear_version_1: (key: bigint) => write(keyOf(key)),
    ext_storage_next_key_version_1: (key: bigint) => placeOption(next(keyOf(key))),
  };
  const { exports } = new WebAssembly.Instance(module, { env });
  top = (exports.__heap_base as WebAssembly.Global).value;
  const run = (exports[`Tessera_${entry}`] ?? exports[entry]) as (
    address: number,
    length: number,
  ) => bigint;
  let output: Uint8Array | undefined;
  try {
    output = read(run(place(input), input.length));
    return output;
  } finally {
    if (!output || !keeps(output)) overwritten.reverse().forEach((pair) => put(state, ...pair));
  }
}

function put(state: State, key: string, value?: Uint8Array): void {
  if (value) state.set(key, value);
  else state.delete(key);
}

function isValid(signature: Uint8Array, message: Uint8Array, key: Uint8Array): boolean {
  const der = Buffer.concat([PUBLIC_KEY_DER, key]);
  return verify(
    null,
    message,
    createPublicKey({ key: der, format: "der", type: "spki" }),
    signature,
  );
}

function accepts(
  library: typeof sr25519Verify,
  signature: Uint8Array,
  message: Uint8Array,
  key: Uint8Array,
): boolean {
  try {
    return library(message, signature, key);
  } catch {
    return false; // The library throws on a bad encoding.
  }
}

function nextKey(state: State, after: string): string | undefined {
  let least: string | undefined;
  for (const key of state.keys()) {
    if (key > after && (least === undefined || key < least)) least = key;
  }
  return least;
}
