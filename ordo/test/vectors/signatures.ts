/** E7. Each verdict follows from how the case was made, not from a verifier. */

import { createHash } from "node:crypto";
import { ed25519, ED25519_TORSION_SUBGROUP } from "@noble/curves/ed25519.js";
import { filled, hex, join, noise, uint, type Vector } from "./vector.js";

const { Point } = ed25519;
const L = 2n ** 252n + 27742317777372353535851937790883648493n;
const P = 2n ** 255n - 19n;
const SIGN = 2n ** 255n;
const TORSION = ED25519_TORSION_SUBGROUP.map((point) => Point.fromHex(point));
const MESSAGE = join("Zcash");

/** The eight points of small order, then their six other encodings: y unreduced, or x = -0. */
const SMALL_ORDER = [
  ...ED25519_TORSION_SUBGROUP.map(hex),
  ...[1n + SIGN, P - 1n + SIGN, P, P + SIGN, P + 1n, P + 1n + SIGN].map((y) => uint(y, 32)),
];

const scalar = (bytes: Buffer) => BigInt("0x" + Buffer.from(bytes).reverse().toString("hex")) % L;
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

export function* signatures(): Iterable<Vector> {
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
