// What these tests use from the rest of the repository: built programs, never their source.

import { readFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { u8aToHex } from "@polkadot/util";

export type Hex = `0x${string}`;
/** Hex keys sort as their bytes do. */
export type State = Map<Hex, Hex>;

export const CLIENTS = ["ordo", "kestrel"] as const;
export type Client = (typeof CLIENTS)[number];

export const ROOT = fileURLToPath(new URL("../../..", import.meta.url));

export function launcher(command: Client | "lab" | "check-history"): string {
  return `${ROOT}bin/${command}`;
}

/** The version that runtime/ builds. The next is the same under that number, and the earlier are stored. */
export const CURRENT_VERSION = 6;

/** From the current version on, it is the edition for tests. */
export function program(version: number, checkout = ROOT): Hex {
  const name = ["tessera-test", "tessera-next"][version - CURRENT_VERSION] ?? `tessera-v${version}`;
  return u8aToHex(readFileSync(`${checkout}runtime/build/${name}.wasm`));
}

/** What real chains get. */
export function shippedProgram(): Hex {
  return u8aToHex(readFileSync(`${ROOT}runtime/build/tessera.wasm`));
}

/** A file of a library, which that need not export. */
export const inside = (path: string) => import(`${ROOT}checks/node_modules/${path}`);
