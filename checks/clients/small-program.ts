import { u8aConcat, u8aToHex } from "@polkadot/util";
import assembler from "wabt";
import type { Hex } from "./repository.js";

/** Format 14, with the empty tuple as its only type, and no pallet. */
const LEAST_METADATA = "0x6d6574610e040000000400000000040000";

/** Above those of the shipped programs, so that they take it as an upgrade. */
export const SPEC_VERSION = 100;

/** Of a block's number in an entry's input (spec X1). */
const NUMBER_OFFSET = 64;

/** A `begin` that allows no block above this one. */
export function abortingAfter(number: number): string {
  return `
    (if (i32.gt_u (i32.load offset=${NUMBER_OFFSET} (local.get 0)) (i32.const ${number}))
      (then unreachable))
    (i64.const 0)`;
}

/** A valid program whose `end` returns no set, and whose `begin` is given. The rest abort. */
export async function programWith(begin: string, specVersion = SPEC_VERSION): Promise<Hex> {
  const bodies = { begin, end: "(i64.const 0x100000000)" } as Record<string, string>;
  const entries = ["begin", "admit", "dispatch", "end", "validate", "nonce"].map(
    (name) =>
      `(func (export "Tessera_${name}") (param i32 i32) (result i64) ${bodies[name] ?? "unreachable"})`,
  );
  const text = `(module
    (import "env" "memory" (memory 1))
    (global (export "__heap_base") i32 (i32.const 8192))
    ${entries.join(" ")})`;
  const { buffer } = (await assembler()).parseWat("aborting.wat", text).toBinary({});
  const version = u8aConcat([0, 0, 1, 0, 0, 0, specVersion], new Uint8Array(13));
  return u8aToHex(
    u8aConcat(
      buffer,
      section("runtime_version", version),
      section("tessera_metadata", LEAST_METADATA),
    ),
  );
}

function section(name: string, contents: Uint8Array | string): Uint8Array {
  const body = u8aConcat([name.length], name, contents);
  return u8aConcat([0, body.length], body);
}
