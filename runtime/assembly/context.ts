import { HASH_SIZE, span } from "./bytes";
import { Span } from "./host";
import { Reader } from "./reader";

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
}
