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

export function program(version: 1 | 2 | 3 | 4 | 5, checkout = ROOT): Hex {
  return u8aToHex(readFileSync(`${checkout}runtime/build/tessera-v${version}.wasm`));
}

/** A file of a library, which that need not export. */
export const inside = (path: string) => import(`${ROOT}checks/node_modules/${path}`);
