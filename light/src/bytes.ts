import { blake2b } from "@noble/hashes/blake2.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";

export const toHex = (bytes: Uint8Array): string => `0x${bytesToHex(bytes)}`;

export function fromHex(text: string): Uint8Array {
  demand(typeof text === "string" && text.startsWith("0x"), "bytes must be 0x and hex digits");
  return hexToBytes(text.slice(2));
}

/** E3. */
export const hashOf = (bytes: Uint8Array): string => toHex(blake2b(bytes, { dkLen: 32 }));

export function demand(holds: unknown, otherwise: string): asserts holds {
  if (!holds) throw new Error(otherwise);
}
