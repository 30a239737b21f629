/** E7, H6 and H8. Each verdict follows from how the case was made, not from a verifier. */

import { createHash } from "node:crypto";
import { ed25519, ED25519_TORSION_SUBGROUP, ristretto255 } from "@noble/curves/ed25519.js";
import * as sr25519 from "@scure/sr25519";
import { ecdsa } from "./ecdsa.js";
import { filled, hex, join, noise, range, uint, type Vector } from "./vector.js";

const { Point } = ed25519;
export const L = 2n ** 252n + 27742317777372353535851937790883648493n;
const P = 2n ** 255n - 19n;
const SIGN = 2n ** 255n;
const TORSION = ED25519_TORSION_SUBGROUP.map((point) => Point.fromHex(point));
const MESSAGE = join("Zcash");

/** The eight points of small order, then their six other encodings: y unreduced, or x = -0. */
const SMALL_ORDER = [
  ...ED25519_TORSION_SUBGROUP.map(hex),
  ...[1n + SIGN, P - 1n + SIGN, P, P + SIGN, P + 1n, P + 1n + SIGN].map((y) => uint(y, 32)),
];

const integer = (bytes: Buffer) => BigInt("0x" + Buffer.from(bytes).reverse().toString("hex"));
export const scalar = (bytes: Buffer) => integer(bytes) % L;
const encoded = (secret: bigint, torsion = Point.ZERO) =>
  join(Point.BASE.multiply(secret).add(torsion).toBytes());
const SECRET = scalar(noise("secret", 32));
const NONCE = scalar(noise("nonce", 32));

/** S = r + k a, where r and a are the logarithms of R and A once their torsion is left out. */
function sign(A: Buffer, a: bigint, R: Buffer, r: bigint, message = MESSAGE, add = 0n): Buffer {
  const k = scalar(
    createHash("sha512")
      .update(join(R, A, message))
      .digest(),
  );
  return join(R, uint(((r + k * a) % L) + add, 32));
}

function verifies(
  valid: boolean,
  name: string,
  key: Buffer,
  signature: Buffer,
  message = MESSAGE,
): Vector {
  return {
    name: `E7 ${name}`,
    request: { op: "verify", key, message, signature },
    expect: { valid },
  };
}

const SR_SECRET = sr25519.secretFromSeed(noise("sr25519", 32));

/** By a library that shares nothing with the one that Ordo verifies with. */
export const SR25519 = {
  key: join(sr25519.getPublicKey(SR_SECRET)),
  sign: (message: Buffer) => join(sr25519.sign(SR_SECRET, message, filled(32))),
};

function* schnorrkel() {
  const judges = (...args: Parameters<typeof verifies>): Vector => {
    const { request, expect } = verifies(...args);
    return { name: `H6 ${args[1]}`, request: { ...request, sr25519: true }, expect };
  };
  const { key, sign } = SR25519;
  const honest = sign(MESSAGE);
  // The lengths fall on each side of the ends of Strobe's blocks of 166 bytes.
  for (const length of [0, 1, ...range(12).map((i) => 20 + 15 * i), 1000]) {
    const message = noise("message", length);
    yield judges(true, `a message of ${length} bytes`, key, sign(message), message);
  }
  const alice = hex("d43593c715fdd31c61141abd04a99fd6822c8558854ccde39a5684e7a56da27d");
  const published = hex(
    "1037eb7e51613d0dcf5930ae518819c87d655056605764840d9280984e1b7063" +
      "c4566b55bf292fcab07b369d01095879b50517beca4d26e6a65866e25fec0d83",
  );
  const claim = join(
    "I hereby verify that I control 5GrwvaEF5zXb26Fz9rcQpDWS57CtERHpNehXCPcNoHGKutQY",
  );
  yield judges(true, "the known answer of Polkadot's libraries", alice, published, claim);
  yield judges(false, "another message", key, honest, join("zcash"));
  yield judges(false, "another key", alice, honest);
  yield judges(false, "a signature of 65 bytes", key, join(honest, 0));
  yield judges(false, "a key of 31 bytes", key.subarray(1), honest);
  yield verifies(false, "an sr25519 signature", key, honest);

  const marked = (R: Buffer, s: bigint) => join(R, uint(s + SIGN, 32));
  const [R, s] = [honest.subarray(0, 32), integer(honest.subarray(32)) - SIGN];
  yield judges(false, "no marker", key, join(R, uint(s, 32)));
  for (const times of [1n, 7n])
    yield judges(false, `s + ${times} L`, key, marked(R, s + times * L));

  // Under the identity, k does not matter: R is the encoding of [s]B.
  const zero = filled(32);
  const times = (n: bigint) => join(ristretto255.Point.BASE.multiply(n).toBytes());
  yield judges(true, "the identity as key", zero, marked(times(NONCE), NONCE));
  yield judges(true, "the identity as key and R", zero, marked(zero, 0n));
  yield judges(true, "s = L - 1", zero, marked(times(L - 1n), L - 1n));
  yield judges(false, "s = L", zero, marked(zero, L));
  yield judges(false, "all zeros", zero, filled(64));
  for (const [name, odd] of [
    ["p", P],
    ["p - 1", P - 1n],
    ["1", 1n],
    ["2^255", SIGN],
  ] as const) {
    yield judges(false, `${name} as the identity key`, uint(odd, 32), marked(zero, 0n));
    yield judges(false, `${name} as the identity R`, zero, marked(uint(odd, 32), 0n));
  }
  const point = integer(times(NONCE));
  yield judges(false, "a negative R", zero, marked(uint(P - point, 32), NONCE));
  yield judges(false, "R with its top bit set", zero, marked(uint(point + SIGN, 32), NONCE));
  yield judges(false, "a key that is no point", uint(2, 32), marked(zero, 0n));
}

export function* signatures(): Iterable<Vector> {
  yield* schnorrkel();
  yield* ecdsa();
  const A = encoded(SECRET);
  const R = encoded(NONCE);
  const honest = sign(A, SECRET, R, NONCE);
  for (const message of [0, 1, 64, 1000].map((length) => noise("message", length))) {
    yield verifies(
      true,
      `a message of ${message.length} bytes`,
      A,
      sign(A, SECRET, R, NONCE, message),
      message,
    );
  }
  yield verifies(false, "another message", A, honest, join("zcash"));
  yield verifies(
    false,
    "a signature of the empty message",
    A,
    sign(A, SECRET, R, NONCE, filled(0)),
  );
  yield verifies(false, "another key", R, honest);
  yield verifies(false, "S + 1", A, sign(A, SECRET, R, NONCE, MESSAGE, 1n));
  for (const times of [1n, 2n, 8n, 14n]) {
    yield verifies(false, `S + ${times} L`, A, sign(A, SECRET, R, NONCE, MESSAGE, times * L));
  }
  yield verifies(
    false,
    "S = L with small orders",
    SMALL_ORDER[0],
    join(SMALL_ORDER[0], uint(L, 32)),
  );
  yield verifies(true, "S = L - 1", SMALL_ORDER[0], join(encoded(L - 1n), uint(L - 1n, 32)));
  yield verifies(false, "a signature of 65 bytes", A, join(honest, 0));
  yield verifies(false, "a signature of 63 bytes", A, honest.subarray(0, 63));
  yield verifies(false, "a key of 33 bytes", join(A, 0), honest);
  yield verifies(false, "a key of 31 bytes", A.subarray(0, 31), honest);
  yield verifies(false, "all empty", filled(0), filled(0), filled(0));
  yield verifies(false, "A is off the curve", uint(2, 32), join(SMALL_ORDER[0], filled(32)));
  yield verifies(false, "R is off the curve", SMALL_ORDER[0], join(uint(2, 32), filled(32)));

  for (const [i, first] of SMALL_ORDER.entries()) {
    yield verifies(true, `small A ${i}, honest R`, first, sign(first, 0n, R, NONCE));
    yield verifies(true, `honest A, small R ${i}, hashed as given`, A, sign(A, SECRET, first, 0n));
    yield verifies(false, `small A ${i}, small R, S = 1`, first, join(first, uint(1, 32)));
    for (const [j, second] of SMALL_ORDER.entries()) {
      yield verifies(true, `small A ${i}, small R ${j}`, first, join(second, filled(32)));
    }
  }
  for (const [i, first] of TORSION.entries()) {
    for (const [j, second] of TORSION.entries()) {
      const key = encoded(SECRET, first);
      yield verifies(
        true,
        `mixed A ${i}, mixed R ${j}`,
        key,
        sign(key, SECRET, encoded(NONCE, second), NONCE),
      );
    }
  }
}
