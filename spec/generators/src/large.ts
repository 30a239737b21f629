/** Version 2 of programs (P13), and the extension that stores it (H9). */

import {
  body,
  HEAP_BASE,
  leb,
  list,
  NO_OUTPUT,
  price,
  program,
  sized,
  span,
  table,
} from "./assembler.js";
import type { Func, Sketch } from "./assembler.js";
import { aborts, atTheLimit, fuelOf, PAGE, PAGE_FUEL, quiet, returns, type Case } from "./call.js";
import { builds, ModelChain } from "./model-chain.js";
import { ModelTrie } from "./model-trie.js";
import { CODE, puppetOf, upgradingTo } from "./puppet.js";
import { filled, hex, join, noise, range, uint, type Vector } from "./vector.js";

const COPY = "#fc0a0000";
const FILL = "#fc0b00";
const SET_CODE = "ext_tessera_set_code_version_1";
const STACK = 131_072;

const marked = <T extends Sketch | Case>(sketch: T): T => ({ ...sketch, isMarked: true });
const entry = (code: string): Sketch => ({ functions: [{ code: quiet(code) }] });
const times = <T>(count: number, item: T) => range(count).map(() => item);
const zeros = (count: number) => "i32.const 0 ".repeat(count);

function check(valid: boolean, name: string, code: Buffer): Vector {
  return { name: `P13 ${name}`, request: { op: "check_code", code }, expect: { valid } };
}

function* instructions() {
  const least = program(marked({}));
  yield check(true, "the least program", least);
  yield check(false, "only the mark", least.subarray(0, 8));
  yield check(false, "another mark", join(0, "asmTSR3", least.subarray(8)));
  yield check(false, "the mark before a whole module", join(least.subarray(0, 8), program()));

  const indirect = (index: string) => ({
    ...entry(`${zeros(3)} call_indirect 0 #${index} drop`),
    sections: table(1),
  });
  const added: Record<string, Sketch> = {
    "i32.extend8_s": entry("i32.const 0 #c0 i32.eqz drop"),
    "i32.extend16_s": entry("i32.const 0 #c1 i32.eqz drop"),
    "i64.extend8_s": entry("i64.const 0 #c2 i64.eqz drop"),
    "i64.extend16_s": entry("i64.const 0 #c3 i64.eqz drop"),
    "i64.extend32_s": entry("i64.const 0 #c4 i64.eqz drop"),
    "memory.copy": entry(zeros(3) + COPY),
    "memory.fill": entry(zeros(3) + FILL),
    "memory.copy in unreachable code": entry(`unreachable ${COPY}`),
    "memory.copy with its number padded": entry(`${zeros(3)} #fc8a808080000000`),
    "memory.fill with its number padded": entry(`${zeros(3)} #fc8b0000`),
    "a table index of two bytes": indirect("8000"),
    "a table index of five bytes": indirect("8080808000"),
  };
  for (const [name, sketch] of Object.entries(added)) {
    yield check(true, name, program(marked(sketch)));
    yield check(false, `${name}, without the mark`, program(sketch));
  }
  const refused: Record<string, Sketch> = {
    "i32.extend8_s of an i64": entry("i64.const 0 #c0 drop"),
    "i64.extend32_s of an i32": entry("i32.const 0 #c4 drop"),
    "opcode 0xc5": entry("i64.const 0 #c5 drop"),
    "memory.copy of two operands": entry(zeros(2) + COPY),
    "memory.fill with an i64": entry(`i32.const 0 i64.const 0 i32.const 0 ${FILL}`),
    "memory.copy to memory 1": entry(`${zeros(3)} #fc0a0100`),
    "memory.copy from memory 1": entry(`${zeros(3)} #fc0a0001`),
    "memory.copy with a padded memory": entry(`${zeros(3)} #fc0a008000`),
    "memory.fill with a padded memory": entry(`${zeros(3)} #fc0b8000`),
    "memory.fill with its number in six bytes": entry(`${zeros(3)} #fc8b808080800000`),
    "number 266 after 0xfc": entry(`${zeros(3)} #fc8a020000`),
    "memory.size with a padded memory": entry("memory.size #8000 drop"),
    "memory.init": { ...entry(`${zeros(3)} #fc080000`), data: [[0, filled(1)]] },
    "data.drop": { ...entry("#fc0900"), data: [[0, filled(1)]] },
    "table.copy": { ...entry(`${zeros(3)} #fc0e0000`), sections: table(1) },
    "a saturating conversion, unreachable": entry("unreachable #fc00 drop"),
    "a typed select": entry(`${zeros(3)} #1c017f drop`),
    "a null reference": entry("#d070 drop"),
    "a float": entry("#4300000000 drop"),
    "a block with a type index": entry(`${zeros(2)} block 0 drop drop i64.const 0 end drop`),
    "two results": { types: ["-> i32 i32"] },
    "a passive data segment": { sections: { 11: list([[1, sized("x")]]) } },
    "table 1": indirect("01"),
    "a table index of six bytes": indirect("808080808000"),
    "a table index of 2^32": indirect("8080808010"),
  };
  for (const [name, sketch] of Object.entries(refused)) {
    yield check(false, name, program(marked(sketch)));
  }
}

/** A module of 4 MiB would double the size of all vectors, so each client's own tests try that limit. */
function* sizes() {
  const idle = (count: number): Func => ({ type: "->", code: "", locals: [[count, "i64"]] });
  const withOthers = (...functions: Func[]) => ({ functions: [{ code: NO_OUTPUT }, ...functions] });
  const limits: [string, number, (count: number) => Sketch][] = [
    ["types", 1024, (n) => ({ types: times(n - 1, "->") })],
    ["functions", 16_384, (n) => withOthers(...times(n - 1, { type: "->", code: "" }))],
    ["table minimum", 4096, (n) => ({ sections: table(n) })],
    ["table maximum", 4096, (n) => ({ sections: { 4: list([[0x70, 1, 0, leb(n)]]) } })],
    [
      "elements",
      4096,
      (n) => ({ sections: table(4096, [0, times(4000, 0)], [0, times(n - 4000, 0)]) }),
    ],
    [
      "element segments",
      64,
      (n) => ({ sections: table(1, ...times<[number, number[]]>(n, [0, []])) }),
    ],
    ["data segments", 64, (n) => ({ data: times<[number, Buffer]>(n, [0, filled(1)]) })],
    ["globals", 64, (n) => ({ globals: times(n - 1, "i32 1 i32.const 0") })],
    ["exports", 256, (n) => ({ exports: range(n - 7).map((i) => [sized(`e${i}`), 0, 0]) })],
    ["parameters", 32, (n) => ({ types: [`${"i64 ".repeat(n)} ->`] })],
    ["locals", 1024, (n) => ({ functions: [{ code: NO_OUTPUT, locals: [[n - 2, "i32"]] }] })],
    [
      "all locals",
      2 ** 20,
      (n) => withOthers(...times(1023, idle(1024)), idle(n - 1023 * 1024 - 2)),
    ],
    ["body size", 262_144, (n) => entry(`#${"01".repeat(n - 4)}`)],
    ["nesting", 1024, (n) => entry("block void ".repeat(n) + "end ".repeat(n))],
    [
      "labels",
      4096,
      (n) => entry(`block void i32.const 0 br_table ${n} #${"00".repeat(n + 1)} end`),
    ],
    ["height", 1024, (n) => entry(zeros(n) + "drop ".repeat(n))],
    [
      "height, over open blocks",
      1024,
      (n) => entry(`${zeros(1000)} block void ${zeros(n - 1000)} br 0 end unreachable`),
    ],
    [
      "height, in unreachable code",
      1024,
      (n) => entry(`${zeros(n - 1)} block void unreachable select drop end unreachable`),
    ],
    ["pages", 32, (n) => ({ pages: n })],
  ];
  for (const [name, limit, sketch] of limits) {
    yield check(true, `${name}: ${limit}`, program(marked(sketch(limit))));
    yield check(false, `${name}: ${limit + 1}`, program(marked(sketch(limit + 1))));
  }
}

/** These 13 branches have a height of 1. With 991 locals, each weighs 1,024. */
const EVERY_BRANCH = `block void loop void i32.const 0 if void br 0 else return end call f1
  i32.const 0 call_indirect 1 0 i32.const 0 br_if 0 i32.const 0 br_table 3 0 0 0 0 end end`;

function* weights() {
  const weighing = (branches: number): Func => ({
    type: "->",
    code: `unreachable ${EVERY_BRANCH} ${"return ".repeat(branches - 13)}`,
    locals: [[991, "i32"]],
  });
  const of = (...branches: number[]) =>
    program(
      marked({ functions: [{ code: NO_OUTPUT }, ...branches.map(weighing)], sections: table(1) }),
    );
  yield check(true, "a weight of 2^22", of(4096));
  yield check(false, "one branch more", of(4097));
  for (const locals of [991, 992]) {
    const last: Func = {
      type: "-> i32",
      code: `unreachable ${"return ".repeat(4096)}`,
      locals: [[locals, "i32"]],
    };
    const code = program(marked({ functions: [{ code: NO_OUTPUT }, last] }));
    yield check(locals === 991, `the last end's result counts, with ${locals} locals`, code);
  }
  yield check(true, "weights that sum to 2^25", of(...times(7, 4096), 4000, 96));
  yield check(false, "one branch more in all", of(...times(7, 4096), 4000, 97));
}

function* firstCharges() {
  const data = (...lengths: number[]) => lengths.map((it): [number, Buffer] => [0, filled(it, 1)]);
  const example = { code: NO_OUTPUT, pages: 17, data: data(30_001, 6), input: filled(100) };
  yield* atTheLimit("P13 the first charge", marked(example));
  yield* atTheLimit(
    "P13 data is summed before it is divided",
    marked<Case>({ code: NO_OUTPUT, data: data(3, 3, 3) }),
  );
  const grow = { code: quiet("i32.const 224 memory.grow 0 drop"), pages: 32 };
  yield* atTheLimit("P13 growing to 256 pages", marked({ ...grow, extra: 224 * PAGE_FUEL }));
  yield aborts(
    "P13 growing to 257 pages",
    marked({ ...grow, code: grow.code.replace("224", "225") }),
  );
}

function* signExtensions() {
  const ops = [
    ["i32", 8],
    ["i32", 16],
    ["i64", 8],
    ["i64", 16],
    ["i64", 32],
  ] as const;
  for (const [index, [type, bits]] of ops.entries()) {
    const size = type === "i32" ? 4 : 8;
    for (const value of [0x12345678_9abcdef0n, -0x01234567_89abcdefn, 1n << BigInt(bits - 1)]) {
      const operand = BigInt.asIntN(8 * size, value);
      const code = `i32.const 0 ${type}.const ${operand} #c${index} ${type}.store 0 0 i64.const ${span(0, size)}`;
      const output = uint(BigInt.asIntN(bits, value), size);
      yield returns(
        `P13 ${type}.extend${bits}_s of ${operand}`,
        marked({ code, extra: 1, output }),
      );
    }
  }
}

function* bulkMemory() {
  const start = noise("bulk", 200);
  const bulk = (op: string, a: number, b: number, length: number, output = start): Case =>
    marked({
      code: `i32.const ${a} i32.const ${b} i32.const ${length} ${op} i64.const ${span(0, 200)}`,
      data: [[0, start]],
      extra: 30 + Math.floor(length / 8),
      output,
    });
  for (const [to, from, length] of [
    [100, 0, 100],
    [1, 0, 150],
    [0, 1, 150],
    [5, 5, 8],
    [0, 9, 7],
    [0, 9, 0],
  ]) {
    const output = Buffer.from(start).copyWithin(to, from, from + length);
    yield* atTheLimit(
      `P13 copying ${length} bytes from ${from} to ${to}`,
      bulk(COPY, to, from, length, output),
    );
  }
  const cleared = Buffer.from(start).fill(0, 0, 64);
  yield returns(
    "P13 copying from memory that nothing has touched",
    bulk(COPY, 0, PAGE - 64, 64, cleared),
  );
  for (const [value, length] of [
    [7, 15],
    [0x1234, 16],
    [-1, 190],
    [9, 0],
  ]) {
    const output = Buffer.from(start).fill(value & 255, 3, 3 + length);
    yield* atTheLimit(
      `P13 filling ${length} bytes with ${value}`,
      bulk(FILL, 3, value, length, output),
    );
  }
  const users: Record<string, (at: number, length: number) => Case> = {
    "a copy to": (at, length) => bulk(COPY, at, 0, length),
    "a copy from": (at, length) => bulk(COPY, 1000, at, length),
    "a fill of": (at, length) => bulk(FILL, at, 1, length),
  };
  for (const [name, using] of Object.entries(users)) {
    yield returns(`P13 ${name} the last bytes`, using(PAGE - 9, 9));
    yield returns(`P13 ${name} no bytes at the end`, using(PAGE, 0));
    yield aborts(`P13 ${name} one byte too many`, using(PAGE - 9, 10));
    yield aborts(`P13 ${name} no bytes past the end`, using(PAGE + 1, 0));
    yield aborts(`P13 ${name} a range that wraps`, using(-8, 16));
    yield aborts(`P13 ${name} 2^32 - 1 bytes`, using(1, -1));
  }
  const grown = bulk(FILL, PAGE - 4, 1, PAGE + 4);
  yield* atTheLimit("P13 filling an added page", {
    ...grown,
    code: `i32.const 1 memory.grow 0 drop ${grown.code}`,
    extra: grown.extra! + PAGE_FUEL,
  });
  const endless = `loop void i32.const 0 i32.const 1 i32.const ${32 * PAGE} ${FILL} br 0 end`;
  yield aborts("P13 filling without end", marked({ code: quiet(endless), pages: 32 }), 1e8);
}

/**
 * A function calls itself until the frames sum to `total`. It first piles up so many operands, and
 * has so many locals.
 */
function deep(total: number, operands: number, locals: number): Case {
  const frame = (func: Func, count: number) => 32 + count + Math.floor(body(func).length / 8);
  const [pile, sum] = [
    "local.get 0 i64.extend_i32_u ".repeat(operands),
    "i64.add ".repeat(operands),
  ];
  const down = "local.get 0 i32.const 1 i32.sub call f1";
  const sinker: Func = {
    type: "i32 -> i64",
    code: `${pile} local.get 0 if i64 ${down} else i64.const 0 end ${sum}`,
    locals: [[locals, "i64"]],
  };
  const count = Math.floor((STACK - 100) / frame(sinker, 1 + locals));
  const code = `i32.const 0 i32.const ${count - 1} call f1 i64.store 0 0 i64.const ${span(0, 8)}`;
  const spare =
    total - count * frame(sinker, 1 + locals) - frame({ code, locals: [[1, "i32"]] }, 2);
  const each = 11 + locals + price(`${pile} local.get 0 if ${sum}`);
  return marked({
    code,
    locals: [[spare, "i32"]],
    functions: [sinker],
    extra: count * each + (count - 1) * price(down) + 1,
    output: uint((operands * count * (count - 1)) / 2, 8),
  });
}

function* frames() {
  const shapes = [
    ["small", 0, 0],
    ["wide", 0, 1023],
    ["high", 1022, 0],
  ] as const;
  for (const [name, operands, locals] of shapes) {
    yield returns(`P13 ${name} frames that sum to 131,072`, deep(STACK, operands, locals));
    yield aborts(`P13 ${name} frames that sum to 131,073`, deep(STACK + 1, operands, locals));
  }
  const last = { type: "-> i64", code: NO_OUTPUT };
  yield* atTheLimit(
    "P13 a call through the last slot, with a padded table index",
    marked({
      code: "i32.const 4095 call_indirect 1 #8080808000",
      functions: [last],
      sections: table(4096, [4095, [1]]),
      extra: 11,
    }),
  );
}

/** The output is what the extension gives. */
function storing(key: string, value: Buffer, isStored: boolean): Case {
  const spans = `i64.const ${span(HEAP_BASE, key.length)} i64.const ${span(HEAP_BASE + key.length, value.length)}`;
  return {
    code: `i32.const 0 ${spans} call f1 i32.store 0 0 i64.const ${span(0, 4)}`,
    input: join(key, value),
    functions: [{ type: "i64 i64 -> i32", code: "unreachable" }],
    exports: [[sized(SET_CODE), 0, 1]],
    extra: 12 + 100_000 + 50 * (key.length + value.length),
    output: uint(Number(isStored), 4),
    writes: isStored ? [[join(key), value]] : [],
  };
}

function* storingCode(): Iterable<Vector> {
  const second = program(marked({ pages: 32 }));
  const values: [string, Buffer, boolean][] = [
    ["a program of version 1", program(), true],
    ["a program of version 2", second, true],
    ["a larger program without the mark", program({ pages: 32 }), false],
    ["an invalid program with the mark", program(marked({ pages: 33 })), false],
    ["nothing", join(), false],
  ];
  for (const key of [":code", ":code:next"]) {
    for (const [name, value, isStored] of values) {
      yield* atTheLimit(`H9 ${name} at ${key}`, storing(key, value, isStored));
    }
    for (const isMarked of [false, true]) {
      const { code, input } = storing(key, second, true);
      const setting = quiet(code.replace(/^i32.const 0|call f1.*/g, "") + "call set");
      yield aborts(`H4 version ${isMarked ? 2 : 1} sets ${key} to version 2`, {
        code: setting,
        input,
        isMarked,
      });
    }
  }
  const good = storing(":code", second, true);
  yield* atTheLimit("H9 called by version 2", marked(good));
  yield aborts("H9 another key", storing(":code:", second, true));
  yield aborts("H9 another key, and no program", storing("code", join(), false));
  const passing = (value: bigint): Case => ({
    ...storing(":code", join(), false),
    code: `i32.const 65 memory.grow 0 drop i64.const ${span(HEAP_BASE, 5)} i64.const ${value} call f1 i64.extend_i32_u`,
    output: join(),
  });
  const most = 4_194_304;
  yield returns("H9 a value of 4 MiB", {
    ...passing(span(0, most)),
    extra: 65 * PAGE_FUEL + 12 + 100_000 + 50 * (5 + most),
  });
  yield aborts("H9 a value above 4 MiB", passing(span(0, most + 1)));
  yield aborts("H9 a value beyond memory", passing(span(66 * PAGE, 1)));

  // Five full branches and a leaf lie on the path to the key, as in H5's example.
  const siblings = (depth: number) =>
    range(16).map((nibble) => hex((CODE.slice(0, depth) + nibble.toString(16)).padEnd(10, "0")));
  const keys = new Set([
    CODE,
    ...range(5)
      .flatMap(siblings)
      .map((key) => key.toString("hex")),
  ]);
  const pairs = [...keys].map((key) => [hex(key), join("old")]);
  const path = new ModelTrie(new Map([...keys].map((key) => [key, join("old")]))).path(CODE);
  const toll = path.reduce((sum, { children }) => sum + 20_000 + 5000 * children.size, -300_000);
  yield* atTheLimit("H9 the write toll", { ...good, pairs, extra: good.extra! + toll });
  yield* atTheLimit("H9 no toll for no program", { ...storing(":code", join(), false), pairs });

  const { name, request } = returns("H9 a trace names the extension", good);
  const fuel = fuelOf(good) - price("i32.store i64.const") - 20 * 4;
  const host = [{ name: SET_CODE, fuel, args: [join(":code"), second] }];
  yield { name, request: { ...request, trace: true }, expect: { aborted: false, host } };
}

function* chain(): Iterable<Vector> {
  const model = new ModelChain({}, [[CODE, puppetOf({ letters: "bev", isMarked: true })]]);
  const first = model.child(model.genesis, [{}, {}]);
  const orders = [upgradingTo(1)];
  const second = model.child(first, orders);
  yield model.init("P13 a chain that begins with version 2");
  yield builds("P13 a block of version 2", first, [{}, {}]);
  yield builds("P13 an upgrade from version 2 to version 1", second, orders);
  const request = { op: "execute_witness", witness: model.witness(first) };
  yield { name: "P13 a witness with version 2", request, expect: first.result };
}

export function* large(): Iterable<Vector> {
  for (const part of [
    instructions,
    sizes,
    weights,
    firstCharges,
    signExtensions,
    bulkMemory,
    frames,
    storingCode,
    chain,
  ])
    yield* part();
}
