/** P7 to P11, and what each instruction computes. */

import { body, HEAP_BASE, OPCODES, price, sized, span, table, type Func } from "./assembler.js";
import { aborts, atTheLimit, PAGE, PAGE_FUEL, quiet, request, returns, type Case } from "./call.js";
import { ERROR, filled, hex, join, noise, uint, type Vector } from "./vector.js";

const ECHO =
  "local.get 1 i64.extend_i32_u i64.const 32 i64.shl local.get 0 i64.extend_i32_u i64.or";

/** Returns the i32 that `code` leaves. */
const yielding = (code: string, value: number) => ({
  code: `i32.const 0 ${code} i32.store 2 0 i64.const ${span(0, 4)}`,
  output: uint(value, 4),
});

function* starting() {
  const plain = { code: quiet("") };
  yield* atTheLimit("P7 nothing", plain);
  yield* atTheLimit("P7 input is echoed", {
    code: ECHO,
    input: noise("in", 50),
    output: noise("in", 50),
  });
  yield* atTheLimit("P7 16 pages", { ...plain, pages: 16 });
  yield* atTheLimit("P9 128 locals", { ...plain, locals: [[126, "i64"]] });
  yield* atTheLimit("P7 later data wins, and all is charged", {
    code: `i64.const ${span(0, 5)}`,
    data: [
      [1, join("abc")],
      [2, join("Z")],
    ],
    output: join(0, "aZc", 0),
  });
  yield aborts("P7 no fuel", plain, 0);
  yield returns("C2 the greatest fuel", plain, 2 ** 53 - 1 - 13_013);
  yield aborts("P8 a trap uses the greatest fuel", { code: "unreachable" }, 2 ** 53 - 1);
  yield returns("P7 an output that ends with memory", {
    code: `i64.const ${span(PAGE - 1, 1)}`,
    output: filled(1),
  });
  yield returns("P7 an empty output at the end", { code: `i64.const ${span(PAGE, 0)}` });
  for (const [address, length] of [
    [PAGE, 1],
    [PAGE + 1, 0],
    [2 ** 32 - 1, 1],
    [1, 2 ** 32 - 1],
    [0, 2 ** 31],
  ]) {
    yield aborts(
      `P7 an output of ${length} at ${address}`,
      { code: `i64.const ${span(address, length)}` },
      2 ** 40,
    );
  }
  const counting =
    "global.get 1 i32.const 1 i32.add global.set 1 global.get 1 i32.const 0 i32.load 2 0 i32.add local.get 0 i32.add";
  for (const time of ["first", "second"]) {
    const it = {
      ...yielding(counting, 6 + HEAP_BASE),
      globals: ["i32 1 i32.const 5"],
      input: join("x"),
    };
    yield returns(`P7 globals, memory and top start afresh, ${time} time`, it);
  }

  const exporting = {
    ...plain,
    functions: [{ code: "", type: "->" }],
    exports: [
      [sized("other"), 0, 0],
      [sized("void"), 0, 1],
    ],
  };
  yield {
    ...returns("C2 any export of P7's type", exporting),
    request: { ...request(exporting, 20_000), entry: "other" },
  };
  const errors = {
    "an export of another type": { entry: "void" },
    "no such export": { entry: "reset" },
    "invalid code": { code: hex("00") },
    "fuel of 2^53": { fuel: 2 ** 53 },
    "negative fuel": { fuel: -1 },
    "a key twice": {
      pairs: [
        ["0x", "0x"],
        ["0x", "0x01"],
      ],
    },
    "a key of 513 bytes": { pairs: [[filled(513), "0x"]] },
  };
  for (const [name, change] of Object.entries(errors)) {
    yield {
      name: `C2 ${name}`,
      request: { ...request(exporting, 20_000), ...change },
      expect: ERROR,
    };
  }
}

function* control() {
  const paths = [
    ["block void loop void nop end end", "nop"],
    ["block void br 0 nop nop end", "br"],
    ["block void i32.const 1 br_if 0 nop nop end", "i32.const br_if"],
    ["block void i32.const 0 br_if 0 nop nop end", "i32.const br_if nop nop"],
    ["i32.const 1 if void nop else nop nop nop end", "i32.const if nop"],
    ["i32.const 0 if void nop else nop nop nop end", "i32.const if nop nop nop"],
    ["i32.const 0 if void nop end", "i32.const if"],
    [
      "block void block void i32.const 0 br_table 1 0 1 nop end nop nop end",
      "i32.const br_table nop nop",
    ],
    ["block void block void i32.const -1 br_table 1 0 1 nop end nop nop end", "i32.const br_table"],
    ["block void i64.const 0 return end nop", "return"],
    ["block void i32.const 7 i64.const 0 br 1 end nop", "i32.const br"],
  ];
  for (const [code, runs] of paths)
    yield* atTheLimit(`P9 ${code}`, { code: quiet(code), runs: quiet(runs) });

  const turn = "local.get 1 i32.const 1 i32.add local.tee 1 i32.const 100000 i32.lt_u br_if 0";
  yield* atTheLimit("P9 100,000 turns of a loop", {
    code: quiet(`loop void ${turn} end`),
    extra: 99_999 * price(turn),
  });
  yield aborts("P9 a loop without end", { code: quiet("loop void br 0 end") }, 1e6);
  yield aborts(
    "P9 a loop without end, by br_table",
    { code: quiet("loop void i32.const 0 br_table 0 0 end") },
    1e6,
  );
  yield returns("P9 select", yielding("i32.const 4 i32.const 5 i32.const 0 select", 5));
  yield returns(
    "P9 a branch carries its value over others",
    yielding("block i32 i64.const 1 i32.const 9 br 0 end", 9),
  );
  for (const index of [0, 1]) {
    const branching = `i64.const 1 i32.const 9 i32.const ${index} br_table 1 0 1`;
    const { code, output } = yielding(
      `block i32 block i32 ${branching} end i32.const 1 i32.add end`,
      10 - index,
    );
    const runs = index === 0 ? code : code.replace("i32.const 1 i32.add", "");
    yield returns(`P9 br_table carries its value to label ${index}`, { code, output, runs });
  }
  yield returns("P9 an immutable global above 2^32", {
    ...yielding("global.get 1 i64.const 32 i64.shr_u i32.wrap_i64", 5),
    globals: [`i64 0 i64.const ${5 * 2 ** 32 + 7}`],
  });

  const callee: Func = { code: "local.get 0", type: "i32 -> i32", locals: [[3, "i64"]] };
  const calling = {
    functions: [callee],
    extra: 10 + 4 + 1,
    sections: table(3, [0, [0, 1]], [0, [1]]),
  };
  const indirect = (slot: number, type = 1) => ({
    ...calling,
    ...yielding(`i32.const 8 i32.const ${slot} call_indirect ${type} 0`, 8),
  });
  yield* atTheLimit("P9 call", { ...calling, ...yielding("i32.const 8 call f1", 8) });
  yield* atTheLimit("P9 call_indirect, where the later element wins", indirect(0));
  yield returns("P9 call_indirect through an equal type", {
    ...indirect(1, 2),
    types: [callee.type!, callee.type!],
  });
  for (const slot of [2, 3, -1]) yield aborts(`P8 call_indirect of slot ${slot}`, indirect(slot));
  yield aborts("P8 call_indirect of another type", {
    ...indirect(1),
    sections: table(3, [1, [0]]),
  });
}

/** The entry calls a function that recurses until `depth` frames of it are active. */
function recursion(depth: number, over: number, call: string, locals: number): Case {
  const again = `local.get 0 i32.const 1 i32.sub local.tee 0 if void local.get 0 ${call} end`;
  const recursive: Func = { code: again, type: "i32 ->", locals: [[locals - 1, "i64"]] };
  const frame = (func: Func, count: number) => 32 + count + Math.floor(body(func).length / 8);
  // Twice, since frames that have returned no longer count.
  const entry = {
    code: quiet(`i32.const ${depth} call f1 `.repeat(2) + "nop ".repeat(400)),
    locals: [[0, "i32"]] as Func["locals"],
  };
  entry.locals = [[16_384 + over - depth * frame(recursive, locals) - frame(entry, 2), "i32"]];
  const extra = 2 * (depth * (10 + locals + price(again)) - price(`local.get ${call}`));
  return { ...entry, functions: [recursive], sections: table(1, [0, [1]]), extra };
}

function* stack() {
  const shapes = [
    ["narrow frames", 465, "call f1", 1],
    ["wide frames", 100, "call f1", 128],
    ["indirect frames", 464, "i32.const 0 call_indirect 1 0", 1],
  ] as const;
  for (const [name, depth, call, locals] of shapes) {
    yield returns(`P10 ${name} that sum to 16,384`, recursion(depth, 0, call, locals));
    yield aborts(`P10 ${name} that sum to 16,385`, recursion(depth, 1, call, locals));
  }
  yield aborts("P10 recursion without end", { code: "local.get 0 local.get 1 call f0" });
  const operands = "local.get 0 ".repeat(1300);
  yield aborts("P10 recursion under 1,300 operands", { code: `${operands} call f0 return` });
}

function* memory() {
  const grow = (pages: number) => `i32.const ${pages} memory.grow 0`;
  const malloc = (size: number) => `i32.const ${size} call malloc`;
  yield* atTheLimit("P11 growing by nothing", yielding(grow(0), 1));
  yield* atTheLimit("P11 growing to 256 pages", {
    ...yielding(`${grow(255)} memory.size 0 i32.add`, 257),
    extra: 255 * PAGE_FUEL,
  });
  for (const pages of [256, 65_536, -1])
    yield aborts(`P11 growing by ${pages}`, { code: quiet(`${grow(pages)} drop`) }, 2 ** 50);
  yield returns("P11 memory is small again", yielding("memory.size 0", 1));
  yield returns("P11 the input is aligned", { ...yielding("local.get 0", 1032), heapBase: 1025 });
  yield returns("P11 allocations are aligned", {
    ...yielding(`${malloc(1)} drop ${malloc(0)} drop ${malloc(0)}`, 1040),
    input: join("x"),
    extra: 150,
  });
  yield returns("P11 memory.grow does not move top", {
    ...yielding(`${grow(1)} drop ${malloc(PAGE)}`, HEAP_BASE),
    extra: 50 + PAGE_FUEL,
  });
  yield returns("P11 the allocator writes nothing", {
    ...yielding(`${malloc(4)} i32.load 2 0`, 7),
    data: [[HEAP_BASE, join(7)]],
    extra: 50,
  });
  yield returns("P11 an empty input at the end of memory", {
    ...yielding("memory.size 0", 1),
    heapBase: PAGE,
  });
  yield* atTheLimit("P11 an input that grows memory", {
    code: ECHO,
    heapBase: PAGE,
    input: join(1),
    output: join(1),
    extra: PAGE_FUEL,
  });
  for (const [top, pages] of [
    [PAGE, 1],
    [PAGE + 1, 2],
    [256 * PAGE, 256],
  ]) {
    const it = yielding(`${malloc(top - HEAP_BASE)} drop memory.size 0`, pages);
    yield* atTheLimit(`P11 top at ${top}`, { ...it, extra: 50 + (pages - 1) * PAGE_FUEL });
  }
  for (const size of [256 * PAGE - HEAP_BASE + 1, -1, -HEAP_BASE, -(2 ** 31)]) {
    yield aborts(`P11 allocating ${size >>> 0}`, { code: quiet(`${malloc(size)} drop`) }, 2 ** 50);
  }
}

function* accesses() {
  const pattern = hex("f1e2d3c4b5a69788");
  for (const name of [...OPCODES.keys()].filter((it) => /load|store/.test(it))) {
    const type = name.slice(0, 3);
    const width = Number(name.match(/\d+/g)!.at(-1)) / 8;
    const size = type === "i32" ? 4 : 8;
    const at = (address: number, offset: number): Case => {
      if (name.includes("store")) {
        const code = `i32.const ${address} ${type}.const -2 ${name} 0 ${offset} i64.const ${span(PAGE - 9, 9)}`;
        return { code, output: join(filled(9 - width), uint(-2, width)) };
      }
      const code = `i32.const 0 i32.const ${address} ${name} 0 ${offset} ${type}.store 0 0 i64.const ${span(0, size)}`;
      const output = join(
        pattern.subarray(-width),
        filled(size - width, name.endsWith("_s") ? 255 : 0),
      );
      return { code, output, data: [[PAGE - 8, pattern]] };
    };
    yield returns(`P9 ${name} at the end of memory`, at(PAGE - width - 3, 3));
    yield aborts(`P8 ${name} one past the end`, at(PAGE - width - 3, 4));
    yield aborts(`P8 ${name} whose address would wrap`, at(-4, 4));
  }
}

/** What each operator gives for unsigned operands of that many bits; undefined is a trap. */
function operators(
  bits: number,
): Record<string, (a: bigint, b: bigint) => bigint | boolean | number | undefined> {
  const n = BigInt(bits);
  const s = (value: bigint) => BigInt.asIntN(bits, value);
  const digits = (value: bigint) => value.toString(2).padStart(bits, "0");
  return {
    eqz: (a) => a === 0n,
    clz: (a) => digits(a).match(/^0*/)![0].length,
    ctz: (a) => digits(a).match(/0*$/)![0].length,
    popcnt: (a) => digits(a).replaceAll("0", "").length,
    eq: (a, b) => a === b,
    ne: (a, b) => a !== b,
    lt_s: (a, b) => s(a) < s(b),
    lt_u: (a, b) => a < b,
    gt_s: (a, b) => s(a) > s(b),
    gt_u: (a, b) => a > b,
    le_s: (a, b) => s(a) <= s(b),
    le_u: (a, b) => a <= b,
    ge_s: (a, b) => s(a) >= s(b),
    ge_u: (a, b) => a >= b,
    add: (a, b) => a + b,
    sub: (a, b) => a - b,
    mul: (a, b) => a * b,
    div_s: (a, b) => (b === 0n || s(a) / s(b) === 1n << (n - 1n) ? undefined : s(a) / s(b)),
    div_u: (a, b) => (b === 0n ? undefined : a / b),
    rem_s: (a, b) => (b === 0n ? undefined : s(a) % s(b)),
    rem_u: (a, b) => (b === 0n ? undefined : a % b),
    and: (a, b) => a & b,
    or: (a, b) => a | b,
    xor: (a, b) => a ^ b,
    shl: (a, b) => a << (b % n),
    shr_s: (a, b) => s(a) >> (b % n),
    shr_u: (a, b) => a >> (b % n),
    rotl: (a, b) => (a << (b % n)) | (a >> (n - (b % n))),
    rotr: (a, b) => (a >> (b % n)) | (a << (n - (b % n))),
  };
}

function* arithmetic(bits: number) {
  const least = -(1n << BigInt(bits - 1));
  const operands = [
    [0n, 0n],
    [least, -1n],
    [least, 2n],
    [7n, -1n],
    [-7n, 2n],
    [7n, -2n],
    [-least - 1n, least],
    [-0x12345678n, 100n],
    [64n, 64n],
  ];
  for (const [operator, compute] of Object.entries(operators(bits))) {
    const name = `i${bits}.${operator}`;
    const isTest = typeof compute(1n, 1n) === "boolean";
    const it = { code: "", output: join() };
    for (const [a, b] of operands) {
      const applied = [
        ...[a, b].slice(0, compute.length).map((x) => `i${bits}.const ${x}`),
        name,
      ].join(" ");
      const value = compute(BigInt.asUintN(bits, a), BigInt.asUintN(bits, b));
      if (value === undefined) {
        yield aborts(`P8 ${applied}`, { code: quiet(`${applied} drop`) });
        continue;
      }
      it.code += `i32.const ${it.output.length} ${applied} i${isTest ? 32 : bits}.store 0 0 `;
      it.output = join(it.output, uint(BigInt(value), isTest ? 4 : bits / 8));
    }
    yield returns(`P9 ${name}`, {
      ...it,
      code: `${it.code} i64.const ${span(0, it.output.length)}`,
    });
  }
}

function* conversions() {
  const high = "i64.const 32 i64.shr_u i32.wrap_i64";
  yield returns("P9 i64.extend_i32_s", yielding(`i32.const -2 i64.extend_i32_s ${high}`, -1));
  yield returns("P9 i64.extend_i32_u", yielding(`i32.const -2 i64.extend_i32_u ${high}`, 0));
}

export function* calls(): Iterable<Vector> {
  for (const part of [starting, control, stack, memory, accesses, conversions]) yield* part();
  yield* arithmetic(32);
  yield* arithmetic(64);
}
