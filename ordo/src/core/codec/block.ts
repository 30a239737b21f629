/** Headers, transactions and blocks (E4 to E6, X9). Each type has a codec of the same name. */

import { blake2b, hashOf, type KeyPair } from "../crypto.js";
import * as scale from "./scale.js";
import { checked, ensure, mapped, prefixed, ranged, struct, vec, wrapped } from "./scale.js";
import { u32, u64, u8, type Codec, type Decoded, type Hex } from "./scale.js";

export type Hash = Hex;
export const Hash = scale.fixedHex(32);
export type Key = Hex;
export const Key = scale.fixedHex(32);
/** A copy, so that a header or a vote does not keep alive the message that it came in. */
export const Signature = mapped<Buffer, Buffer>(scale.fixed(64), Buffer.from, (bytes) => bytes);
export const Slot = ranged(u64, 0, 2 ** 48 - 1);
export type Challenge = Hex;
export const Challenge = scale.fixedHex(16);

const hashesByBody = new WeakMap<Body, Hash[]>();
const rootsByBody = new WeakMap<Body, { inherent?: Transaction; root: Hash }>();
const someHashesByBody = new WeakMap<Body, (Hash | undefined)[]>();

export const ZERO_CHALLENGE: Challenge = scale.toHex(Buffer.alloc(16));
export const ZERO_HASH: Hash = scale.toHex(Buffer.alloc(32));
export const EMPTY_BODY_ROOT = bodyRoot([]);

const below48Bits = Slot;
const Limits = struct({
  genesisMillis: below48Bits,
  slotMillis: ranged(u32, 60, Infinity),
  ranks: ranged(u8, 1, 6),
  maxTransactions: ranged(u32, 0, 65_535),
  maxBodyBytes: ranged(u32, 1, 2 ** 24),
  beginFuel: below48Bits,
  admitFuel: below48Bits,
  endFuel: below48Bits,
  blockFuel: below48Bits,
});
const Timings = struct({
  gossipMillis: ranged(u32, 10, Infinity),
  widthMillis: ranged(u32, 10, Infinity),
  heardMillis: ranged(u32, 1, Infinity),
});
const MAX_HEARD_SLOTS = 64;

export type Params = Decoded<typeof Limits> & { timings?: Decoded<typeof Timings> };
/** It takes all the rest of its input, since only that shows whether it has timings. */
export const Params: Codec<Params> = {
  read(reader) {
    const limits = Limits.read(reader);
    if (reader.remaining === 0) return limits;
    const timings = Timings.read(reader);
    ensure(timings.heardMillis <= MAX_HEARD_SLOTS * limits.slotMillis, "heard_millis is too long");
    return { ...limits, timings };
  },
  write: ({ timings, ...limits }) =>
    Buffer.concat([Limits.write(limits), timings ? Timings.write(timings) : scale.EMPTY]),
};

/** For JSON from outside. It serves for keys too. */
export function hashIn(value: unknown): Hash {
  return scale.decode(Hash, scale.fromHex(value));
}

export function isValidSet(keys: Key[]): boolean {
  return keys.length >= 1 && keys.length <= 1000 && new Set(keys).size === keys.length;
}

/** Always with its length prefix, so that its hash is `hashOf(transaction)`. */
export type Transaction = Buffer;
export const Transaction: Codec<Transaction> = {
  read(reader) {
    const start = reader.offset;
    reader.skip(reader.compact());
    return reader.source.subarray(start, reader.offset);
  },
  write: (transaction) => transaction,
};

const MAX_INHERENT_BYTES = 32;
/** E6. A copy, like a signature. */
export const Inherent = mapped<Buffer, Buffer>(
  checked(Transaction, ({ length }) => length <= MAX_INHERENT_BYTES, "too long an inherent"),
  Buffer.from,
  (bytes) => bytes,
);

const Member = mapped(
  struct({ key: Key, weight: ranged(u64, 1, 1) }),
  (member) => member.key,
  (key) => ({ key, weight: 1 }),
);
const SetChange = mapped(
  struct({ keys: checked(vec(Member, 1000), isValidSet, "bad set"), delay: ranged(u32, 0, 0) }),
  (change) => change.keys,
  (keys) => ({ keys, delay: 0 }),
);
const AnnouncementItem = prefixed("\x04FRNK", wrapped(prefixed("\x01", SetChange)));
const SlotItem = prefixed("\x06TSRA", wrapped(struct({ slot: Slot, rank: u8 })));
const EchoItem = prefixed(
  "\x06TSRC",
  wrapped(scale.ascending(scale.nonEmpty(vec(Challenge, 2000)))),
);
export type Draw = Decoded<typeof Draw>;
export const Draw = struct({ secret: Hash, commitment: Hash });
const DrawItem = prefixed("\x06TSRD", wrapped(Draw));
const SeedItem = prefixed("\x04TSRS", wrapped(struct({ genesisHash: Hash, value: Hash })));
const InherentItem = prefixed("\x04TSRT", Inherent);
const UpgradeItem = prefixed<true>("\x08", { read: () => true, write: () => scale.EMPTY });
const SealItem = prefixed("\x05TSRA", wrapped(Signature));
const ParamsItem = prefixed("\x04TSRA", wrapped(Params));
const Preamble = struct({
  parentHash: Hash,
  number: scale.compact,
  stateRoot: Hash,
  bodyRoot: Hash,
});

/** What an author seals. Genesis has slot 0 and rank 0. */
export interface UnsealedHeader extends Decoded<typeof Preamble> {
  readonly slot: number;
  readonly rank: number;
  readonly echo?: Challenge[];
  readonly draw?: Draw;
  readonly seed?: Decoded<typeof SeedItem>;
  readonly inherent?: Transaction;
  readonly announcement: Key[] | null;
  /** The upgrade mark (X2). */
  readonly upgrades?: true;
}

export interface Header extends UnsealedHeader {
  /** Null only in genesis. */
  readonly seal: Buffer | null;
  /** Null except in genesis. */
  readonly params: Params | null;
  readonly hash: Hash;
  readonly bytes: Buffer;
  /** It was read by its outline, and serves only to diverge by (D3.1). */
  readonly isMalformed?: true;
}

export const Header: Codec<Header> = {
  read(reader) {
    const start = reader.offset;
    const preamble = Preamble.read(reader);
    const digest = preamble.number === 0 ? readGenesisDigest(reader) : readDigest(reader);
    const blank = preamble.parentHash === ZERO_HASH && preamble.bodyRoot === EMPTY_BODY_ROOT;
    ensure(preamble.number > 0 || blank, "genesis has a parent or a body");
    const bytes = Buffer.from(reader.source.subarray(start, reader.offset));
    // With a spread first, V8 gives each header a class of its own, and compiles its users again.
    return { bytes, hash: hashOf(bytes), ...preamble, ...digest };
  },
  write: (header) => header.bytes,
};

function readDigest(reader: scale.Reader) {
  const items = reader.compact();
  const { slot, rank } = SlotItem.read(reader);
  const optional = {
    echo: EchoItem.readIfNext(reader),
    draw: DrawItem.readIfNext(reader),
    seed: SeedItem.readIfNext(reader),
    inherent: InherentItem.readIfNext(reader),
    announcement: AnnouncementItem.readIfNext(reader) ?? null,
    upgrades: UpgradeItem.readIfNext(reader),
  };
  const found = 2 + Object.values(optional).filter(Boolean).length;
  ensure(items === found, "a digest has the wrong number of items");
  return { slot, rank, ...optional, seal: SealItem.read(reader), params: null };
}

function readGenesisDigest(reader: scale.Reader) {
  ensure(reader.compact() === 2, "genesis needs two digest items");
  const params = ParamsItem.read(reader);
  return { slot: 0, rank: 0, announcement: AnnouncementItem.read(reader), seal: null, params };
}

type HeaderFields = Omit<Header, "hash" | "bytes">;

/** The whole encoding of each digest item. */
export function digestItems(header: HeaderFields): Buffer[] {
  const { params, echo, draw, seed, inherent, announcement, upgrades, seal } = header;
  const items = [params ? scale.encode(ParamsItem, params) : scale.encode(SlotItem, header)];
  if (echo?.length) items.push(scale.encode(EchoItem, echo));
  if (draw) items.push(scale.encode(DrawItem, draw));
  if (seed) items.push(scale.encode(SeedItem, seed));
  if (inherent) items.push(scale.encode(InherentItem, inherent));
  if (announcement) items.push(scale.encode(AnnouncementItem, announcement));
  if (upgrades) items.push(scale.encode(UpgradeItem, upgrades));
  if (seal) items.push(scale.encode(SealItem, seal));
  return items;
}

function encodeFields(header: HeaderFields): Buffer {
  const items = digestItems(header);
  return Buffer.concat([Preamble.write(header), scale.compact.write(items.length), ...items]);
}

/** What a seal signs (E8). */
export function sealMessage(header: UnsealedHeader): Buffer {
  const unsealed = encodeFields({ ...header, seal: null, params: null });
  return Buffer.concat([Buffer.from("tessera/seal"), blake2b(unsealed)]);
}

export function sealHeader(header: UnsealedHeader, author: Pick<KeyPair, "sign">): Header {
  const seal = author.sign(sealMessage(header));
  return scale.decode(Header, encodeFields({ ...header, seal, params: null }));
}

/** With a seal of zeros (G1). */
export function draftHeader(header: UnsealedHeader): Header {
  return sealHeader(header, { sign: () => Buffer.alloc(64) });
}

const lastShortened = { hash: "", id: "" };

/**
 * E5, from the transaction's hash. Several parts of the node ask for the same one in turn, and V8 would
 * have to hash each new string again to look it up.
 */
export function shortId(hash: Hash): Hex {
  if (hash === lastShortened.hash) return lastShortened.id;
  lastShortened.hash = hash;
  const at = (index: number) => hash.charCodeAt(index);
  // A slice would be hashed and compared outside compiled code, at several times the cost.
  // prettier-ignore
  return (lastShortened.id = String.fromCharCode(
    at(0), at(1), at(2), at(3), at(4), at(5), at(6), at(7), at(8),
    at(9), at(10), at(11), at(12), at(13), at(14), at(15), at(16), at(17),
  ));
}

export const MAX_BODY_LENGTH = 65_535;
export type Body = Transaction[];
export const Body = vec(Transaction, MAX_BODY_LENGTH);

export type Block = Decoded<typeof Block>;
export const Block = struct({ header: Header, body: Body });

/** E6 */
export function extrinsics(body: Body, inherent?: Transaction): Transaction[] {
  return inherent ? [...body, inherent] : body;
}

export function bodyRoot(body: Body, inherent?: Transaction): Hash {
  const known = rootsByBody.get(body);
  if (known && known.inherent === inherent) return known.root;
  const hashes = inherent ? [...hashesOf(body), hashOf(inherent)] : hashesOf(body);
  const root = hashOf(Buffer.from(hashes.map((hash) => hash.slice(2)).join(""), "hex"));
  rootsByBody.set(body, { inherent, root });
  return root;
}

/** Several parts of the node need them. The body must not change afterwards. */
export function hashesOf(body: Body): Hash[] {
  if (!hashesByBody.has(body)) {
    const known = someHashesByBody.get(body);
    hashesByBody.set(
      body,
      body.map((transaction, index) => known?.[index] ?? hashOf(transaction)),
    );
  }
  return hashesByBody.get(body)!;
}

/** For a body that is put together from the pool. */
export function noteHashes(body: Body, hashes: (Hash | undefined)[]): Body {
  someHashesByBody.set(body, hashes);
  return body;
}

export function withHashesOf(body: Body, copy: Body): Body {
  if (hashesByBody.has(body)) hashesByBody.set(copy, hashesOf(body));
  return copy;
}

export function isBodyOf(header: UnsealedHeader, body: Body): boolean {
  return bodyRoot(body, header.inherent) === header.bodyRoot;
}

/** Budgets ask this of thousands of headers at a time. */
const emptiness = new WeakMap<Header, boolean>();

export function hasEmptyBody(header: Header): boolean {
  if (!emptiness.has(header)) emptiness.set(header, isBodyOf(header, []));
  return emptiness.get(header)!;
}

/** X8 */
export type Witness = Decoded<typeof Witness>;
export const Witness = struct({
  genesis: Header,
  parent: Header,
  block: Block,
  author: Key,
  nodes: vec(scale.bytes()),
});
