// What a program says of itself (spec P12).

import { remembering } from "../collections.js";
import { Cursor } from "../scale.js";
import { isMetadata } from "./metadata.js";

const versions = new WeakMap<Buffer, number>();

/** A program's `spec_version`, or 0 if it states none. */
export function versionOf(code: Buffer): number {
  if (!versions.has(code)) {
    const section = sectionOf(code, "runtime_version");
    versions.set(code, section?.length ? readVersion(new Cursor(section)) : 0);
  }
  return versions.get(code)!;
}

/** From version 6 on, only the edition for tests has `compute.run`. */
export const hasCompute = remembering((code: Buffer) => code.includes("pallet_compute"));

export function hasMetadata(code: Buffer): boolean {
  const [first, later] = ["", "_v15"].map((ending) => sectionOf(code, `tessera_metadata${ending}`));
  return !!first && isMetadata(first) && (!later || isMetadata(later));
}

export function hasUnknownMetadata(code: Buffer): boolean {
  const cursor = new Cursor(code.subarray(8));
  const leb128 = (): number => {
    const byte = cursor.number(1);
    return byte < 128 ? byte : byte - 128 + 128 * leb128();
  };
  while (cursor.at < code.length - 8) {
    const [id, size, start] = [cursor.number(1), leb128(), cursor.at];
    if (id === 0 && /^tessera_metadata_(?!v15$)/.test(String(cursor.take(leb128())))) return true;
    cursor.take(start + size - cursor.at);
  }
  return false;
}

function sectionOf(code: Buffer, name: string): Buffer | undefined {
  const unmarked = new Uint8Array(code);
  // A program of version 2 has its mark in place of WebAssembly's version (spec P13).
  unmarked.set([1, 0, 0, 0], 4);
  const module = new WebAssembly.Module(unmarked);
  const [section] = WebAssembly.Module.customSections(module, name);
  return section && Buffer.from(section);
}

function readVersion(cursor: Cursor): number {
  cursor.bytes();
  cursor.bytes();
  cursor.take(4);
  return cursor.number(4);
}
