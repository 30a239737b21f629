import { ed25519, ED25519_TORSION_SUBGROUP } from "@noble/curves/ed25519.js";
import { sr25519Verify } from "@polkadot/util-crypto";
import { createBLAKE2b, type IHasher } from "hash-wasm";
import { type Hex, toUint, unhex } from "./scale.js";
import { passesOpenSsl } from "./verify-ahead.js";

function digestWith(hasher: IHasher): (bytes: Buffer) => Buffer {
  return (bytes) => Buffer.from(hasher.init().update(bytes).digest("binary"));
}

export const blake128 = digestWith(await createBLAKE2b(128));
export const blake256 = digestWith(await createBLAKE2b(256));

/** Spec E7. OpenSSL accepts less than ZIP-215 does, so only its yes is final. */
export function isSigned(key: Hex, message: Buffer, signature: Buffer): boolean {
  return (
    passesOpenSsl({ key: unhex(key), message, signature }) ||
    ed25519.verify(signature, message, unhex(key), { zip215: true })
  );
}

/** Spec H6. The library throws at what does not decode. */
export function isSignedBySr25519(key: Hex, message: Buffer, signature: Buffer): boolean {
  try {
    return sr25519Verify(message, signature, unhex(key));
  } catch {
    return false;
  }
}

const yOf = (point: Hex) => BigInt.asUintN(255, toUint(unhex(point))) % (2n ** 255n - 19n);
const SMALL_ORDER = new Set(ED25519_TORSION_SUBGROUP.map((point) => yOf(`0x${point}`)));

/** Whether anybody could sign for this key. The program then takes no signature of it. */
export function hasSmallOrder(key: Hex): boolean {
  return SMALL_ORDER.has(yOf(key));
}
