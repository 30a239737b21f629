/** Transactions and storage of the shipped program, from runtime/README.md and runtime/STAKE.md. */

import { createHash } from "node:crypto";
import { ed25519 } from "@noble/curves/ed25519.js";
import * as sr25519 from "@scure/sr25519";
import xxhash from "xxhash-wasm";
import { blake2b, KeyPair } from "./crypto.js";
import { L, scalar } from "./signatures.js";
import { bytes, compact, filled, H, join, uint, vec, type Part } from "./vector.js";

export interface Wallet {
  key: Buffer;
  scheme: number;
  sign(message: Buffer): Buffer;
}

export class User implements Wallet {
  readonly scheme = 0;
  readonly seed: Buffer;
  readonly key: Buffer;
  private readonly pair: KeyPair;

  constructor(label: string) {
    this.seed = H(label);
    this.pair = new KeyPair(this.seed);
    this.key = this.pair.key;
  }

  sign(...message: Part[]): Buffer {
    return this.pair.sign(join(message));
  }

  /** Its R is the identity, which most verifiers refuse and E7 does not. */
  withSmallNonce(): Wallet {
    const sign = (message: Buffer) => {
      const R = uint(1, 32);
      const k = scalar(
        createHash("sha512")
          .update(join(R, this.key, message))
          .digest(),
      );
      return join(R, uint((k * ed25519.utils.getExtendedPublicKey(this.seed).scalar) % L, 32));
    };
    return { key: this.key, scheme: 0, sign };
  }

  /** Another account. Its signatures are random. */
  underSr25519(): Wallet {
    const secret = sr25519.secretFromSeed(this.seed);
    return {
      key: join(sr25519.getPublicKey(secret)),
      scheme: 1,
      sign: (message) => join(sr25519.sign(secret, message)),
    };
  }
}

export const address = (key: Buffer) => join(0, key);
export const amount = (value: bigint) => (value < 2n ** 30n ? compact(Number(value)) : wide(value));

function wide(value: bigint): Buffer {
  const size = Math.ceil(value.toString(16).length / 2);
  return join(4 * (size - 4) + 3, uint(value, size));
}

/** With no tip. It is immortal, unless it is born in a block, and then lives for 64. */
export function signed(
  wallet: Wallet,
  genesisHash: Buffer,
  nonce: number,
  call: Part,
  birth?: { hash: Buffer; number: number },
): Buffer {
  const era = birth ? uint(16 * (birth.number % 64) + 5, 2) : 0;
  const extra = join(era, compact(nonce), 0);
  const payload = join(call, extra, uint(1, 4), genesisHash, birth?.hash ?? genesisHash);
  const signature = wallet.sign(payload.length > 256 ? H(payload) : payload);
  return bytes(0x84, address(wallet.key), wallet.scheme, signature, extra, call);
}

const { h64 } = await xxhash();

/** The key of an item such as `System.Account`. */
export function item(name: string, ...suffix: Part[]): Buffer {
  return join(
    name.split(".").map((half) => [0n, 1n].map((seed) => uint(h64(half, seed), 8))),
    suffix,
  );
}

export const hashed = (key: Buffer) => join(blake2b(key, 16), key);

export const SERVING = 2n ** 64n - 1n;
export const STAKE = 10n ** 15n;

export function account(free: bigint, reserved = 0n, nonce = 0): Buffer {
  return join(
    [nonce, 0, 1, 0].map((it) => uint(it, 4)),
    uint(free, 16),
    uint(reserved, 16),
    filled(32),
  );
}

export function staker(
  stake: bigint,
  key: Buffer,
  freeAt: bigint | number,
  seated: boolean,
  slashed = 0n,
  incident = 0,
): Buffer {
  return join(
    uint(stake, 16),
    uint(slashed, 16),
    key,
    uint(freeAt, 8),
    uint(incident, 4),
    Number(seated),
  );
}

export function keyRecord(owner: Buffer, seen: number, since: number, freeAt: bigint | number) {
  return join(owner, uint(seen, 4), uint(since, 4), uint(freeAt, 8));
}

/** The first `serving` keys have the seats, and the others stand for them with twice the stake. */
export function stakingPairs(
  members: { owner: Buffer; key: Buffer }[],
  serving: number,
  terms: { period: number; lock: number; seats: number },
): Buffer[][] {
  const keys = members.slice(0, serving).map(({ key }) => key);
  return [
    [join(":stake"), join(uint(terms.period, 4), uint(terms.lock, 8))],
    [item("Staking.ValidatorCount"), uint(terms.seats, 4)],
    [item("Staking.Validators"), vec(keys)],
    ...members.flatMap(({ owner, key }, index) => {
      const [stake, freeAt] = index < serving ? [STAKE, SERVING] : [2n * STAKE, 0];
      return [
        [item("System.Account", hashed(owner)), account(STAKE, stake)],
        [item("Staking.Stakers", hashed(owner)), staker(stake, key, freeAt, index < serving)],
        [item("Staking.Keys", hashed(key)), keyRecord(owner, 0, 0, freeAt)],
      ];
    }),
  ];
}
