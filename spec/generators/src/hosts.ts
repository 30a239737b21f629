/** H1 to H7, and the trace of C2. */

import { blake2b, KeyPair } from "./crypto.js";
import { HEAP_BASE, HOSTS, program, span } from "./assembler.js";
import {
  aborts,
  atTheLimit,
  fuelToStart,
  PAGE,
  PAGE_FUEL,
  quiet,
  returns,
  type Case,
} from "./call.js";
import { stubs } from "./ecdsa.js";
import { wideKeys } from "./model-trie.js";
import { SR25519 } from "./signatures.js";
import { bytes, filled, hex, join, noise, range, uint, type Part, type Vector } from "./vector.js";

const NONE = join(0);
const some = (value: Part) => join(1, bytes(value));
const state = (...keys: string[]) => keys.map((key) => [join(key), join("old")]);

/** A storage function's name, then its arguments. */
type Step = ["get" | "clear" | "next_key", Part] | ["set", Part, Part];

const FIRST_CHARGE = {
  get: [25_000, 10],
  set: [100_000, 50],
  clear: [100_000, 50],
  next_key: [50_000, 10],
};

/** Takes the steps on arguments given in the input. `then` is the fuel beyond the first charges. */
function storage(steps: Step[], then: number, rest: Partial<Case>): Case {
  const it = { code: "", input: join(), extra: then };
  for (const [name, ...args] of steps) {
    for (const arg of args.map((part) => join(part))) {
      it.code += `i64.const ${span(HEAP_BASE + it.input.length, arg.length)} `;
      it.input = join(it.input, arg);
    }
    it.code += `call ${name} `;
    it.extra += FIRST_CHARGE[name][0] + FIRST_CHARGE[name][1] * join(args).length;
  }
  return { ...it, code: rest.output ? `${it.code} return` : quiet(it.code), ...rest };
}

const written = (...writes: [string, string | null][]) =>
  writes.map(([key, value]) => [join(key), value === null ? null : join(value)]);

function* hashing() {
  const asSpan = (length: number) => `i64.extend_i32_u i64.const ${span(0, length)} i64.or`;
  for (const [host, size] of [
    ["blake128", 16],
    ["blake256", 32],
  ] as const) {
    for (const input of [0, 128, 129].map((length) => noise("hashed", length))) {
      const code = `i64.const ${span(HEAP_BASE, input.length)} call ${host} ${asSpan(size)}`;
      yield* atTheLimit(`H1 ${host} of ${input.length} bytes`, {
        code,
        input,
        extra: 500 + 3 * input.length,
        output: blake2b(input, size),
      });
    }
    const code = `i64.const 0 call ${host} ${asSpan(size)}`;
    const output = blake2b(filled(0), size);
    yield returns(`H1 ${host}'s result just fits`, {
      code,
      output,
      heapBase: PAGE - size,
      extra: 500,
    });
    yield returns(`H1 ${host}'s result grows memory`, {
      code,
      output,
      heapBase: PAGE - size + 1,
      extra: 500 + PAGE_FUEL,
    });
  }
}

function* verifying() {
  const pair = new KeyPair(noise("seed", 32));
  const { key } = pair;
  const verify = (signatureAt: number, keyAt: number, host = "verify") =>
    `i32.const 0 i32.const ${signatureAt} i64.const ${span(HEAP_BASE + 96, 5)} i32.const ${keyAt} call ${host} i32.store 2 0 i64.const ${span(0, 4)}`;
  const cases = [
    ["a good signature", join(pair.sign(join("hello")), key, "hello"), 1],
    ["a bad signature", join(pair.sign(join("hello")), key, "jello"), 0],
    ["a key off the curve", join(filled(64), uint(2, 32), "hello"), 0],
  ] as const;
  for (const [name, input, valid] of cases) {
    yield* atTheLimit(`H1 ${name}`, {
      code: verify(HEAP_BASE, HEAP_BASE + 64),
      input,
      extra: 250_050,
      output: uint(valid, 4),
    });
  }
  yield returns("H1 zeros at the end of memory are a valid signature", {
    code: verify(PAGE - 64, PAGE - 32),
    extra: 250_050,
    output: uint(1, 4),
  });
  for (const [message, valid] of [
    ["hello", 1],
    ["jello", 0],
  ] as const) {
    yield* atTheLimit(`H1 sr25519 of ${message}`, {
      code: verify(HEAP_BASE, HEAP_BASE + 64, "verify_sr"),
      input: join(SR25519.sign(join("hello")), SR25519.key, message),
      extra: 300_100,
      output: uint(valid, 4),
    });
  }
  for (const [name, host, fuel, valid] of [
    ["Ed25519", "verify", 250_050, 1],
    ["sr25519", "verify_sr", 300_100, 0],
  ] as const) {
    yield returns(`H1 the same bytes under each scheme: ${name}`, {
      code: verify(HEAP_BASE, HEAP_BASE + 64, host),
      input: cases[0][1],
      extra: fuel,
      output: uint(valid, 4),
    });
  }
  yield aborts("H1 an sr25519 signature past the end", { code: verify(PAGE - 63, 0, "verify_sr") });
  yield aborts("H1 an sr25519 key past the end", { code: verify(0, PAGE - 31, "verify_sr") });
  yield aborts("H1 a signature past the end", { code: verify(PAGE - 63, 0) });
  yield aborts("H1 a key past the end", { code: verify(0, PAGE - 31) });
  yield aborts("H1 a key at -1", { code: verify(0, -1) });
}

function* checks() {
  const uses = [
    "call blake128 drop",
    "call blake256 drop",
    "call get drop",
    "call clear",
    "call next_key drop",
    "i64.const 0 call set",
  ];
  for (const use of uses) {
    const passing = (address: number, length: number) => ({
      code: quiet(`i64.const ${span(address, length)} ${use}`),
    });
    yield aborts(`H1 ${use}: an empty range past the end`, passing(PAGE + 1, 0));
    yield aborts(`H1 ${use}: a range that would wrap`, passing(2 ** 32 - 1, 2));
    if (!use.includes("blake")) yield aborts(`H2 ${use}: a key of 513 bytes`, passing(0, 513));
  }
  const key = filled(512, 1);
  const longest: Step[] = [
    ["clear", key],
    ["set", key, "v"],
    ["next_key", key],
    ["get", key],
  ];
  yield returns(
    "H2 a key of 512 bytes",
    storage(longest, 10, { output: some("v"), writes: [[key, join("v")]] }),
  );
  const large = (length: number) =>
    quiet(
      `i32.const 64 memory.grow 0 drop i64.const 0 i64.const ${span(0, length)} call set i64.const 0 call clear`,
    );
  const extra = 64 * PAGE_FUEL + 200_000 + 50 * 2 ** 22;
  yield returns("H2 a value of 4,194,304 bytes", {
    code: large(2 ** 22),
    extra,
    writes: written(["", null]),
  });
  yield aborts("H2 a value of 4,194,305 bytes", { code: large(2 ** 22 + 1) });
}

function* readingAndWriting() {
  const pairs = [...state("a"), [join(""), filled(0)], [join("long"), filled(64, 7)]];
  yield* atTheLimit("H1 get of an absent key", storage([["get", "b"]], 0, { pairs, output: NONE }));
  yield* atTheLimit(
    "H1 get of an empty value",
    storage([["get", ""]], 0, { pairs, output: some("") }),
  );
  yield* atTheLimit(
    "H1 get of a hashed value",
    storage([["get", "long"]], 640, { pairs, output: some(filled(64, 7)) }),
  );
  yield* atTheLimit(
    "H2 get after set",
    storage(
      [
        ["set", "a", "newer"],
        ["get", "a"],
      ],
      50,
      { pairs, output: some("newer"), writes: written(["a", "newer"]) },
    ),
  );
  yield* atTheLimit(
    "H2 get after clear",
    storage(
      [
        ["clear", "a"],
        ["get", "a"],
      ],
      0,
      { pairs, output: NONE, writes: written(["a", null]) },
    ),
  );
  const steps: Step[] = [
    ["set", "z", "1"],
    ["clear", "q"],
    ["set", "a", "old"],
    ["set", "z", ""],
    ["set", "é", "2"],
  ];
  yield returns(
    "C2 the last write to each key, in key order",
    storage(steps, 0, { pairs, writes: written(["a", "old"], ["q", null], ["z", ""], ["é", "2"]) }),
  );
  const setting = `i64.const ${span(0, 1)} i64.const ${span(0, 1)} call set`;
  yield aborts("P8 a trap undoes writes", { code: `${setting} unreachable` });
  yield returns("H2 set copies its arguments", {
    code: quiet(`${setting} i32.const 0 i32.const 9 i32.store8 0 0`),
    extra: 100_100,
    writes: written(["\0", "\0"]),
  });
}

function* nextKeys() {
  const pairs = state("", "a", "ab", "b", "d", "é");
  const cases: [string, Step[], string, string | null, number][] = [
    ["never gives its argument", [], "", "a", 0],
    ["gives an extension first", [], "a", "ab", 0],
    ["starts from an absent key", [], "c", "d", 0],
    ["compares unsigned", [], "d", "é", 0],
    ["finds nothing after the last", [], "é", null, 0],
    [
      "takes new keys in key order",
      [
        ["set", "cc", ""],
        ["set", "c", ""],
        ["set", "cb", ""],
      ],
      "b",
      "c",
      0,
    ],
    [
      "skips cleared keys",
      [
        ["clear", "ab"],
        ["clear", "b"],
      ],
      "a",
      "d",
      2,
    ],
    [
      "skips to the end",
      [
        ["clear", "d"],
        ["clear", "é"],
      ],
      "b",
      null,
      2,
    ],
    ["does not skip its argument", [["clear", "b"]], "b", "d", 0],
    [
      "skips only up to a new key",
      [
        ["clear", "b"],
        ["clear", "d"],
        ["set", "c", ""],
      ],
      "ab",
      "c",
      1,
    ],
    ["does not skip a key that was never there", [["clear", "c"]], "b", "d", 0],
    [
      "does not skip a key made and cleared",
      [
        ["set", "c", ""],
        ["clear", "c"],
      ],
      "b",
      "d",
      0,
    ],
    [
      "does not skip a key set again",
      [
        ["clear", "d"],
        ["set", "d", ""],
      ],
      "b",
      "d",
      0,
    ],
    [
      "skips a key set and then cleared",
      [
        ["set", "d", ""],
        ["clear", "d"],
      ],
      "b",
      "é",
      1,
    ],
    [
      "sees writes made since it last ran",
      [
        ["set", "c", ""],
        ["next_key", "b"],
        ["clear", "c"],
        ["set", "cc", ""],
      ],
      "b",
      "cc",
      0,
    ],
  ];
  for (const [name, steps, after, answer, skips] of cases) {
    const last = new Map(
      steps.filter(([op]) => op !== "next_key").map(([, key, value]) => [key, value ?? null]),
    );
    const writes = written(
      ...([...last].sort(([a], [b]) => (a < b ? -1 : 1)) as [string, string | null][]),
    );
    const output = answer === null ? NONE : some(answer);
    yield* atTheLimit(
      `H3 next_key ${name}`,
      storage([...steps, ["next_key", after]], 50_000 * skips, { pairs, output, writes }),
    );
  }
}

/** The keys are "a", "aa" and so on, so that the path to one of n letters has n nodes. */
function* tolls() {
  const a = (length: number) => "a".repeat(length);
  const pairs = state(...range(20).map((i) => a(i + 1)));
  const old = some("old");
  /** With the tolls in nodes, any other fuel after the first charges, the output and the writes. */
  const cases: [string, Step[], number, number, Buffer?, [string, string | null][]?][] = [
    ["get at a depth of 16", [["get", a(16)]], 0, 30, old],
    ["get at a depth of 17", [["get", a(17)]], 1, 30, old],
    ["get of a leaf written in place", [["get", a(20)]], 4, 30, old],
    ["get beyond a leaf", [["get", a(30)]], 4, 0, NONE],
    ["get where a branch has no such child", [["get", a(17) + "z"]], 1, 0, NONE],
    ["get where a partial key differs", [["get", a(17) + "b"]], 2, 0, NONE],
    [
      "get pays each time",
      [
        ["get", a(18)],
        ["get", a(18)],
      ],
      2 + 2,
      60,
      old,
    ],
    [
      "set, and get of what was set",
      [
        ["set", a(19), "v"],
        ["get", a(19)],
      ],
      3 + 3,
      10,
      some("v"),
      [[a(19), "v"]],
    ],
    [
      "new keys add no depth",
      [
        ["set", a(21), "v"],
        ["get", a(22)],
      ],
      4 + 4,
      0,
      NONE,
      [[a(21), "v"]],
    ],
    [
      "cleared keys take none away",
      [
        ["clear", a(17)],
        ["get", a(18)],
      ],
      1 + 2,
      30,
      old,
      [[a(17), null]],
    ],
    ["next_key pays for its answer", [["next_key", a(16)]], 0 + 1, 0, some(a(17))],
    ["next_key pays for its argument", [["next_key", a(20)]], 4, 0, NONE],
    [
      "next_key pays for each skip",
      [
        ["clear", a(18)],
        ["clear", a(19)],
        ["next_key", a(17)],
      ],
      2 + 3 + 1 + 2 + 3 + 4,
      100_000,
      some(a(20)),
      [
        [a(18), null],
        [a(19), null],
      ],
    ],
    [
      "next_key skips to the end",
      [
        ["clear", a(20)],
        ["next_key", a(19)],
      ],
      4 + 3 + 4,
      50_000,
      NONE,
      [[a(20), null]],
    ],
    [
      "next_key pays once for an answer that was set again",
      [
        ["set", a(18), "v"],
        ["next_key", a(17)],
      ],
      2 + 1 + 2,
      0,
      some(a(18)),
      [[a(18), "v"]],
    ],
    [
      "next_key pays for the parent's key beyond a new answer",
      [
        ["set", a(17) + "!", "v"],
        ["next_key", a(17)],
      ],
      1 + 1 + 2,
      0,
      some(a(17) + "!"),
      [[a(17) + "!", "v"]],
    ],
    [
      "next_key pays for that key even if it is cleared",
      [
        ["set", a(17) + "!", "v"],
        ["clear", a(18)],
        ["next_key", a(17)],
      ],
      1 + 2 + 1 + 2,
      0,
      some(a(17) + "!"),
      [
        [a(17) + "!", "v"],
        [a(18), null],
      ],
    ],
  ];
  for (const [name, steps, nodes, other, output, writes = []] of cases) {
    const rest = { pairs, output, writes: written(...writes) };
    // Each a(n) below a(20) is a branch of one child. Only a case's first write pays a write toll.
    const depth = writes.at(0)?.[0].replace("!", "").length ?? 0;
    const writeToll = Math.max(Math.min(25_000 * depth, 495_000) - 300_000, 0);
    yield* atTheLimit(`H5 ${name}`, storage(steps, 20_000 * nodes + other + writeToll, rest));
  }
}

function* writeTolls() {
  const pairs = wideKeys().map((key) => [hex(key), join("old")]);
  const [k, cousin, double, shallow, absent] = ["000000", "001000", "100000", "003000", "000001"];
  type Use = [Step[0], key: string];
  const set = (key: string): Use => ["set", key];
  const cases: [name: string, uses: Use[], fuel: number][] = [
    ["the first set under five full branches", [set(k)], 220_000],
    ["a clear pays as a set does", [["clear", k]], 220_000],
    ["the same key again is free", [set(k), set(k)], 220_000],
    ["so is one that shares three branches", [set(k), set(cousin)], 220_000],
    ["which alone pays as much", [set(cousin)], 220_000],
    ["a clear touches a path too", [["clear", k], set(cousin)], 220_000],
    [
      "even of an absent key, whose path ends at another's leaf",
      [["clear", absent], set(k)],
      220_000,
    ],
    ["a get touches nothing", [["get", absent], set(k)], 220_000],
    ["nodes with one hash at two places are two nodes", [set(k), set(double)], 220_000 + 120_000],
    ["three full branches and a leaf", [set(shallow)], 20_000],
    ["two full branches and a leaf are free", [set("030000")], 0],
  ];
  for (const [name, uses, fuel] of cases) {
    const steps = uses.map(([use, key]): Step =>
      use === "set" ? [use, hex(key), "v"] : [use, hex(key)],
    );
    const last = new Map(uses.filter(([use]) => use !== "get").map(([use, key]) => [key, use]));
    const writes = [...last]
      .sort()
      .map(([key, use]) => [hex(key), use === "set" ? join("v") : null]);
    const it = storage(steps, fuel, {
      pairs,
      writes,
      output: uses[0][0] === "get" ? NONE : undefined,
    });
    yield* atTheLimit(`H5 write toll: ${name}`, it);
  }
}

function* code() {
  const valid = program();
  for (const key of [":code", ":code:next"]) {
    const steps: Step[] = [
      ["set", key, valid],
      ["get", key],
    ];
    yield* atTheLimit(
      `H4 setting ${key}`,
      storage(steps, 210 * valid.length, { output: some(valid), writes: [[join(key), valid]] }),
    );
    yield aborts(
      `H4 setting ${key} to an invalid program`,
      storage([["set", key, program({ pages: 17 })]], 0, {}),
    );
    yield aborts(`H4 setting ${key} to nothing`, storage([["set", key, ""]], 0, {}));
  }
  yield aborts("H4 clearing :code, even when absent", storage([["clear", ":code"]], 0, {}));
  yield returns(
    "H4 clearing :code:next",
    storage([["clear", ":code:next"]], 0, { writes: written([":code:next", null]) }),
  );
  yield returns(
    "H4 :code: is an ordinary key",
    storage([["set", ":code:", "x"]], 0, { writes: written([":code:", "x"]) }),
  );
}

function* traces() {
  const key = `i64.const ${span(HEAP_BASE, 1)}`;
  // Each with the fuel from the end of the step before to the end of its host function.
  const steps: [string, string, number, Buffer[]][] = [
    ["malloc", `i32.const ${PAGE}`, 2 + 50 + PAGE_FUEL, []],
    ["blake128", `drop ${key}`, 3 + 503, [join("k")]],
    ["blake256", "drop i64.const 0", 3 + 500, [join()]],
    [
      "verify",
      `drop i32.const 0 ${key} i32.const 0`,
      5 + 250_010,
      [filled(64), join("k"), filled(32)],
    ],
    ["set", `drop ${key} i64.const ${span(0, 2)}`, 4 + 100_150, [join("k"), filled(2)]],
    ["get", key, 2 + 25_030, [join("k")]],
    ["next_key", `drop ${key}`, 3 + 50_010, [join("k")]],
    ["clear", `drop ${key}`, 3 + 100_050, [join("k")]],
  ];
  const it = {
    code: quiet(steps.map(([host, before]) => `${before} call ${host}`).join(" ")),
    input: join("k"),
  };
  let fuel = fuelToStart({}, 1);
  const host = steps.map(([name, , more, args]) => ({
    name: HOSTS[name].name,
    fuel: (fuel += more),
    args,
  }));
  const limits = [
    ["every host function", fuel + 1, false, host],
    ["fuel runs out after the last", fuel, true, host],
    ["fuel runs out in the last", fuel - 1, true, host.slice(0, -1)],
  ] as const;
  for (const [name, limit, aborted, completed] of limits) {
    const { request } = aborts(name, it, limit);
    yield {
      name: `C2 a trace: ${name}`,
      request: { ...request, trace: true },
      expect: { aborted, fuel: limit, host: completed },
    };
  }
}

export function* hosts(): Iterable<Vector> {
  for (const part of [
    hashing,
    verifying,
    checks,
    readingAndWriting,
    nextKeys,
    tolls,
    writeTolls,
    code,
    traces,
    stubs,
  ])
    yield* part();
}
