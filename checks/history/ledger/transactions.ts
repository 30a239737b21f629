// Transactions and calls, as runtime/README.md describes them.

import {
  blake256,
  hasSmallOrder,
  isSigned,
  isSignedByEcdsa,
  isSignedBySr25519,
} from "../crypto.js";
import { concat, Cursor, type Hex, uint } from "../scale.js";

export type Call = { weight: number } & (
  | { name: "transfer"; dest: Hex; value: bigint | "all"; keepAlive: boolean }
  | { name: "put"; key: Buffer; value: Buffer | undefined }
  | { name: "clearFrom"; start: Buffer; count: number }
  | { name: "compute"; steps: number; memory: number }
  | { name: "batch"; calls: Call[] }
  | { name: "bond" | "unbond"; value: bigint }
  | { name: "register"; key: Hex; proof: Buffer }
  | { name: "stepDown" }
  | { name: "release"; key: Hex }
  | { name: "cancel" }
  | { name: "schedule"; code: Buffer; at: number }
  | { name: "approve"; proposal: Hex }
  | { name: "setCouncil"; encoded: Buffer }
);

export type Named<Name> = Call & { name: Name };

export interface Signed {
  sender: Hex;
  scheme: number;
  era?: { period: number; phase: number };
  nonce: number;
  tip: bigint;
  call: Call;
  /** The whole transaction, its prefix included. */
  bytes: Buffer;
  /** Where in those the era, nonce and tip start, and the call. The signature is just before. */
  extensionsAt: number;
  callAt: number;
}

const SCHEMES = [
  { size: 64, verify: isSigned },
  { size: 64, verify: isSignedBySr25519 },
  { size: 65, verify: isSignedByEcdsa },
];

const MAX_KEY_SIZE = 446;
/** The weight of a staking or council call, and the limit of a report. */
export const FLAT_WEIGHT = 4e6;
export const TRANSFER_WEIGHT = 8e5;
const TOLL_RESERVE = 8e5;

/** The calls of a batch, or else the call itself. */
export function partsOf(call: Call): Call[] {
  return call.name === "batch" ? call.calls : [call];
}

/** The fuel that its dispatch may use. */
export function limitOf(call: Call): number {
  const transfers = partsOf(call).filter((one) => one.name === "transfer");
  const mayReap = transfers.some(({ keepAlive }) => !keepAlive);
  return call.weight + TOLL_RESERVE * (transfers.length + Number(mayReap));
}

/** The cursor must have one transaction, and nothing else. */
export function readSigned(cursor: Cursor): Signed {
  cursor.count();
  cursor.require(cursor.number(1) === 0x84);
  const sender = readAddress(cursor);
  const scheme = cursor.number(1);
  cursor.require(scheme < SCHEMES.length);
  cursor.pass(SCHEMES[scheme].size);

  const extensionsAt = cursor.at;
  const era = readEra(cursor);
  const nonce = cursor.count(2 ** 32 - 2);
  const tip = cursor.compact(2n ** 62n);
  const callAt = cursor.at;
  const call = readCall(cursor, false);
  return { sender, scheme, era, nonce, tip, call, bytes: cursor.source, extensionsAt, callAt };
}

/** The length that it pays for, in which every scheme's signature has 64 bytes. */
export function paidLength({ bytes, scheme }: Signed): number {
  return bytes.length - SCHEMES[scheme].size + 64;
}

function messageFor(signed: Signed, genesisHash: Hex, eraHash: Buffer | Hex): Buffer {
  const { bytes, extensionsAt, callAt } = signed;
  const [call, extensions] = [bytes.subarray(callAt), bytes.subarray(extensionsAt, callAt)];
  const payload = concat(call, extensions, uint(4, 1), genesisHash, eraHash);
  return payload.length > 256 ? blake256(payload) : payload;
}

export function isSignedFor(signed: Signed, genesisHash: Hex, eraHash: Buffer | Hex): boolean {
  const message = messageFor(signed, genesisHash, eraHash);
  const { size, verify } = SCHEMES[signed.scheme];
  const signature = signed.bytes.subarray(signed.extensionsAt - size, signed.extensionsAt);
  return !hasSmallOrder(signed.sender) && verify(signed.sender, message, signature);
}

export function readCouncil(cursor: Cursor): { threshold: number; members: Hex[] } {
  return { threshold: cursor.number(4), members: cursor.vec(() => cursor.hash(), 16) };
}

function readBool(cursor: Cursor): boolean {
  const byte = cursor.number(1);
  cursor.require(byte <= 1);
  return byte === 1;
}

function readAddress(cursor: Cursor): Hex {
  cursor.require(cursor.number(1) === 0);
  return cursor.hash();
}

function readEra(cursor: Cursor): Signed["era"] {
  const low = cursor.number(1);
  if (low === 0) return undefined;
  const era = low + 256 * cursor.number(1);
  const [period, phase] = [2 ** ((era % 16) + 1), Math.floor(era / 16)];
  cursor.require(period >= 4 && period <= 4096 && phase < period);
  return { period, phase };
}

function readCall(cursor: Cursor, inBatch: boolean): Call {
  const amount = () => cursor.compact(2n ** 128n);
  const weight = FLAT_WEIGHT;
  const indices = cursor.take(2).toString("hex");
  switch (indices) {
    case "0100":
    case "0103": {
      const keepAlive = indices === "0103";
      return {
        name: "transfer",
        dest: readAddress(cursor),
        value: amount(),
        keepAlive,
        weight: TRANSFER_WEIGHT,
      };
    }
    case "0104": {
      const [dest, keepAlive] = [readAddress(cursor), readBool(cursor)];
      return { name: "transfer", dest, value: "all", keepAlive, weight: TRANSFER_WEIGHT };
    }
    case "0300":
    case "0301": {
      const key = cursor.bytes(MAX_KEY_SIZE);
      const value = indices === "0300" ? cursor.bytes(65_536) : undefined;
      return {
        name: "put",
        key,
        value,
        weight: 2e6 + 600 * key.length ** 2 + 60 * (value?.length ?? 0),
      };
    }
    case "0302": {
      const [start, count] = [cursor.bytes(MAX_KEY_SIZE), cursor.number(4)];
      cursor.require(count <= 64);
      return { name: "clearFrom", start, count, weight: 52e6 + 2e6 * count };
    }
    case "0400": {
      const steps = cursor.number(4) + cursor.number(2) + cursor.number(2);
      return { name: "compute", steps, memory: cursor.number(4), weight: cursor.number(4) };
    }
    case "0502": {
      cursor.require(!inBatch);
      const calls = cursor.vec(() => readCall(cursor, true), 16);
      return { name: "batch", calls, weight: calls.reduce((sum, { weight }) => sum + weight, 1e5) };
    }
    case "0600":
      return { name: "bond", value: amount(), weight };
    case "0601":
      return { name: "unbond", value: amount(), weight };
    case "0602":
      return { name: "register", key: cursor.hash(), proof: cursor.take(64), weight };
    case "0603":
      return { name: "stepDown", weight };
    case "0604":
      return { name: "release", key: cursor.hash(), weight: 2e8 };
    case "0700": {
      const code = cursor.bytes(262_144);
      return { name: "schedule", code, at: cursor.number(4), weight: weight + 300 * code.length };
    }
    case "0701":
      return { name: "approve", proposal: cursor.hash(), weight };
    case "0702":
      return { name: "cancel", weight };
    default: {
      cursor.require(indices === "0703");
      const start = cursor.at;
      readCouncil(cursor);
      return { name: "setCouncil", encoded: cursor.since(start), weight };
    }
  }
}
