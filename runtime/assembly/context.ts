import { HASH_SIZE, span } from "./bytes";
import { Span } from "./host";
import { Reader } from "./reader";
import { ABSENT, get, Keys } from "./storage";

/** The block being executed (spec X1). */
@unmanaged
export class Context {
  genesisHash: Span;
  parentHash: Span;
  number: u32;

  constructor(input: Reader) {
    this.genesisHash = span(input.take(HASH_SIZE), HASH_SIZE);
    this.parentHash = span(input.take(HASH_SIZE), HASH_SIZE);
    this.number = input.u32();
  }

  /** The hash of one of the last 4,096 blocks, or `ABSENT`. */
  hashOf(number: u32): Span {
    if (number >= this.number) return ABSENT;
    // A pool asks before `begin` has stored the parent's hash (spec X7).
    return number == this.number - 1 ? this.parentHash : get(Keys.blockHash(number));
  }
}
