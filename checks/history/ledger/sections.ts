// What a program says of itself (spec P12).

import { Cursor } from "../scale.js";

const versions = new WeakMap<Buffer, number>();

/** A program's `spec_version`, or 0 if it states none. */
export function versionOf(code: Buffer): number {
  if (!versions.has(code)) {
    const section = sectionOf(code, "runtime_version");
    versions.set(code, section.length > 0 ? readVersion(new Cursor(section)) : 0);
  }
  return versions.get(code)!;
}

export function hasMetadata(code: Buffer): boolean {
  return /^meta./s.test(sectionOf(code, "tessera_metadata").toString("latin1"));
}

function sectionOf(code: Buffer, name: string): Buffer {
  const module = new WebAssembly.Module(new Uint8Array(code));
  return Buffer.from(WebAssembly.Module.customSections(module, name)[0] ?? new ArrayBuffer(0));
}

function readVersion(cursor: Cursor): number {
  cursor.bytes();
  cursor.bytes();
  cursor.take(4);
  return cursor.number(4);
}
