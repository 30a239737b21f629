// Transactions and calls, as runtime/README.md describes them.

import {
  blake256,
  hasSmallOrder,
  isSigned,
  isSignedByEcdsa,
  isSignedBySr25519,
} from "../crypto.js";
import { concat, Cursor, hex, type Hex, uint } from "../scale.js";

export const CHUNK_SIZE = 262_144;
export const MAX_CHUNKS = 16;

export type Call = { weight: number } & (
  | { name: "transfer"; dest: Hex; value: bigint | "all"; keepAlive: boolean }
  | { name: "put"; key: Buffer; value: Buffer | undefined }
  | { name: "clearFrom"; start: Buffer; count: number }
  | { name: "compute"; steps: number; memory: number }
  | { name: "remark"; text: Buffer; withEvent: boolean }
  | { name: "batch"; calls: Call[]; onFailure: "undo" | "stop" | "skip" }
  | ({ name: "multisig"; action: "alone" | "approve" | "cancel"; inner?: Call } & Operation)
  | ({ name: "sponsored"; signer: Hex; nonce: number; lastBlock: number; inner: Call } & Signature)
  | { name: "bond" | "unbond"; value: bigint }
  | { name: "register"; key: Hex; proof: Buffer }
  | { name: "stepDown" }
  | { name: "release"; key: Hex }
  | { name: "cancel" }
  | { name: "schedule"; code: Buffer; at: number }
  | { name: "upload"; index: number; chunk: Buffer }
  | { name: "scheduleUploaded"; length: number; at: number }
  | { name: "approve"; proposal: Hex }
  | { name: "setCouncil"; encoded: Buffer }
);

type Operation = { threshold: number; others: Hex[]; height?: number; hash: Hex };
/** `covered` is all that follows the signature. */
type Signature = { scheme: number; signature: Buffer; covered: Buffer };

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

/** The call, and all that lie within it. */
export function partsOf(call: Call): Call[] {
  if (call.name === "batch") return [call, ...call.calls.flatMap(partsOf)];
  return "inner" in call && call.inner ? [call, ...partsOf(call.inner)] : [call];
}

/** Whether it ranks as a transfer does, under a program of this version. */
export function isPayment(call: Call, version: number): boolean {
  if (version < 6) return call.weight === TRANSFER_WEIGHT;
  const names = partsOf(call).map(({ name }) => name);
  const transfers = names.filter((name) => name === "transfer");
  return transfers.length === 1 && !names.includes("multisig") && call.weight < 2e6;
}

/** The fuel that its dispatch may use. */
export function limitOf(call: Call): number {
  const parts = partsOf(call);
  const transfers = parts.filter((one) => one.name === "transfer");
  const multisigs = parts.filter((one) => one.name === "multisig");
  const mayReap = transfers.some(({ keepAlive }) => !keepAlive);
  return call.weight + TOLL_RESERVE * (transfers.length + 3 * multisigs.length + Number(mayReap));
}

/** Whether a program of this version has every part of the call. */
export function isOffered(call: Call, version: number, hasCompute: boolean): boolean {
  return partsOf(call).every((one) => {
    if (one.name === "compute") return hasCompute;
    if (version >= 6) return true;
    if (one.name === "batch") return one.onFailure === "undo" && one.calls.length <= 16;
    return !["remark", "multisig", "sponsored", "upload", "scheduleUploaded"].includes(one.name);
  });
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
  const call = readCall(cursor, []);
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

/** True of any call that is not sponsored. */
export function hasConsent({ sender, call }: Signed, genesisHash: Hex): boolean {
  if (call.name !== "sponsored") return true;
  const message = concat(
    Buffer.from("tessera/sponsored"),
    genesisHash,
    sender,
    blake256(call.covered),
  );
  return (
    !hasSmallOrder(call.signer) && SCHEMES[call.scheme].verify(call.signer, message, call.signature)
  );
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

function readBatch(cursor: Cursor, indices: string, within: Call["name"][]): Call {
  cursor.require(!within.includes("batch"));
  const onFailure = indices === "0502" ? "undo" : indices === "0500" ? "stop" : "skip";
  const calls = cursor.vec(() => readCall(cursor, [...within, "batch"]), 256);
  const arePlain = calls.every(({ name }) => name === "transfer" || name === "remark");
  cursor.require(onFailure === "undo" || arePlain);
  return {
    name: "batch",
    calls,
    onFailure,
    weight: calls.reduce((sum, { weight }) => sum + weight, 1e5),
  };
}

function readMultisig(cursor: Cursor, indices: string, within: Call["name"][]): Call {
  cursor.require(!within.includes("multisig"));
  const action = indices === "0b00" ? "alone" : indices === "0b03" ? "cancel" : "approve";
  const threshold = action === "alone" ? 1 : cursor.number(2);
  const others = cursor.vec(() => cursor.hash(), 99);
  const hasTimepoint = action === "cancel" || (action === "approve" && readBool(cursor));
  const height = hasTimepoint ? cursor.take(8).readUInt32LE() : undefined;
  const start = cursor.at;
  const inner = indices <= "0b01" ? readCall(cursor, [...within, "multisig"]) : undefined;
  const hash = inner ? hex(blake256(cursor.since(start))) : cursor.hash();
  for (let left = action === "approve" ? 2 : 0; left > 0; left--) cursor.compact(2n ** 64n);
  const weight = 1e6 + (inner?.weight ?? 0);
  return { name: "multisig", action, threshold, others, height, hash, inner, weight };
}

function readSponsored(cursor: Cursor): Call {
  const scheme = cursor.number(1);
  cursor.require(scheme < SCHEMES.length);
  const signature = cursor.take(SCHEMES[scheme].size);
  const start = cursor.at;
  const [signer, nonce, lastBlock] = [cursor.hash(), cursor.number(4), cursor.number(4)];
  cursor.require(nonce < 2 ** 32 - 1);
  const inner = readCall(cursor, ["sponsored"]);
  const signed = { scheme, signature, covered: cursor.since(start) };
  return {
    name: "sponsored",
    signer,
    nonce,
    lastBlock,
    inner,
    ...signed,
    weight: 5e5 + inner.weight,
  };
}

function readCall(cursor: Cursor, within: Call["name"][]): Call {
  const amount = () => cursor.compact(2n ** 128n);
  const weight = FLAT_WEIGHT;
  const indices = cursor.take(2).toString("hex");
  switch (indices) {
    case "0000":
    case "0007": {
      const text = cursor.bytes(65_536);
      return {
        name: "remark",
        text,
        withEvent: indices === "0007",
        weight: 2e5 + 10 * text.length,
      };
    }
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
    case "0500":
    case "0502":
    case "0504":
      return readBatch(cursor, indices, within);
    case "0b00":
    case "0b01":
    case "0b02":
    case "0b03":
      return readMultisig(cursor, indices, within);
    case "0c00":
      cursor.require(within.length === 0);
      return readSponsored(cursor);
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
    case "0704": {
      const [index, chunk] = [cursor.number(1), cursor.bytes(CHUNK_SIZE)];
      cursor.require(index < MAX_CHUNKS && !within.includes("batch"));
      return { name: "upload", index, chunk, weight: weight + 60 * chunk.length };
    }
    case "0705": {
      const [length, at] = [cursor.number(4), cursor.number(4)];
      cursor.require(length > 0 && length <= MAX_CHUNKS * CHUNK_SIZE);
      return { name: "scheduleUploaded", length, at, weight: 16e6 + 120 * length };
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
