// Headers (E4, X9), as far as a light client reads them.

import {
  _void,
  Bytes,
  type CodecType,
  compact,
  enhanceCodec,
  Enum,
  Struct,
  Tuple,
  u32,
  u64,
  u8,
  Vector,
} from "scale-ts";
import { demand, fromHex, hashOf, toHex } from "./bytes.js";

/** E4: 2,000 challenges, 1,000 members, and under 1,000 bytes besides. */
const MAX_HEADER_BYTES = 73_000;

/** A hash or a key. */
export const Hex32 = enhanceCodec(Bytes(32), fromHex, toHex);

const Named = Tuple(Bytes(4), Bytes());
const Item = Enum({ consensus: Named, seal: Named, early: Named, upgrade: _void }, [4, 5, 6, 8]);
export const HeaderFields = Struct({
  parent: Hex32,
  number: compact,
  stateRoot: Hex32,
  bodyRoot: Hex32,
  digest: Vector(Item),
});

export class Header {
  /** It is of the fields as they were read, so no other reading of the bytes can share it. */
  readonly hash: string;
  readonly number: number;

  constructor(readonly fields: CodecType<typeof HeaderFields>) {
    this.hash = hashOf(HeaderFields.enc(fields));
    this.number = Number(fields.number);
  }

  static decode(bytes: Uint8Array): Header {
    demand(bytes.length <= MAX_HEADER_BYTES, "a header is too long");
    return new Header(HeaderFields.dec(bytes));
  }

  get slot(): number {
    return this.number === 0 ? 0 : Number(u64.dec(this.item("early", "TSRA")!));
  }

  /** The next set's keys, if this is a change block. */
  get announcement(): string[] | undefined {
    const item = this.item("consensus", "FRNK");
    return (
      item &&
      Tuple(u8, Vector(Tuple(Hex32, u64)))
        .dec(item)[1]
        .map(([key]) => key)
    );
  }

  /** The genesis that its seed names, if it has one. */
  get namedChain(): string | undefined {
    const item = this.item("consensus", "TSRS");
    return item && Hex32.dec(item);
  }

  /** Whether its state may hold another program than its parent's. With no inherent, no mark is due (X2). */
  get mayUpgrade(): boolean {
    const hasMark = this.fields.digest.some(({ tag }) => tag === "upgrade");
    return this.number > 0 && (hasMark || !this.item("consensus", "TSRT"));
  }

  /** Ask it of genesis. */
  slotStartMillis(slot: number): number {
    const [genesisMillis, slotMillis] = Tuple(u64, u32).dec(this.item("consensus", "TSRA")!);
    return Number(genesisMillis) + slot * slotMillis;
  }

  private item(kind: "consensus" | "early", name: string): Uint8Array | undefined {
    for (const { tag, value } of this.fields.digest) {
      if (tag === kind && String.fromCharCode(...value[0]) === name) return value[1];
    }
    return undefined;
  }
}
