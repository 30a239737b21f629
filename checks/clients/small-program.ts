import { u8aToHex } from "@polkadot/util";
import assembler from "wabt";
import type { Hex } from "./repository.js";

/** A valid program whose `end` returns no set, and whose `begin` is given. The rest abort. */
export async function programWith(begin: string): Promise<Hex> {
  const bodies = { begin, end: "(i64.const 0x100000000)" } as Record<string, string>;
  const entries = ["begin", "admit", "dispatch", "end", "validate", "nonce"].map(
    (name) =>
      `(func (export "Tessera_${name}") (param i32 i32) (result i64) ${bodies[name] ?? "unreachable"})`,
  );
  const text = `(module
    (import "env" "memory" (memory 1))
    (global (export "__heap_base") i32 (i32.const 8192))
    ${entries.join(" ")})`;
  return u8aToHex((await assembler()).parseWat("aborting.wat", text).toBinary({}).buffer);
}
