import { addressOf, HASH_SIZE, lengthOf, sameBytes, span } from "./bytes";
import { Context } from "./context";
import { blake2_256, Span } from "./host";
import { Reader } from "./reader";
import { SIGNATURE_SIZE } from "./signatures";
import { ABSENT } from "./storage";
import { Writer } from "./writer";

// An item's type, and its four letters as a little-endian number (spec E4).
const BEFORE_EXECUTION: u32 = 0x06;
const FROM_EXECUTION: u32 = 0x04;
const SEAL: u32 = 0x05;
/** It has no letters and no contents. */
const UPGRADE_MARK: u32 = 0x08;
const TSRA: u32 = 0x41525354;
const TSRS: u32 = 0x53525354;

const MAX_ITEMS: u32 = 8;
const TURN_SIZE: u32 = 9;
const SEAL_MESSAGE_SIZE: u32 = 12 + HASH_SIZE;

/** As much of a header as evidence needs. */
@unmanaged
export class Header {
  slot: u64;
  seal: usize;
  private chain: Span = ABSENT;
  private beforeDigest: Span;
  private itemsBeforeSeal: Span;
  private itemCount: u32;

  constructor(bytes: Span) {
    const input = new Reader(bytes);
    input.take(HASH_SIZE);
    input.compact(u32.MAX_VALUE);
    input.take(2 * HASH_SIZE);
    this.beforeDigest = span(addressOf(bytes), u32(input.at - addressOf(bytes)));
    this.itemCount = u32(input.compact(MAX_ITEMS));

    const itemsAt = input.at;
    this.slot = load<u64>(readItem(input, BEFORE_EXECUTION, TURN_SIZE));
    let chain = ABSENT;
    for (let item: u32 = 2; item < this.itemCount; item++) {
      const type = input.u8();
      if (type == UPGRADE_MARK) continue;
      const isSeed = input.u32() == TSRS && type == FROM_EXECUTION;
      const contents = input.bytes();
      if (isSeed && lengthOf(contents) == 2 * HASH_SIZE)
        chain = span(addressOf(contents), HASH_SIZE);
    }
    this.itemsBeforeSeal = span(itemsAt, u32(input.at - itemsAt));
    this.seal = readItem(input, SEAL, SIGNATURE_SIZE);
    if (!input.failed && input.remaining() == 0) this.chain = chain;
  }

  /** Whether it decodes, and its seed item names this chain. */
  isOf(context: Context): bool {
    return sameBytes(this.chain, context.genesisHash);
  }

  /** What its author signed (spec E8). */
  sealMessage(): Span {
    const size = lengthOf(this.beforeDigest) + 1 + lengthOf(this.itemsBeforeSeal);
    const unsealed = new Writer(size)
      .raw(this.beforeDigest)
      .compact(this.itemCount - 1)
      .raw(this.itemsBeforeSeal);
    const hash = span(blake2_256(unsealed.written()), HASH_SIZE);
    return new Writer(SEAL_MESSAGE_SIZE).ascii("tessera/seal").raw(hash).written();
  }
}

function readItem(input: Reader, type: u32, size: u32): usize {
  input.require(input.u8() == type);
  input.require(input.u32() == TSRA);
  input.require(input.compact(size) == size);
  return input.take(size);
}
