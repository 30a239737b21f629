/**
 * Lists of short ids (N9). Each id is offered by several peers in turn, and making and hashing its
 * text again would cost more than all else that is done for a copy. So the last ones are kept.
 */

import {
  compactLength,
  fromHex,
  toHex,
  vec,
  writeCompact,
  type Codec,
  type Hex,
  type Reader,
} from "../core/codec/scale.js";

const [ID_BYTES, PLACES] = [8, 2 ** 13];

const [ZERO, X] = Buffer.from("0x");
const DIGITS = Buffer.from("0123456789abcdef");
const VALUES = Uint8Array.from({ length: 128 }, (_, letter) => DIGITS.indexOf(letter));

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
  const first = (index: number) => DIGITS[source[at + index] >> 4];
  const second = (index: number) => DIGITS[source[at + index] & 15];
  // In one piece, and with no call out of compiled code.
  // prettier-ignore
  return (texts[place] = String.fromCharCode(
    ZERO, X,
    first(0), second(0), first(1), second(1), first(2), second(2), first(3), second(3),
    first(4), second(4), first(5), second(5), first(6), second(6), first(7), second(7),
  ));
}

const digitAt = (id: Hex, index: number) => VALUES[id.charCodeAt(index)];

export function shortIds(most: number): Codec<Hex[]> {
  return {
    read: vec<Hex>({ read, write: fromHex }, most).read,
    write(ids) {
      const bytes = Buffer.allocUnsafe(compactLength(ids.length) + ID_BYTES * ids.length);
      let at = writeCompact(bytes, 0, ids.length);
      for (const id of ids) {
        for (let index = 2; index < 2 + 2 * ID_BYTES; index += 2)
          bytes[at++] = 16 * digitAt(id, index) + digitAt(id, index + 1);
      }
      return bytes;
    },
  };
}
