// All that the attacks know of the program's calls and storage (runtime/README.md). They sign with
// OpenSSL and not polkadot.js, because they need tens of thousands of transactions in a second.

import { createPrivateKey, createPublicKey, type KeyObject, sign } from "node:crypto";
import { compactToU8a } from "@polkadot/util";
import { blake128, blake256 } from "../../history/crypto.js";
import { concat, hex, type Hex, uint, unhex, vec } from "../../history/scale.js";

export const TSR = 10n ** 12n;
export const MAX_VALUE_BYTES = 65_536;

const PKCS8_PREFIX = "0x302e020100300506032b657004220420";
const ACCOUNT_PREFIX = "0x26aa394eea5630e07c48ae0c9558cef7b99d880ec681799c0cf30e8886371da9";
const IMMORTAL = "0x00";
const MAX_UNHASHED_BYTES = 256;

function amount(value: number | bigint): Buffer {
  return Buffer.from(compactToU8a(value));
}

export function bytes(contents: Buffer): Buffer {
  return concat(amount(contents.length), contents);
}

export const call = {
  transfer: (to: Hex, value: bigint) => concat("0x010300", to, amount(value)),
  transferAll: (to: Hex) => concat("0x010400", to, "0x00"),
  put: (value: Buffer, key = Buffer.alloc(0)) => concat("0x0300", bytes(key), bytes(value)),
  batch: (calls: Buffer[]) => concat("0x0502", vec(calls)),
};

/** An Ed25519 key: an account's, or a validator's. */
export class Signer {
  private readonly secret: KeyObject;
  readonly id: Hex;

  constructor(readonly seed: Hex) {
    const key = concat(PKCS8_PREFIX, seed);
    this.secret = createPrivateKey({ key, format: "der", type: "pkcs8" });
    const { x } = createPublicKey(this.secret).export({ format: "jwk" });
    this.id = hex(Buffer.from(x!, "base64url"));
  }

  sign(message: Buffer): Buffer {
    return sign(null, message, this.secret);
  }

  transaction(genesis: Hex, nonce: number, action: Buffer, tip = 0n): Hex {
    const extra = concat(IMMORTAL, amount(nonce), amount(tip));
    const payload = concat(action, extra, uint(4, 1), genesis, genesis);
    const signature = this.sign(payload.length > MAX_UNHASHED_BYTES ? blake256(payload) : payload);
    return hex(bytes(concat("0x8400", this.id, "0x00", signature, extra, action)));
  }
}

export function accountKey(id: Hex): Hex {
  return hex(concat(ACCOUNT_PREFIX, blake128(unhex(id)), id));
}

export function readAccount(stored: Hex | null): { nonce: number; free: bigint } {
  if (!stored) return { nonce: 0, free: 0n };
  const value = unhex(stored);
  return { nonce: value.readUInt32LE(0), free: value.readBigUInt64LE(16) };
}
