// What a program tells clients of itself, in its custom sections (spec P12).

import { addressOf, lengthOf, sameBytes, span } from "./bytes";
import { Span } from "./host";
import { Metadata } from "./metadata";
import { Reader } from "./reader";
import { ABSENT } from "./storage";
import { Writer } from "./writer";

const WASM_HEADER_SIZE: u32 = 8;
const CUSTOM_SECTION: u32 = 0;
const API_SIZE: u32 = 12;

/** Spec P13. The host must have validated the code. */
export function isOfVersion1(code: Span): bool {
  return load<u32>(addressOf(code), sizeof<u32>()) == 1;
}

/** Its `spec_version`, or 0 if it states none. The host must have validated the code. */
export function specVersionOf(code: Span): u32 {
  const name = new Writer(15).ascii("runtime_version");
  const section = new Reader(customSection(code, name.written()));
  section.bytes();
  section.bytes();
  section.u32();
  const version = section.u32();
  section.u32();
  section.take(u32(section.compact(section.remaining())) * API_SIZE);
  section.u32();
  section.u8();
  return section.failed ? 0 : version;
}

export function hasMetadata(code: Span): bool {
  const first = customSection(code, new Writer(16).ascii("tessera_metadata").written());
  const later = customSection(code, new Writer(20).ascii("tessera_metadata_v15").written());
  return new Metadata(first).decodes() && (later == ABSENT || new Metadata(later).decodes());
}

/** Nodes serve every later format, and a library takes the highest, which nothing here could check. */
export function hasUnknownMetadata(code: Span): bool {
  const known = new Writer(20).ascii("tessera_metadata_v15").written();
  const prefix = new Writer(17).ascii("tessera_metadata_").written();
  const module = new Reader(code);
  module.take(WASM_HEADER_SIZE);
  while (module.remaining() > 0) {
    const id = module.u8();
    const size = leb128(module);
    const section = new Reader(span(module.take(size), size));
    if (id != CUSTOM_SECTION) continue;
    const length = leb128(section);
    if (length < lengthOf(prefix) || sameBytes(span(section.at, length), known)) continue;
    if (sameBytes(span(section.at, lengthOf(prefix)), prefix)) return true;
  }
  return false;
}

/** The contents of the first one of this name, or `ABSENT`, which has no bytes. */
function customSection(code: Span, name: Span): Span {
  const module = new Reader(code);
  module.take(WASM_HEADER_SIZE);
  while (module.remaining() > 0) {
    const id = module.u8();
    const size = leb128(module);
    const next = module.at + size;
    if (id == CUSTOM_SECTION) {
      const length = leb128(module);
      if (sameBytes(span(module.take(length), length), name)) {
        return span(module.at, u32(next - module.at));
      }
    }
    module.at = next;
  }
  return ABSENT;
}

function leb128(input: Reader): u32 {
  let value: u32 = 0;
  for (let shift: u32 = 0, byte: u32 = 0x80; byte >= 0x80; shift += 7) {
    byte = input.u8();
    value |= (byte & 0x7f) << shift;
  }
  return value;
}
