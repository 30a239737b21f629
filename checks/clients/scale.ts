// SCALE (spec E1) on hex strings, which is how every party here takes its bytes.

import { bnToU8a, compactToU8a, hexToU8a, u8aToHex } from "@polkadot/util";
import type { Hex } from "./repository.js";

export function join(...parts: Hex[]): Hex {
  return `0x${parts.map((part) => part.slice(2)).join("")}`;
}

export function sizeOf(hex: Hex): number {
  return hex.length / 2 - 1;
}

export function slice(hex: Hex, from: number, to?: number): Hex {
  return u8aToHex(hexToU8a(hex).subarray(from, to));
}

export function repeat(byte: number, count: number): Hex {
  return u8aToHex(new Uint8Array(count).fill(byte));
}

function unsigned(bitLength: number): (value: number | bigint) => Hex {
  return (value) => u8aToHex(bnToU8a(value, { bitLength }));
}

export const [u8, u32, u64] = [8, 32, 64].map(unsigned);

export function compact(value: number): Hex {
  return u8aToHex(compactToU8a(value));
}

export function bytes(...parts: Hex[]): Hex {
  const contents = join(...parts);
  return join(compact(sizeOf(contents)), contents);
}

export function vec(items: Hex[]): Hex {
  return join(compact(items.length), ...items);
}
