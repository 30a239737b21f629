/** The host functions (H1 to H9). Each checks its arguments, charges, acts, and then allocates. */

import type { Question } from "../batches.js";
import { copyOf, isSame } from "../bytes.js";
import { Check } from "../checks.js";
import { hashInto, SCHEMES, SIGNATURE_BYTES } from "../crypto.js";
import type { Cell } from "../trie/node.js";
import { Abort, type HostFunctions, type Machine } from "./machine.js";
import { flawIn } from "./module.js";
import { CODE, MAX_VALUE_BYTES, NEXT_CODE } from "./overlay.js";
import { isVerified, nameOf, noteVerified, type Name } from "./verified.js";
import { VERSIONS } from "./versions.js";

/** A message is held until its batch is judged. */
const MAX_ASSUMED_BYTES = 256;

/** Each is written over by the next hash of its length. */
const [SHORT_DIGEST, LONG_DIGEST] = [Buffer.alloc(16), Buffer.alloc(32)];

function hash(machine: Machine, span: bigint, digest: Buffer): number {
  const input = machine.span(span);
  machine.charge(500 + 3 * input.length);
  hashInto(digest, 0, digest.length, input, 0, input.length);
  return machine.place(digest);
}

function noting(name: Name, isValid: boolean): boolean {
  if (isValid) noteVerified(name);
  return isValid;
}

class Assumed extends Check {
  constructor(
    private readonly name: Name,
    question: Question,
  ) {
    super(question);
  }

  override get isValid(): boolean {
    return noting(this.name, super.isValid);
  }
}

function verifying(scheme: keyof typeof SCHEMES, fuel: number, fuelPerByte: number) {
  const tag = Buffer.from(scheme.slice(0, 2));
  return (machine: Machine, signatureAt: number, span: bigint, keyAt: number) => {
    const signature = machine.range(signatureAt, SIGNATURE_BYTES[scheme]);
    const message = machine.span(span);
    const key = machine.range(keyAt, 32);
    machine.charge(fuel + fuelPerByte * message.length);
    const name = nameOf(tag, signature, key, message);
    if (isVerified(name)) return 1;
    const question: Question = [copyOf(key), copyOf(message), copyOf(signature)];
    if (scheme !== "ed25519" || !machine.assumed || message.length > MAX_ASSUMED_BYTES) {
      return Number(noting(name, SCHEMES[scheme](...question)));
    }
    machine.assumed.push(new Assumed([...name], question));
    return 1;
  };
}

/** Makes a storage function's first charge, before it reads anything. */
function cellFor(machine: Machine, key: Uint8Array, fuel: number): Cell {
  machine.charge(fuel);
  return machine.state.cell(key);
}

const isOfCode = (key: Uint8Array) => isSame(key, CODE) || isSame(key, NEXT_CODE);

function valueIn(machine: Machine, span: bigint): Uint8Array {
  const value = machine.span(span);
  if (value.length > MAX_VALUE_BYTES) throw new Abort();
  return value;
}

/** H5 */
function payToWrite(machine: Machine, cell: Cell, value: Buffer | null): void {
  const toll = machine.state.writeToll(cell);
  machine.charge(machine.state.depthToll(cell) + toll);
  machine.accesses?.noteWrite(cell, value, toll);
}

export const HOST_FUNCTIONS: HostFunctions = {
  ext_allocator_malloc_version_1(machine, size: number) {
    machine.chargeUntested(50);
    return machine.allocate(size >>> 0);
  },

  ext_hashing_blake2_128_version_1: (machine, span: bigint) => hash(machine, span, SHORT_DIGEST),
  ext_hashing_blake2_256_version_1: (machine, span: bigint) => hash(machine, span, LONG_DIGEST),

  ext_crypto_ed25519_verify_version_1: verifying("ed25519", 250_000, 10),
  ext_crypto_sr25519_verify_version_2: verifying("sr25519", 300_000, 20),
  ext_tessera_ecdsa_verify_version_1: verifying("ecdsa", 600_000, 10),

  ext_storage_get_version_1(machine, keySpan: bigint) {
    const key = machine.key(keySpan);
    const cell = cellFor(machine, key, 25_000 + 10 * key.length);
    // Before the toll, since a witness holds the value even if the toll aborts the call (X8).
    const value = machine.state.get(cell);
    machine.charge(machine.state.depthToll(cell) + 10 * (value?.length ?? 0));
    machine.accesses?.noteRead(cell);
    return machine.placeOptional(value);
  },

  ext_storage_set_version_1(machine, keySpan: bigint, valueSpan: bigint) {
    const key = machine.key(keySpan);
    const given = valueIn(machine, valueSpan);
    // Code costs more to set, and must be a valid program of version 1 (H4).
    const isCode = isOfCode(key);
    const fuel = 100_000 + 50 * key.length + (isCode ? 250 : 50) * given.length;
    const cell = cellFor(machine, key, fuel);
    const value = copyOf(given);
    payToWrite(machine, cell, value);
    if (isCode && flawIn(value, VERSIONS.slice(0, 1))) throw new Abort();
    machine.state.write(cell, value);
  },

  ext_tessera_set_code_version_1(machine, keySpan: bigint, valueSpan: bigint) {
    const key = machine.key(keySpan);
    const given = valueIn(machine, valueSpan);
    if (!isOfCode(key)) throw new Abort();
    machine.charge(100_000 + 50 * (key.length + given.length));
    const value = copyOf(given);
    if (flawIn(value)) return 0;
    const cell = machine.state.cell(key);
    payToWrite(machine, cell, value);
    machine.state.write(cell, value);
    return 1;
  },

  ext_storage_clear_version_1(machine, keySpan: bigint) {
    const key = machine.key(keySpan);
    const cell = cellFor(machine, key, 100_000 + 50 * key.length);
    payToWrite(machine, cell, null);
    if (isSame(key, CODE)) throw new Abort();
    machine.state.write(cell, null);
  },

  ext_storage_next_key_version_1(machine, keySpan: bigint) {
    const key = machine.key(keySpan);
    const after = cellFor(machine, key, 50_000 + 10 * key.length);
    machine.charge(machine.state.depthToll(after));
    machine.accesses?.noteSearch();
    const next = machine.state.nextKey(after.key, (fuel) => machine.charge(fuel));
    return machine.placeOptional(next ?? null);
  },
};
