// Headers, blocks, votes, justifications and the genesis file (spec E4 to E8, X9, X10).

import { blake256, isSigned } from "./crypto.js";
import { compact, concat, Cursor, hex, type Hex, uint, unhex } from "./scale.js";

const item = (tag: number, engine: string) => concat(uint(1, tag), Buffer.from(engine));
const PARAMS = item(4, "TSRA");
export const SLOT = item(6, "TSRA");
const ECHO = item(6, "TSRC");
const DRAW = item(6, "TSRD");
export const SEED = item(4, "TSRS");
const INHERENT = item(4, "TSRT");
const ANNOUNCEMENT = item(4, "FRNK");
export const UPGRADE_MARK = uint(1, 8);
export const SEAL = item(5, "TSRA");

export const PREVOTE = 0;
export const PRECOMMIT = 1;
const CHALLENGE_SIZE = 16;
const MAX_ECHOES = 2000;

export interface Header {
  hash: Hex;
  parentHash: Hex;
  number: number;
  stateRoot: Hex;
  bodyRoot: Hex;
  slot: number;
  rank: number;
  draw?: { secret: Hex; commitment: Hex };
  seed?: { genesisHash: Hex; value: Hex };
  /** With its length prefix. */
  inherent?: Hex;
  announced?: Hex[];
  upgrades?: boolean;
  /** Genesis has none. */
  seal?: { message: Buffer; signature: Buffer };
}

export interface Transaction {
  hash: Hex;
  /** With the length prefix. */
  bytes: Buffer;
}

export interface Vote {
  kind: number;
  hash: Hex;
  number: number;
  round: number;
  set: number;
  key: Hex;
  signature: Buffer;
}

export interface Justification {
  round: number;
  hash: Hex;
  number: number;
  precommits: Pick<Vote, "hash" | "number" | "signature" | "key">[];
  ancestry: Header[];
}

/** Spec X9. */
export interface Params {
  genesisMillis: number;
  slotMillis: number;
  ranks: number;
  maxTransactions: number;
  maxBodyBytes: number;
  beginFuel: number;
  admitFuel: number;
  blockFuel: number;
}

export interface Genesis extends Params {
  header: Header;
  /** U, in which the spec counts waits (B1.0). */
  unitMillis: number;
  pairs: [Hex, Buffer][];
}

export function readRoots(cursor: Cursor) {
  return {
    parentHash: cursor.hash(),
    number: cursor.count(),
    stateRoot: cursor.hash(),
    bodyRoot: cursor.hash(),
  };
}

function readItem(cursor: Cursor, kind: Buffer): Cursor {
  cursor.require(cursor.skip(kind));
  return new Cursor(cursor.bytes());
}

function readSet(change: Cursor): Hex[] {
  change.require(change.number(1) === 1);
  return change.vec(() => {
    const key = change.hash();
    change.require(change.number(8) === 1);
    return key;
  });
}

/** Says whether an echo was next. Nothing here needs its challenges. */
function skipEcho(cursor: Cursor): boolean {
  if (!cursor.skip(ECHO)) return false;
  const echo = new Cursor(cursor.bytes());
  const challenges = echo.vec(() => echo.take(CHALLENGE_SIZE), MAX_ECHOES);
  const ascend = challenges.slice(1).every((one, index) => one.compare(challenges[index]) > 0);
  cursor.require(echo.isAtEnd() && challenges.length > 0 && ascend);
  return true;
}

function readTwoHashes(cursor: Cursor, kind: Buffer): [Hex, Hex] | undefined {
  if (!cursor.skip(kind)) return undefined;
  cursor.require(cursor.count() === 64);
  return [cursor.hash(), cursor.hash()];
}

/** Spec E8. */
export function sealMessage(unsealedHeader: Buffer): Buffer {
  return concat(Buffer.from("tessera/seal"), blake256(unsealedHeader));
}

export function readHeader(cursor: Cursor): Header {
  const start = cursor.at;
  const roots = readRoots(cursor);
  const beforeDigest = cursor.since(start);
  const items = cursor.count();

  const digestStart = cursor.at;
  const claim = readItem(cursor, SLOT);
  const [slot, rank] = [claim.number(8), claim.number(1)];
  const hasEcho = skipEcho(cursor);
  const [drawn, seeded] = [DRAW, SEED].map((kind) => readTwoHashes(cursor, kind));
  const inherent = cursor.skip(INHERENT) ? hex(readTransaction(cursor).bytes) : undefined;
  const announced = cursor.skip(ANNOUNCEMENT) ? readSet(new Cursor(cursor.bytes())) : undefined;
  const upgrades = cursor.skip(UPGRADE_MARK);
  const optional = [hasEcho, drawn, seeded, inherent, announced, upgrades];
  cursor.require(items === 2 + optional.filter(Boolean).length);
  const unsealed = concat(beforeDigest, compact(items - 1), cursor.since(digestStart));
  const seal = {
    message: sealMessage(unsealed),
    signature: readItem(cursor, SEAL).take(64),
  };
  const draw = drawn && { secret: drawn[0], commitment: drawn[1] };
  const seed = seeded && { genesisHash: seeded[0], value: seeded[1] };
  const hash = hex(blake256(cursor.since(start)));
  return { hash, ...roots, slot, rank, draw, seed, inherent, announced, upgrades, seal };
}

function readTransaction(cursor: Cursor): Transaction {
  const start = cursor.at;
  cursor.bytes();
  const bytes = cursor.since(start);
  return { hash: hex(blake256(bytes)), bytes };
}

/** A body that does not give the header's root says nothing about the block (spec E6). */
export function readBlock(cursor: Cursor): { header: Header; body?: Transaction[] } {
  const header = readHeader(cursor);
  const body = cursor.vec(() => readTransaction(cursor));
  const hashes = Buffer.from(body.map(({ hash }) => hash.slice(2)).join(""), "hex");
  const root = hex(
    blake256(concat(hashes, header.inherent ? blake256(unhex(header.inherent)) : "0x")),
  );
  return { header, body: root === header.bodyRoot ? body : undefined };
}

export function readVote(cursor: Cursor): Vote {
  return {
    kind: cursor.number(1),
    hash: cursor.hash(),
    number: cursor.number(4),
    round: cursor.number(8),
    set: cursor.number(8),
    key: cursor.hash(),
    signature: cursor.take(64),
  };
}

export function messageOf({ kind, hash, number, round, set }: Vote): Buffer {
  return concat(uint(1, kind), hash, uint(4, number), uint(8, round), uint(8, set));
}

export function isGenuine(vote: Vote): boolean {
  return isSigned(vote.key, messageOf(vote), vote.signature);
}

export function readJustification(cursor: Cursor): Justification {
  return {
    round: cursor.number(8),
    hash: cursor.hash(),
    number: cursor.number(4),
    precommits: cursor.vec(() => ({
      hash: cursor.hash(),
      number: cursor.number(4),
      signature: cursor.take(64),
      key: cursor.hash(),
    })),
    ancestry: cursor.vec(() => readHeader(cursor)),
  };
}

export function readParams(cursor: Cursor): Params {
  const [
    genesisMillis,
    slotMillis,
    ranks,
    maxTransactions,
    maxBodyBytes,
    beginFuel,
    admitFuel,
    ,
    blockFuel,
  ] = [8, 4, 1, 4, 4, 8, 8, 8, 8].map((size) => cursor.number(size));
  return {
    genesisMillis,
    slotMillis,
    ranks,
    maxTransactions,
    maxBodyBytes,
    beginFuel,
    admitFuel,
    blockFuel,
  };
}

export function readGenesis(file: Cursor): Genesis {
  file.require(file.skip(Buffer.from("TSRG")));
  const encoded = file.bytes();
  const cursor = new Cursor(encoded);
  const roots = readRoots(cursor);
  cursor.require(cursor.count() === 2);
  const params = readItem(cursor, PARAMS);
  const announced = readSet(readItem(cursor, ANNOUNCEMENT));

  const pairs: [Hex, Buffer][] = [];
  while (!file.isAtEnd()) pairs.push([hex(file.bytes()), file.bytes()]);
  const limits = readParams(params);
  const gossipMillis = params.isAtEnd() ? 0 : params.number(4);
  return {
    header: { hash: hex(blake256(encoded)), ...roots, slot: 0, rank: 0, announced },
    ...limits,
    unitMillis: Math.max(limits.slotMillis, 2 * gossipMillis),
    pairs,
  };
}
