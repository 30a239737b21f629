// A program's description of its storage (P12, format 14), and the reading of values by it.

import {
  bool,
  Bytes,
  type CodecType,
  compact,
  createDecoder,
  type Decoder,
  Enum,
  i128,
  i16,
  i256,
  i32,
  i64,
  i8,
  Option,
  str,
  Struct,
  Tuple,
  u128,
  u16,
  u256,
  u32,
  u64,
  u8,
  Vector,
} from "scale-ts";
import { demand, toHex } from "./bytes.js";

const MAGIC = "0x6d6574610e";
const WASM_HEADER_BYTES = 8;
const PRIMITIVES = [bool, u32, str, u8, u16, u32, u64, u128, u256, i8, i16, i32, i64, i128, i256];

export enum Hasher {
  Blake2Concat = 2,
  Identity = 6,
}

const Texts = Vector(str);
const Fields = Vector(
  Struct({ name: Option(str), type: compact, typeName: Option(str), docs: Texts }),
);
const Type = Struct({
  id: compact,
  path: Texts,
  parameters: Vector(Tuple(str, Option(compact))),
  kind: Enum({
    struct: Fields,
    choice: Vector(Struct({ name: str, fields: Fields, index: u8, docs: Texts })),
    sequence: compact,
    array: Tuple(u32, compact),
    tuple: Vector(compact),
    primitive: u8,
    compact,
    bits: Tuple(compact, compact),
  }),
  docs: Texts,
});
const Item = Struct({
  name: str,
  modifier: u8,
  kind: Enum({
    plain: Struct({ type: compact }),
    map: Struct({ hashers: Vector(u8), key: compact, type: compact }),
  }),
  fallback: Bytes(),
  docs: Texts,
});
const Pallet = Struct({
  name: str,
  storage: Option(Struct({ prefix: str, items: Vector(Item) })),
  calls: Option(compact),
  events: Option(compact),
  constants: Vector(Tuple(str, compact, Bytes(), Texts)),
  errors: Option(compact),
  index: u8,
});
const Opening = Struct({ magic: Bytes(5), types: Vector(Type), pallets: Vector(Pallet) });

export class Metadata {
  private readonly described: CodecType<typeof Opening>;

  /** The code is a final state's, so it is a valid module. */
  constructor(code: Uint8Array) {
    const section = customSection(code, "tessera_metadata");
    demand(section && toHex(section.slice(0, 5)) === MAGIC, "the program has no metadata");
    this.described = Opening.dec(section);
  }

  /** An item of the pallet System. A choice decodes as `{ tag, value }`, and bytes as hex. */
  item(name: string): { hashers: number[]; decode: Decoder<any> } | undefined {
    const system = this.described.pallets.find(({ storage }) => storage?.prefix === "System");
    const kind = system?.storage?.items.find((item) => item.name === name)?.kind;
    return (
      kind && {
        hashers: kind.tag === "map" ? kind.value.hashers : [],
        decode: createDecoder((bytes) => this.read(kind.value.type, bytes)),
      }
    );
  }

  /** Each of the library's decoders moves on through `bytes`. */
  private read(type: number | bigint, bytes: Uint8Array): unknown {
    const { tag, value } = this.described.types[Number(type)].kind;
    switch (tag) {
      case "struct":
        return this.readFields(value, bytes);
      case "choice": {
        const index = u8.dec(bytes);
        const variant = value.find((each) => each.index === index);
        demand(variant, "a value is not as the program describes it");
        return { tag: variant.name, value: this.readFields(variant.fields, bytes) };
      }
      case "sequence":
        return this.readMany(Number(compact.dec(bytes)), value, bytes);
      case "array":
        return this.readMany(...value, bytes);
      case "tuple":
        return value.map((each) => this.read(each, bytes));
      case "primitive":
        return PRIMITIVES[value].dec(bytes);
      case "compact":
        return compact.dec(bytes);
      case "bits":
        throw new Error("this client cannot read a sequence of bits");
    }
  }

  private readFields(fields: CodecType<typeof Fields>, bytes: Uint8Array): unknown {
    if (fields.length === 1 && !fields[0].name) return this.read(fields[0].type, bytes);
    return Object.fromEntries(
      fields.map(({ name, type }, at) => [name ?? at, this.read(type, bytes)]),
    );
  }

  private readMany(length: number, type: number | bigint, bytes: Uint8Array): unknown {
    const { tag, value } = this.described.types[Number(type)].kind;
    return tag === "primitive" && PRIMITIVES[value] === u8
      ? toHex(Bytes(length).dec(bytes))
      : Array.from({ length }, () => this.read(type, bytes));
  }
}

/** WebAssembly's own reader would compile the module, which a page's policy may forbid. */
function customSection(code: Uint8Array, name: string): Uint8Array | undefined {
  let at = WASM_HEADER_BYTES;
  const length = (): number => (code[at] < 0x80 ? code[at++] : code[at++] - 0x80 + 0x80 * length());
  while (at < code.length) {
    const isCustom = code[at++] === 0;
    const end = length() + at;
    if (isCustom) {
      const start = length() + at;
      if (new TextDecoder().decode(code.subarray(at, start)) === name)
        return code.slice(start, end);
    }
    at = end;
  }
  return undefined;
}
