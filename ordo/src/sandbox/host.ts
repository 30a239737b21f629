/** The host functions (H1 to H4). Each checks its arguments, charges, acts, and then allocates. */

import { bytes, encode, option } from "../codec/scale.js";
import { blake2b, verify } from "../crypto.js";
import { Recent } from "../recent.js";
import { digest, type Nibbles } from "../trie/node.js";
import type { Machine } from "./machine.js";
import { flawIn, type HostName } from "./module.js";
import { CODE, MAX_KEY_BYTES, MAX_VALUE_BYTES, NEXT_CODE } from "./overlay.js";

/** Thrown to abort a call (P8). It is no Error, since it is no failure of the node. */
export class Abort {}

const OptionalBytes = option(bytes());

/** A transaction's signature is checked by the pool, again after each block, and in its block. */
const verdicts = new Recent<boolean>(40_000);

function hash(machine: Machine, span: bigint, length: number): number {
  const input = machine.span(span);
  machine.charge(500 + 3 * input.length);
  return machine.place(blake2b(input, length));
}

/** Takes a key argument, and charges for the function that it was passed to. */
function takeKey(machine: Machine, span: bigint, fuel: number, fuelPerByte: number): Nibbles {
  const key = machine.span(span);
  if (key.length > MAX_KEY_BYTES) throw new Abort();
  machine.charge(fuel + fuelPerByte * key.length);
  return key.toString("hex");
}

export const HOST_FUNCTIONS: Record<HostName, (machine: Machine, ...args: never[]) => unknown> = {
  ext_allocator_malloc_version_1(machine, size: number) {
    machine.charge(50);
    return machine.allocate(size >>> 0);
  },

  ext_hashing_blake2_128_version_1: (machine, span: bigint) => hash(machine, span, 16),
  ext_hashing_blake2_256_version_1: (machine, span: bigint) => hash(machine, span, 32),

  ext_crypto_ed25519_verify_version_1(machine, signatureAt: number, span: bigint, keyAt: number) {
    const signature = machine.range(signatureAt, 64);
    const message = machine.span(span);
    const key = machine.range(keyAt, 32);
    machine.charge(80_000 + 3 * message.length);
    const question = digest(Buffer.concat([signature, key, message]));
    return Number(verdicts.obtain(question, () => verify(key, message, signature)));
  },

  ext_storage_get_version_1(machine, keySpan: bigint) {
    const value = machine.state.get(takeKey(machine, keySpan, 25_000, 10));
    machine.charge(10 * (value?.length ?? 0));
    return machine.placeSpan(encode(OptionalBytes, value));
  },

  ext_storage_set_version_1(machine, keySpan: bigint, valueSpan: bigint) {
    const key = takeKey(machine, keySpan, 100_000, 50);
    const value = machine.span(valueSpan);
    if (value.length > MAX_VALUE_BYTES) throw new Abort();
    const isCode = key === CODE || key === NEXT_CODE;
    machine.charge((isCode ? 250 : 50) * value.length);
    if (isCode && flawIn(value)) throw new Abort();
    machine.state.write(key, Buffer.from(value));
  },

  ext_storage_clear_version_1(machine, keySpan: bigint) {
    const key = takeKey(machine, keySpan, 100_000, 50);
    if (key === CODE) throw new Abort();
    machine.state.write(key, null);
  },

  ext_storage_next_key_version_1(machine, keySpan: bigint) {
    const after = takeKey(machine, keySpan, 50_000, 10);
    const next = machine.state.nextKey(after, () => machine.charge(50_000));
    const found = next === undefined ? null : Buffer.from(next, "hex");
    return machine.placeSpan(encode(OptionalBytes, found));
  },
};
