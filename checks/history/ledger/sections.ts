// What a program says of itself (spec P12).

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

export function hasMetadata(code: Buffer): boolean {
  const [first, later] = ["", "_v15"].map((ending) => sectionOf(code, `tessera_metadata${ending}`));
  return !!first && isMetadata(first) && (!later || isMetadata(later));
}

function sectionOf(code: Buffer, name: string): Buffer | undefined {
  const module = new WebAssembly.Module(new Uint8Array(code));
  const [section] = WebAssembly.Module.customSections(module, name);
  return section && Buffer.from(section);
}

function readVersion(cursor: Cursor): number {
  cursor.bytes();
  cursor.bytes();
  cursor.take(4);
  return cursor.number(4);
}
