/** The messages of the wire protocol (N2). */

import {
  Body,
  Challenge,
  Hash,
  Header,
  Key,
  Signature,
  Transaction,
  Witness,
} from "../core/codec/block.js";
import { LooseBody, LooseHeader } from "../core/codec/malformed.js";
import {
  byTag,
  ascending,
  bool,
  bytes,
  decode,
  ensure,
  fixed,
  fixedHex,
  nonEmpty,
  option,
  ranged,
  Reader,
} from "../core/codec/scale.js";
import {
  struct,
  tagged,
  u16,
  u32,
  u64,
  u8,
  vec,
  type Codec,
  type Tagged,
} from "../core/codec/scale.js";
import {
  Heartbeat,
  justificationWith,
  Kind,
  Roll,
  Round,
  SetId,
  Word,
} from "../core/codec/votes.js";
import { SIGNATURE_BYTES } from "../core/crypto.js";
import { NodeName } from "../pool/kept.js";
import { SUMMARY_BYTES } from "../pool/nonce-marks.js";
import { Priority } from "../core/execution/priority.js";
import { shortIds } from "./short-ids.js";

export const VERSION = 1;
export const MAX_MESSAGE_BYTES = [262_144, 33_554_432];
export const MAX_TRANSACTIONS = 4096;
/** One justification in so many blocks is enough for a node that catches up (N10). */
export const JUSTIFIED_SPAN = 32;
export const MAX_BLOCKS = 256;
export const MAX_JUSTIFICATIONS = 64;
export const MAX_ADDRESSES = 128;
/** The distance of a node that knows no way (N13.1). */
export const NO_WAY = 8;
export const MAX_HOPS = 4;
export const MAX_FOLDED = 256;
export const MAX_CLAIMS = 16;
const MAX_LIST = 65_535;
/** Past this many items, the rest of an answer is left unread, as if it had been cut short (N10). */
const ENOUGH_ITEMS = 2 ** 15;

/** N2: in all the lists of a message. More is flooding. */
export function mostItems(message: Buffer): number {
  return Math.min(67_583 + message.length / 16, 524_288);
}

/** Tag 0 then A, or tag 1 then B. */
function either<A, B>(a: Codec<A>, b: Codec<B>, isA: (value: A | B) => boolean): Codec<A | B> {
  return {
    read: (reader) => (bool.read(reader) ? b.read(reader) : a.read(reader)),
    write: (value) =>
      Buffer.concat([
        bool.write(!isA(value)),
        isA(value) ? a.write(value as A) : b.write(value as B),
      ]),
  };
}

const isHex = (value: unknown) => typeof value === "string";

const ShortIds = shortIds(MAX_TRANSACTIONS);
/** A short id, and then its check. */
const Entry = either(fixedHex(10), Transaction, isHex);
/** A `u64` that an answer must repeat, and that a double might round. */
const ExactNonce = fixedHex(8);
/** A `vec`. Most of a message's are held already, so none is cut out until it is asked for. */
const Signatures: Codec<{ length: number; at(index: number): Buffer | undefined }> = {
  read(reader) {
    const length = reader.compact();
    const all = reader.take(SIGNATURE_BYTES.ed25519 * length);
    const startOf = (index: number) => SIGNATURE_BYTES.ed25519 * index;
    return { length, at: (index) => all.subarray(startOf(index), startOf(index + 1)) };
  },
  write: (list) =>
    vec(Signature).write(Array.from({ length: list.length }, (_, index) => list.at(index)!)),
};
const Members = bytes(125);
const Address = bytes(128);
const UpToTwo = ranged(u8, 0, 2);
const Carried = struct({ challenge: Challenge, hops: ranged(u8, 0, MAX_HOPS) });
const FoldedList = nonEmpty(vec(Challenge, MAX_FOLDED));

/** The parts that hold blocks. */
function partsWith(header: Codec<Header>, body: Codec<Body>) {
  const justification = justificationWith(header);
  return {
    announce: struct({ header, entries: option(vec(Entry, MAX_LIST)) }),
    justified: struct({ header, justification }),
    given: struct({ header, body: option(body), justification: option(justification) }),
  };
}

const STRICT = partsWith(Header, Body);
/** As a running node reads them (D3.1). */
const LOOSE = partsWith(LooseHeader, LooseBody);

/** In the order of their tags. */
const FIELDS = {
  hello: struct({
    version: ranged(u8, VERSION, VERSION),
    genesisHash: Hash,
    client: bytes(64),
    address: Address,
    proofs: vec(struct({ key: Key, signature: Signature }), 1000),
  }),
  status: struct({
    head: Hash,
    headNumber: u32,
    finalized: Hash,
    finalizedNumber: u32,
    setId: SetId,
    round: ranged(u64, 0, 2 ** 48 - 1),
    wallMillis: u64,
  }),
  announce: STRICT.announce,
  votes: struct({
    setId: SetId,
    round: Round,
    kind: Kind,
    targetHash: Hash,
    targetNumber: u32,
    have: bytes(),
    included: bytes(),
    signatures: Signatures,
  }),
  heartbeats: struct({ heartbeats: vec(Heartbeat, 1000) }),
  haveTransactions: struct({ ids: ShortIds }),
  wantTransactions: struct({ ids: ShortIds }),
  transactions: struct({ transactions: vec(Transaction, MAX_TRANSACTIONS) }),
  getPeers: struct({}),
  peers: struct({
    peers: vec(struct({ address: Address, validator: option(Key) }), MAX_ADDRESSES),
  }),
  getBlocks: struct({
    id: u32,
    from: either(Hash, u32, isHex),
    count: ranged(u16, 1, MAX_BLOCKS),
    bodies: bool,
  }),
  blocks: struct({ id: u32, blocks: vec(STRICT.given) }),
  getMissing: struct({
    id: u32,
    block: Hash,
    indices: ascending(vec(u16)),
  }),
  missing: struct({ id: u32, transactions: vec(Transaction, MAX_LIST) }),
  getJustifications: struct({ id: u32, setId: SetId }),
  justifications: struct({ id: u32, justified: vec(STRICT.justified, MAX_JUSTIFICATIONS) }),
  getState: struct({
    id: u32,
    block: Hash,
    from: bytes(513),
    until: option(bytes(513)),
    maxBytes: u32,
  }),
  state: struct({ id: u32, nodes: vec(bytes(), MAX_LIST) }),
  getWitness: struct({ id: u32, block: Hash }),
  witness: struct({ id: u32, witness: option(Witness) }),
  challenge: Carried,
  folded: struct({ list: FoldedList }),
  wants: struct({ entries: bool, offers: bool, leastPriority: option(Priority), members: Members }),
  wantVotes: struct({ setId: SetId, round: Round, kind: Kind, members: Members }),
  wantEntries: struct({ block: Hash }),
  kept: struct({ hashes: vec(Hash, MAX_TRANSACTIONS) }),
  keepFor: struct({ name: NodeName, transactions: vec(Transaction, MAX_TRANSACTIONS) }),
  getKept: struct({ name: NodeName, from: Hash }),
  keptPage: struct({
    name: NodeName,
    from: Hash,
    transactions: vec(Transaction, MAX_TRANSACTIONS),
    next: option(Hash),
  }),
  getKeptOf: struct({ account: Key, nonce: ExactNonce }),
  keptOf: struct({
    account: Key,
    nonce: ExactNonce,
    transactions: vec(Transaction, MAX_TRANSACTIONS),
    summary: fixed(SUMMARY_BYTES),
  }),
  claims: struct({ values: nonEmpty(vec(Carried, MAX_CLAIMS)) }),
  route: struct({ distance: ranged(u8, 0, NO_WAY), asks: bool }),
  roll: Roll,
  words: struct({ words: nonEmpty(vec(Word, 64)) }),
  ping: struct({ value: fixedHex(8), isAnswer: bool }),
  tree: struct({
    role: UpToTwo,
    isFed: bool,
    isQuiet: bool,
    room: UpToTwo,
    takes: UpToTwo,
    gives: UpToTwo,
    roots: vec(struct({ address: Address, isNear: bool, room: UpToTwo }), 32),
  }),
};

export type MessageType = keyof typeof FIELDS;
export type Message<T extends MessageType = MessageType> = Tagged<typeof FIELDS, T>;

/** Each tag follows the one before, except after those that are not used. */
const TYPES = byTag(FIELDS, { kept: 26, claims: 32, route: 36 });

const ANSWER_TAGS = new Set([11, 13, 15, 17, 19]);
const LANE_1_TAGS = new Set([5, 6, 7, 9, ...ANSWER_TAGS, 26, 27, 29, 31]);

/** Nothing for Announce, which may go in either. */
export function laneOf(tag: number): number | undefined {
  return TYPES[tag] === "announce" ? undefined : Number(LANE_1_TAGS.has(tag));
}

const AnySize = tagged(FIELDS, TYPES);

export const Message: Codec<Message> = {
  read(reader) {
    const lane = laneOf(reader.source[0]) ?? 1;
    ensure(reader.remaining <= MAX_MESSAGE_BYTES[lane], "the message is too large");
    return AnySize.read(reader);
  },
  write: AnySize.write,
};

/** The id of an answer that is still encoded. Nothing for any other message. */
export function answerId(bytes: Buffer): number | undefined {
  return ANSWER_TAGS.has(bytes[0]) && bytes.length >= 5 ? bytes.readUInt32LE(1) : undefined;
}

/** For any message but an answer. */
export function decodeMessage(bytes: Buffer): Message {
  const type = TYPES[bytes[0]];
  if (type !== "announce") return decode(Message, bytes, mostItems(bytes));
  return { type, ...decode(LOOSE.announce, bytes.subarray(1), mostItems(bytes)) };
}

/** No answer takes long, however many small items it has. */
export function decodeAnswer(bytes: Buffer): Message {
  const type = TYPES[bytes[0]];
  const reader = new Reader(bytes, 5, mostItems(bytes));
  const id = answerId(bytes)!;
  if (type === "blocks") return { type, id, blocks: firstFew(LOOSE.given, reader) };
  if (type === "justifications") return { type, id, justified: firstFew(LOOSE.justified, reader) };
  return decode(Message, bytes, mostItems(bytes));
}

function firstFew<T>(codec: Codec<T>, reader: Reader): T[] {
  const count = reader.compact();
  const enough = reader.itemsLeft - ENOUGH_ITEMS;
  const items = [];
  while (items.length < Math.min(count, MAX_BLOCKS) && reader.itemsLeft > enough) {
    items.push(codec.read(reader));
  }
  ensure(items.length < count || reader.remaining === 0, "bytes are left over");
  return items;
}

/** The answer to each request (N10). */
export interface Answers {
  getBlocks: "blocks";
  getMissing: "missing";
  getJustifications: "justifications";
  getState: "state";
  getWitness: "witness";
}

export const REQUESTS = [
  "getBlocks",
  "getMissing",
  "getJustifications",
  "getState",
  "getWitness",
] as const;

export function answerType(request: keyof Answers): MessageType {
  return TYPES[TYPES.indexOf(request) + 1];
}
