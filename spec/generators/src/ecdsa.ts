/** H7 and H8. Each verdict follows from how the case was made, not from a verifier. */

import { secp256k1 } from "@noble/curves/secp256k1.js";
import { body, HEAP_BASE, price, program, sized, span, table, type Func } from "./assembler.js";
import { aborts, atTheLimit, fuelOf, PAGE, returns, type Case } from "./call.js";
import { filled, H, join, noise, range, uint, type Vector } from "./vector.js";

const { Point } = secp256k1;
const { Fn } = Point;
const N = Fn.ORDER;
const HALF = (N - 1n) / 2n;
const EXTENSION = "ext_tessera_ecdsa_verify_version_1";
const STUB: Func = { type: "i32 i64 i32 -> i32", code: "unreachable" };
const MESSAGE = join("hello");

const integer = (bytes: Buffer) => BigInt("0x" + bytes.toString("hex"));
const bigEndian = (value: bigint) => uint(value, 32).reverse();
const digestOf = (message: Buffer) => integer(H(message)) % N;
const accountOf = (key: typeof Point.BASE) => H(join(key.toBytes(true)));
const encoded = (r: bigint, s: bigint, v: number) => join(bigEndian(r), bigEndian(s), v);
const SECRET = integer(noise("ecdsa secret", 32)) % N;
const NONCE = integer(noise("ecdsa nonce", 32)) % N;

/** With a low s. Under the secret 0, Q is the point at infinity. */
function sign(message: Buffer, secret = SECRET, k = NONCE): [r: bigint, s: bigint, v: number] {
  const { x, y } = Point.BASE.multiply(k).toAffine();
  const s = Fn.div(Fn.create(digestOf(message) + x * secret), k);
  return s > HALF ? [x, N - s, 1 - Number(y & 1n)] : [x, s, Number(y & 1n)];
}

export const ECDSA = {
  key: accountOf(Point.BASE.multiply(SECRET)),
  sign: (message: Buffer) => encoded(...sign(message)),
};

/** The account that steps 3 and 4 of H8 give, from the R that has this x and an even y. */
function accountFor(x: bigint, s: bigint): Buffer {
  const sR = Point.fromBytes(join(2, bigEndian(x))).multiply(s);
  return accountOf(sR.subtract(Point.BASE.multiply(digestOf(MESSAGE))).multiply(Fn.inv(x % N)));
}

export function* ecdsa(): Iterable<Vector> {
  function judges(
    valid: boolean,
    name: string,
    signature: Buffer,
    key = ECDSA.key,
    message = MESSAGE,
  ) {
    const request = { op: "verify", key, message, signature, ecdsa: true };
    return { name: `H8 ${name}`, request, expect: { valid } };
  }
  for (const length of [0, 1, 32, 128, 129, 1000]) {
    const message = noise("message", length);
    yield judges(true, `a message of ${length} bytes`, ECDSA.sign(message), ECDSA.key, message);
  }
  const several = range(16).map((i) => sign(MESSAGE, SECRET, NONCE + BigInt(i)));
  for (const v of [0, 1]) {
    const [r, s] = several.find((it) => it[2] === v)!;
    yield judges(true, `v = ${v}`, encoded(r, s, v));
    for (const other of [1 - v, v + 2, v + 4, v + 27, v + 128]) {
      yield judges(false, `${other} for v = ${v}`, encoded(r, s, other));
    }
    yield judges(false, `the high s for v = ${v}`, encoded(r, N - s, 1 - v));
  }
  const honest = ECDSA.sign(MESSAGE);
  const key = Point.BASE.multiply(SECRET);
  yield judges(false, "another message", honest, ECDSA.key, join("jello"));
  yield judges(false, "the digest as the message", honest, ECDSA.key, H(MESSAGE));
  yield judges(false, "the account of -Q", honest, accountOf(key.negate()));
  yield judges(false, "the hash of the uncompressed key", honest, H(join(key.toBytes(false))));
  yield judges(false, "the key for the account", honest, join(key.toBytes(true)));
  yield judges(false, "a signature of 64 bytes", honest.subarray(0, 64));
  yield judges(false, "a signature of 66 bytes", join(honest, 0));
  yield judges(false, "all zeros", filled(65), filled(32));

  yield judges(true, "r = 1 and s = 1", encoded(1n, 1n, 0), accountFor(1n, 1n));
  yield judges(false, "r = n + 1", encoded(N + 1n, 1n, 0), accountFor(1n, 1n));
  yield judges(false, "s = n + 1", encoded(1n, N + 1n, 0), accountFor(1n, 1n));
  yield judges(true, "r = n - 2", encoded(N - 2n, 1n, 0), accountFor(N - 2n, 1n));
  yield judges(false, "r = n + 2, an x", encoded(N + 2n, 1n, 0), accountFor(N + 2n, 1n));
  yield judges(false, "v = 2 for the x n + 2", encoded(2n, 1n, 2), accountFor(N + 2n, 1n));
  yield judges(true, "the highest s", encoded(1n, HALF, 0), accountFor(1n, HALF));
  yield judges(false, "the next s", encoded(1n, HALF + 1n, 0), accountFor(1n, HALF + 1n));
  const withoutR = accountOf(Point.BASE.multiply(digestOf(MESSAGE)).negate());
  yield judges(false, "s = 0", encoded(1n, 0n, 0), withoutR);
  yield judges(false, "r = 0", encoded(0n, 1n, 0));
  yield judges(false, "r = n", encoded(N, 1n, 0));
  yield judges(false, "r = 5, which is no x", encoded(5n, 1n, 0));
  for (const [i, zero] of [filled(0), filled(1), filled(33), join(2, filled(32))].entries()) {
    yield judges(false, `Q at infinity, as ${i}`, encoded(...sign(MESSAGE, 0n)), H(zero));
  }
}

/** Function 1 is exported as the extension, and its result is the output. */
function asking(
  valid: number,
  call = "call f1",
  signatureAt = HEAP_BASE,
  accountAt = HEAP_BASE + 65,
) {
  const operands = `i32.const ${signatureAt} i64.const ${span(HEAP_BASE + 97, 5)} i32.const ${accountAt}`;
  return {
    code: `i32.const 0 ${operands} ${call} i32.store 2 0 i64.const ${span(0, 4)}`,
    input: join(ECDSA.sign(MESSAGE), ECDSA.key, valid ? MESSAGE : "jello"),
    functions: [STUB],
    exports: [[sized(EXTENSION), 0, 1]],
    extra: 13 + 600_050,
    output: uint(valid, 4),
  } satisfies Case;
}

/** The stub is called from so deep that the frames, with its own of 35, sum to `total`. */
function deep(total: number): Case {
  const depth = 452;
  const frame = (func: Func, locals: number) => 32 + locals + Math.floor(body(func).length / 8);
  const down = "local.get 0 i32.const 1 i32.sub call f2";
  const ask = "i32.const 0 i64.const 0 i32.const 0 call f1 drop";
  const sinker = { type: "i32 ->", code: `local.get 0 if void ${down} else ${ask} end` };
  const code = `i32.const ${depth} call f2 i64.const 0`;
  const below = 35 + (depth + 1) * frame(sinker, 1);
  const spare = total - below - frame({ code, locals: [[1, "i32"]] }, 2);
  const each = 11 + price("local.get 0 if");
  return {
    code,
    locals: [[spare, "i32"]],
    functions: [STUB, sinker],
    exports: [[sized(EXTENSION), 0, 1]],
    extra: (depth + 1) * each + depth * price(down) + price(ask) + 13 + 600_000,
  };
}

export function* stubs(): Iterable<Vector> {
  const good = asking(1);
  yield* atTheLimit("H7 a good signature", good);
  yield* atTheLimit("H7 a bad signature", asking(0));
  yield* atTheLimit("H7 by call_indirect", {
    ...asking(1, "i32.const 0 call_indirect 1 0"),
    sections: table(1, [0, [1]]),
  });
  yield returns("H7 after an import, and with a second name", {
    ...good,
    code: `i32.const 0 call malloc drop ${good.code}`,
    exports: ["other", EXTENSION].map((name) => [sized(name), 0, 2]),
    extra: good.extra + 50,
  });
  yield returns("H7 arguments at the end of memory", asking(0, "call f1", PAGE - 65, PAGE - 32));
  yield aborts("H7 a signature past the end", asking(0, "call f1", PAGE - 64, 0));
  yield aborts("H7 an account past the end", asking(0, "call f1", 0, PAGE - 31));
  yield returns("H7 frames that sum to 16,384", deep(16_384));
  yield aborts("H7 frames that sum to 16,385", deep(16_385));

  const nearMisses: Record<string, Partial<Case>> = {
    "is not exported": { exports: [] },
    "has another name": { exports: [[sized(EXTENSION.replace(/1$/, "2")), 0, 1]] },
    "is beside the stub": { functions: [STUB, STUB], exports: [[sized(EXTENSION), 0, 2]] },
    "has a longer body": { functions: [{ ...STUB, code: "unreachable nop" }] },
    "has a group of no locals": { functions: [{ ...STUB, locals: [[0, "i32"]] }] },
    "has another type": {
      ...asking(1, "call f1 i32.wrap_i64"),
      functions: [{ ...STUB, type: "i32 i64 i32 -> i64" }],
    },
  };
  for (const [name, change] of Object.entries(nearMisses)) {
    yield aborts(`H7 a function that ${name} traps`, { ...good, ...change });
  }
  yield returns("H7 an ordinary function of that name runs", {
    ...good,
    functions: [{ ...STUB, code: "i32.const 7" }],
    extra: 13 + 1,
    output: uint(7, 4),
  });
  const imports = [[sized("env"), sized(EXTENSION), 0, 1]];
  yield {
    name: "H7 an extension cannot be imported",
    request: { op: "check_code", code: program({ types: [STUB.type!], imports }) },
    expect: { valid: false },
  };

  const { name, request } = returns("H7 a trace names the extension", good);
  const fuel = fuelOf(good) - price("i32.store i64.const") - 20 * good.output.length;
  const host = [{ name: EXTENSION, fuel, args: [ECDSA.sign(MESSAGE), MESSAGE, ECDSA.key] }];
  yield { name, request: { ...request, trace: true }, expect: { aborted: false, host } };
}
