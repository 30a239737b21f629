/**
 * Lists of short ids (N9). Each id is offered by several peers in turn, and making and hashing its
 * text again would cost more than all else that is done for a copy. So the last ones are kept.
 */

import {
  compact,
  fromHex,
  toHex,
  vec,
  type Codec,
  type Hex,
  type Reader,
} from "../core/codec/scale.js";

const [ID_BYTES, PLACES] = [8, 2 ** 13];

const halves = new Int32Array(2 * PLACES);
const texts = Array<Hex>(PLACES).fill(toHex(Buffer.alloc(ID_BYTES)));

function read(reader: Reader): Hex {
  const { source } = reader;
  const at = reader.skip(ID_BYTES);
  const low = source.readInt32LE(at);
  const high = source.readInt32LE(at + 4);
  const place = low & (PLACES - 1);
  if (halves[2 * place] === low && halves[2 * place + 1] === high) return texts[place];
  halves[2 * place] = low;
  halves[2 * place + 1] = high;
  return (texts[place] = "0x" + source.toString("hex", at, at + ID_BYTES));
}

export function shortIds(most: number): Codec<Hex[]> {
  return {
    read: vec<Hex>({ read, write: fromHex }, most).read,
    write(ids) {
      const digits = ids.map((id) => id.slice(2)).join("");
      return Buffer.concat([compact.write(ids.length), Buffer.from(digits, "hex")]);
    },
  };
}
