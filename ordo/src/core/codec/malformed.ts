/**
 * Reading, by their outline, blocks that do not decode (D3.1). A quorum of another client may have
 * finalized such bytes, and a node that could not even hash them would never know.
 */

import { hashOf } from "../crypto.js";
import { Hash, Header, MAX_BODY_LENGTH, Transaction, type Body } from "./block.js";
import { ensure, tryDecode, vec, DecodeError, type Codec, type Reader } from "./scale.js";

/** `REACH_BYTES` */
const MAX_HEADER_BYTES = 131_072;
/** Of the message's items. Finding that a header does not decode costs as much as reading these. */
const HEADER_ITEMS = 16;
const TAGS_WITH_ENGINE = [4, 5, 6];
const UPGRADE_MARK = 8;

/** One that is malformed has only its hash, its bytes and what comes before its digest. */
export const LooseHeader: Codec<Header> = {
  read(reader) {
    const start = reader.offset;
    try {
      return Header.read(reader);
    } catch (error) {
      if (!(error instanceof DecodeError)) throw error;
      reader.offset = start;
      return readOutline(reader);
    }
  },
  write: Header.write,
};

function readOutline(reader: Reader): Header {
  const start = reader.offset;
  const [parentHash, number] = [Hash.read(reader), reader.looseCompact()];
  const [stateRoot, bodyRoot] = [Hash.read(reader), Hash.read(reader)];
  for (let items = reader.looseCompact(); items > 0; items--) {
    const tag = reader.byte();
    if (TAGS_WITH_ENGINE.includes(tag)) reader.skip(4);
    if (tag !== UPGRADE_MARK) reader.skip(reader.looseCompact());
    ensure(reader.offset - start <= MAX_HEADER_BYTES, "a header is too large");
  }
  ensure(number > 0, "a header is numbered 0, and is no genesis");
  const bytes = Buffer.from(reader.source.subarray(start, reader.offset));
  // A sound header fails in a message that has too many items, and must not pass for malformed.
  reader.itemsLeft -= HEADER_ITEMS;
  ensure(reader.itemsLeft >= 0 && !tryDecode(Header, bytes), "too many items");
  const preamble = { parentHash, number, stateRoot, bodyRoot };
  const digest = { slot: 0, rank: 0, announcement: null, seal: null, params: null };
  return { ...preamble, ...digest, bytes, hash: hashOf(bytes), isMalformed: true };
}

export const LooseBody: Codec<Body> = vec({
  read(reader) {
    const start = reader.offset;
    reader.skip(reader.looseCompact());
    return reader.source.subarray(start, reader.offset);
  },
  write: (transaction) => transaction,
});

export function isMalformed(body: Body): boolean {
  return body.length > MAX_BODY_LENGTH || body.some((it) => !tryDecode(Transaction, it));
}
