// Transactions and calls, as runtime/README.md describes them.

import { Cursor, hex, type Hex } from "../scale.js";

export type Call = { limit: number } & (
  | { name: "transfer"; dest: Hex; value: bigint | "all"; keepAlive: boolean }
  | { name: "put"; key: Hex; value: Buffer | undefined }
  | { name: "clearPrefix"; prefix: Hex; count: number }
  | { name: "compute"; steps: number; memory: number }
  | { name: "batch"; calls: Call[] }
  | { name: "stake"; value: bigint; isBond: boolean }
  | { name: "schedule"; code: Buffer; at: number }
);

export interface Signed {
  sender: Hex;
  signature: Buffer;
  era?: { period: number; phase: number };
  nonce: number;
  tip: bigint;
  call: Call;
  /** The call, era, nonce and tip, with which the signed payload starts. */
  payloadStart: Buffer;
}

const MAX_KEY_SIZE = 448;

export function readTransaction(cursor: Cursor): Signed {
  cursor.count();
  cursor.require(cursor.number(1) === 0x84);
  const sender = readAddress(cursor);
  cursor.require(cursor.number(1) === 0);
  const signature = cursor.take(64);

  const extensionsAt = cursor.at;
  const era = readEra(cursor);
  const nonce = cursor.count(2 ** 32 - 2);
  const tip = cursor.compact(2n ** 62n);
  const extensions = cursor.since(extensionsAt);
  const callAt = cursor.at;
  const call = readCall(cursor, false);
  const payloadStart = Buffer.concat([cursor.since(callAt), extensions]);
  return { sender, signature, era, nonce, tip, call, payloadStart };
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
  const userKey = () => hex(cursor.bytes(MAX_KEY_SIZE));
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
        limit: 8e5,
      };
    }
    case "0104": {
      const [dest, flag] = [readAddress(cursor), cursor.number(1)];
      cursor.require(flag <= 1);
      return { name: "transfer", dest, value: "all", keepAlive: flag === 1, limit: 8e5 };
    }
    case "0300": {
      const [key, value] = [cursor.bytes(MAX_KEY_SIZE), cursor.bytes(65_536)];
      return { name: "put", key: hex(key), value, limit: 2e5 + 60 * (key.length + value.length) };
    }
    case "0301":
      return { name: "put", key: userKey(), value: undefined, limit: 2e5 };
    case "0302": {
      const [prefix, count] = [userKey(), cursor.number(4)];
      cursor.require(count <= 64);
      return { name: "clearPrefix", prefix, count, limit: 52e6 + 25e4 * count };
    }
    case "0400": {
      const steps = cursor.number(4) + cursor.number(2) + cursor.number(2);
      return { name: "compute", steps, memory: cursor.number(4), limit: cursor.number(4) };
    }
    case "0502": {
      cursor.require(!inBatch);
      const calls = cursor.vec(() => readCall(cursor, true), 16);
      return { name: "batch", calls, limit: calls.reduce((sum, { limit }) => sum + limit, 1e5) };
    }
    case "0600":
    case "0601":
      return { name: "stake", value: amount(), isBond: indices === "0600", limit: 6e5 };
    default: {
      cursor.require(indices === "0700");
      const code = cursor.bytes(262_144);
      return { name: "schedule", code, at: cursor.number(4), limit: 5e5 + 300 * code.length };
    }
  }
}
