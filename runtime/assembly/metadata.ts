// Walks runtime metadata of Polkadot's formats 14 and 15, to see that clients can decode it.

import { Span } from "./host";
import { Reader } from "./reader";

/** "meta", as a u32. */
const MAGIC: u32 = 0x6174656d;
const PRIMITIVES: u32 = 15;
const HASHERS: u32 = 7;

const enum Shape {
  Struct,
  Enum,
  Sequence,
  Array,
  Tuple,
  Primitive,
  Compact,
  Bits,
}

@unmanaged
export class Metadata {
  private input: Reader;
  private types: u32;

  constructor(section: Span) {
    this.input = new Reader(section);
  }

  /** To its last byte, and naming only types that it has. */
  decodes(): bool {
    const input = this.input;
    input.require(input.u32() == MAGIC);
    const format = input.u8();
    input.require(format == 14 || format == 15);
    this.types = this.count();
    for (let id: u32 = 0; this.has(this.types - id); id++) this.definition(id);
    for (let left = this.count(); this.has(left); left--) this.pallet(format);
    this.extrinsic(format);
    this.typeIds(1);
    if (format == 15) this.additions();
    return !input.failed && input.remaining() == 0;
  }

  private definition(id: u32): void {
    const input = this.input;
    input.require(input.compact(id) == id);
    this.texts();
    for (let parameters = this.count(); this.has(parameters); parameters--) {
      input.bytes();
      this.optionalType();
    }
    this.shape();
    this.texts();
  }

  private shape(): void {
    const input = this.input;
    switch (input.u8()) {
      case Shape.Struct:
        return this.fields();
      case Shape.Enum:
        return this.variants();
      case Shape.Sequence:
      case Shape.Compact:
        return this.typeIds(1);
      case Shape.Array:
        input.u32();
        return this.typeIds(1);
      case Shape.Tuple:
        return this.typeIds(this.count());
      case Shape.Primitive:
        return input.require(input.u8() < PRIMITIVES);
      case Shape.Bits:
        return this.typeIds(2);
      default:
        input.require(false);
    }
  }

  private variants(): void {
    for (let left = this.count(); this.has(left); left--) {
      this.input.bytes();
      this.fields();
      this.input.u8();
      this.texts();
    }
  }

  private fields(): void {
    const input = this.input;
    for (let left = this.count(); this.has(left); left--) {
      if (input.bool()) input.bytes();
      this.typeIds(1);
      if (input.bool()) input.bytes();
      this.texts();
    }
  }

  private pallet(format: u32): void {
    const input = this.input;
    input.bytes();
    if (input.bool()) {
      input.bytes();
      for (let items = this.count(); this.has(items); items--) this.storageItem();
    }
    this.optionalType();
    this.optionalType();
    for (let constants = this.count(); this.has(constants); constants--) {
      this.namedValue();
      this.texts();
    }
    this.optionalType();
    input.u8();
    if (format == 15) this.texts();
  }

  private storageItem(): void {
    const input = this.input;
    input.bytes();
    input.bool();
    const isMap = input.bool();
    for (let hashers = isMap ? this.count() : 0; this.has(hashers); hashers--) {
      input.require(input.u8() < HASHERS);
    }
    this.typeIds(isMap ? 2 : 1);
    input.bytes();
    this.texts();
  }

  private extrinsic(format: u32): void {
    if (format == 14) this.typeIds(1);
    this.input.u8();
    if (format == 15) this.typeIds(4);
    this.namedTypes(2);
  }

  /** The queries, the types of all calls, events and errors, and values of the program's choice. */
  private additions(): void {
    for (let apis = this.count(); this.has(apis); apis--) {
      this.input.bytes();
      for (let methods = this.count(); this.has(methods); methods--) {
        this.input.bytes();
        this.namedTypes(1);
        this.typeIds(1);
        this.texts();
      }
      this.texts();
    }
    this.typeIds(3);
    for (let values = this.count(); this.has(values); values--) this.namedValue();
  }

  private namedValue(): void {
    this.input.bytes();
    this.typeIds(1);
    this.input.bytes();
  }

  private namedTypes(each: u32): void {
    for (let left = this.count(); this.has(left); left--) {
      this.input.bytes();
      this.typeIds(each);
    }
  }

  private optionalType(): void {
    this.typeIds(u32(this.input.bool()));
  }

  private typeIds(count: u32): void {
    for (let left = count; this.has(left); left--) {
      this.input.require(this.input.compact(u32.MAX_VALUE) < this.types);
    }
  }

  private texts(): void {
    for (let left = this.count(); this.has(left); left--) this.input.bytes();
  }

  private count(): u32 {
    return u32(this.input.compact(this.input.remaining()));
  }

  private has(left: u32): bool {
    return left > 0 && !this.input.failed;
  }
}
