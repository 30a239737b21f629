// All that the attacks know of the program's calls and storage (runtime/README.md). They sign with
// OpenSSL and not polkadot.js, because they need tens of thousands of transactions in a second.

import { createPrivateKey, createPublicKey, type KeyObject, sign } from "node:crypto";
import { compactToU8a } from "@polkadot/util";
import { blake256 } from "../../history/crypto.js";
import { hashedKey, Key, keyOf } from "../../history/ledger/state.js";
import { concat, hex, type Hex, uint, unhex, vec } from "../../history/scale.js";

export const TSR = 10n ** 12n;
/** Five fees, with which even a put goes before a payment that has no tip. */
export const OUTBIDDING_TIP = TSR / 1000n;
export const MAX_VALUE_BYTES = 65_536;

const PKCS8_PREFIX = "0x302e020100300506032b657004220420";
const IMMORTAL = "0x00";
const MAX_UNHASHED_BYTES = 256;

export function amount(value: number | bigint): Buffer {
  return Buffer.from(compactToU8a(value));
}

export function bytes(contents: Buffer): Buffer {
  return concat(amount(contents.length), contents);
}

export const call = {
  transfer: (to: Hex, value: bigint) => concat("0x010300", to, amount(value)),
  transferAll: (to: Hex) => concat("0x010400", to, "0x00"),
  put: (value: Buffer, key: Buffer = Buffer.alloc(0)) => concat("0x0300", bytes(key), bytes(value)),
  batch: (calls: Buffer[]) => concat("0x0502", vec(calls)),
  clearFrom: (start: Buffer, count: number) => concat("0x0302", bytes(start), uint(4, count)),
  compute: ({ loops = 0, depth = 0, memory = 0, fuel = 0 }) =>
    concat("0x0400", uint(4, loops), uint(2, depth), uint(2, 0), uint(4, memory), uint(4, fuel)),
  bond: (value: bigint) => concat("0x0600", amount(value)),
  unbond: (value: bigint) => concat("0x0601", amount(value)),
  register: (genesis: Hex, owner: Hex, key: Sender) =>
    concat("0x0602", key.id, key.sign(concat(Buffer.from("tessera/owns"), genesis, owner))),
  stepDown: () => concat("0x0603"),
};

export abstract class Sender {
  abstract readonly id: Hex;
  protected readonly scheme: Hex = "0x00";

  abstract sign(message: Buffer): Buffer;

  transaction(genesis: Hex, nonce: number, action: Buffer, tip = 0n): Hex {
    const extra = concat(IMMORTAL, amount(nonce), amount(tip));
    const payload = concat(action, extra, uint(4, 1), genesis, genesis);
    const signature = this.sign(payload.length > MAX_UNHASHED_BYTES ? blake256(payload) : payload);
    return hex(bytes(concat("0x8400", this.id, this.scheme, signature, extra, action)));
  }
}

/** An Ed25519 key: an account's, or a validator's. */
export class Signer extends Sender {
  private readonly secret: KeyObject;
  readonly id: Hex;

  constructor(readonly seed: Hex) {
    super();
    const key = concat(PKCS8_PREFIX, seed);
    this.secret = createPrivateKey({ key, format: "der", type: "pkcs8" });
    const { x } = createPublicKey(this.secret).export({ format: "jwk" });
    this.id = hex(Buffer.from(x!, "base64url"));
  }

  sign(message: Buffer): Buffer {
    return sign(null, message, this.secret);
  }
}

export function accountKey(id: Hex): Hex {
  return hashedKey(Key.Account, id);
}

export function itemKey(owner: Hex, key: Buffer): Hex {
  return keyOf(Key.Data, owner, bytes(key));
}

export function readAccount(stored: Hex | null): { nonce: number; free: bigint } {
  if (!stored) return { nonce: 0, free: 0n };
  const value = unhex(stored);
  return { nonce: value.readUInt32LE(0), free: value.readBigUInt64LE(16) };
}
