// Signs the shipped program's transactions (runtime/README.md), with no call to any node.

import { ed25519 } from "@noble/curves/ed25519.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { compact, u16, u32 } from "scale-ts";
import { demand, fromHex, hashOf, toHex } from "./bytes.js";
import type { BlockName } from "./payments.js";
import { accountId, addressOf } from "./program.js";

const TRANSACTION_VERSION = 1;
const SIGNED = 0x84;
const SCHEMES = ["ed25519", "sr25519", "ecdsa"] as const;
const LONGEST_UNHASHED = 256;

/** A key pair of polkadot.js is one too. */
export interface Signer {
  address: string;
  type: string;
  sign(message: Uint8Array): Uint8Array | Promise<Uint8Array>;
}

export interface Terms {
  genesisHash: string;
  signer: Signer;
  nonce: number;
  tip?: bigint;
  /**
   * It is valid for `period` blocks from a finalized one, such as the last receipt's. With no era it
   * never expires, and pays the base price.
   */
  era?: { birth: BlockName; period: number };
}

export function ed25519Signer(seed: string): Signer {
  demand(/^0x[0-9a-f]{64}$/i.test(seed), "a seed must be 0x and 64 hex digits");
  const secret = fromHex(seed);
  return {
    address: addressOf(toHex(ed25519.getPublicKey(secret))),
    type: "ed25519",
    sign: (message) => ed25519.sign(message, secret),
  };
}

/**
 * The call `balances.transferKeepAlive`. With a reference, which the payee's feed shows, it is a
 * `utility.batchAll` of that and a `system.remark`, and needs version 6 of the program.
 */
export function transfer(to: string, amount: bigint, reference?: string): Uint8Array {
  demand(isBelow(amount, 128n), "an amount must be a bigint from 0 to 2^128 - 1");
  const payment = concatBytes(Uint8Array.of(1, 3, 0), accountId(to), compact.enc(amount));
  if (reference === undefined) return payment;
  const text = typeof reference === "string" ? utf8ToBytes(reference) : new Uint8Array();
  demand(text.length > 0 && text.length <= 64, "a reference must be a string of 1 to 64 bytes");
  const remark = concatBytes(Uint8Array.of(0, 0), compact.enc(text.length), text);
  return concatBytes(Uint8Array.of(5, 2), compact.enc(2), payment, remark);
}

/** Gives the transaction in hex. */
export async function signCall(call: Uint8Array, terms: Terms): Promise<string> {
  const { genesisHash, signer, nonce, tip = 0n, era } = terms;
  const scheme = SCHEMES.findIndex((name) => name === signer.type);
  demand(scheme >= 0, `a signer's type must be one of ${SCHEMES.join(", ")}`);
  demand(Number.isInteger(nonce) && nonce >= 0 && nonce < 2 ** 32 - 1, `${nonce} is no nonce`);
  demand(isBelow(tip, 62n), "a tip must be a bigint from 0 to 2^62 - 1");
  const extra = concatBytes(encodeEra(era), compact.enc(nonce), compact.enc(tip));
  const hashes = [genesisHash, era?.birth.hash ?? genesisHash].map(fromHex);
  demand(
    hashes.every(({ length }) => length === 32),
    "a hash must have 32 bytes",
  );
  const payload = concatBytes(call, extra, u32.enc(TRANSACTION_VERSION), ...hashes);
  const message = payload.length > LONGEST_UNHASHED ? fromHex(hashOf(payload)) : payload;
  const content = concatBytes(
    Uint8Array.of(SIGNED, 0),
    accountId(signer.address),
    Uint8Array.of(scheme),
    await signer.sign(message),
    extra,
    call,
  );
  return toHex(concatBytes(compact.enc(content.length), content));
}

function encodeEra(era: Terms["era"]): Uint8Array {
  if (!era) return Uint8Array.of(0);
  const bits = Math.log2(era.period);
  demand(Number.isInteger(bits) && bits >= 2 && bits <= 12, "a period is 4, 8, … or 4096");
  return u16.enc(16 * (era.birth.number % era.period) + bits - 1);
}

const isBelow = (value: unknown, bits: bigint) =>
  typeof value === "bigint" && value >= 0n && value < 1n << bits;
