import { createPublicKey, verify } from "node:crypto";
import { ed25519, ED25519_TORSION_SUBGROUP } from "@noble/curves/ed25519.js";
import { secp256k1 } from "@noble/curves/secp256k1.js";
import { sr25519Verify } from "@polkadot/util-crypto";
import { createBLAKE2b, type IHasher } from "hash-wasm";
import { type Hex, toUint, unhex } from "./scale.js";

function digestWith(hasher: IHasher): (bytes: Buffer) => Buffer {
  return (bytes) => Buffer.from(hasher.init().update(bytes).digest("binary"));
}

const hasher256 = await createBLAKE2b(256);
export const blake128 = digestWith(await createBLAKE2b(128));
export const blake256 = digestWith(hasher256);

/** The same, in a third of the memory. */
export function blake256Bytes(bytes: Buffer): Uint8Array {
  return hasher256.init().update(bytes).digest("binary");
}

/** Spec E7. OpenSSL accepts less than ZIP-215 does, so only its yes is final. */
export function isSigned(key: Hex, message: Buffer, signature: Buffer): boolean {
  return (
    isPlainlySigned(key, message, signature) ||
    ed25519.verify(signature, message, unhex(key), { zip215: true })
  );
}

/** As any honest signer signs. Its no is far quicker. */
export function isPlainlySigned(key: Hex, message: Buffer, signature: Buffer): boolean {
  const jwk = { kty: "OKP", crv: "Ed25519", x: unhex(key).toString("base64url") };
  return verify(null, message, createPublicKey({ key: jwk, format: "jwk" }), signature);
}

/** Spec H6. The library throws at what does not decode. */
export function isSignedBySr25519(key: Hex, message: Buffer, signature: Buffer): boolean {
  try {
    return sr25519Verify(message, signature, unhex(key));
  } catch {
    return false;
  }
}

/** Spec H8. The library throws at numbers out of range, and when there is no key to recover. */
export function isSignedByEcdsa(account: Hex, message: Buffer, signature: Buffer): boolean {
  try {
    const pair = secp256k1.Signature.fromBytes(signature.subarray(0, 64), "compact");
    if (pair.hasHighS() || signature[64] > 1) return false;
    const key = pair.addRecoveryBit(signature[64]).recoverPublicKey(blake256(message));
    return blake256(Buffer.from(key.toBytes(true))).equals(unhex(account));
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
