/** P1 to P6: for each rule, programs on both sides of it. */

import {
  assemble,
  ENTRIES,
  ENTRY_TYPE,
  HOSTS,
  leb,
  list,
  NO_OUTPUT,
  OPCODES,
} from "./assembler.js";
import { PREAMBLE, program, section, sectionsOf, sized, table, type Sketch } from "./assembler.js";
import { filled, hex, join, range, type Part, type Vector } from "./vector.js";

/** A whole module, a sketch of one, or instructions to put at the start of its entry. */
type Subject = Buffer | Sketch | string;

const entry = (code: string): Sketch => ({ functions: [{ code: `${code} ${NO_OUTPUT}` }] });

function check(valid: boolean, name: string, subject: Subject): Vector {
  const code = Buffer.isBuffer(subject)
    ? subject
    : program(typeof subject === "string" ? entry(subject) : subject);
  return { name, request: { op: "check_code", code }, expect: { valid } };
}

const good = (name: string, subject: Subject) => check(true, name, subject);
const bad = (name: string, subject: Subject) => check(false, name, subject);
const only = (id: number, ...items: Part[]): Sketch => ({ sections: { [id]: list(items) } });
const MEMORY = [sized("env"), sized("memory"), 2];
const SECTIONS = sectionsOf({});

function* layout() {
  yield good("P1 the least program", {});
  yield bad("P1 no bytes", filled(0));
  yield bad("P1 only the preamble", PREAMBLE);
  yield bad("P1 another magic", join(hex("0061736e01000000"), SECTIONS));
  yield bad("P1 version 2", join(hex("0061736d02000000"), SECTIONS));
  yield bad("P1 cut short", program().subarray(0, -1));
  yield bad("P1 a stray byte", join(program(), 0));
  yield bad("P1 sections out of order", join(program(), section(4, 0)));
  yield bad("P1 a section twice", join(program(), section(11, 0), section(11, 0)));
  yield bad("P1 a section with no count", join(program(), section(11)));
  yield bad("P1 a section longer than its content", join(program(), section(11, 0, 0)));
  yield bad("P1 a data count section", join(PREAMBLE, SECTIONS.toSpliced(-1, 0, section(12, 0))));
  yield bad("P1 section 13", join(program(), section(13, 0)));
  yield bad("P1 a huge count", join(program(), section(11, leb(2 ** 32 - 1))));
  yield good("P1 empty sections", { sections: { 4: 0, 5: 0, 9: 0, 11: 0 } });
  yield good(
    "P1 custom sections everywhere",
    join(
      PREAMBLE,
      SECTIONS.map((it) => [section(0, sized("é"), 255), it]),
    ),
  );
  yield good("P1 a custom section with an empty name", join(program(), section(0, 0)));
  yield good("P1 a malformed name section", join(program(), section(0, sized("name"), 1, 99)));
  yield bad("P1 a custom section with no name", join(program(), section(0)));
  yield bad("P1 a name longer than its section", join(program(), section(0, 3), section(0, 0)));
  for (const name of ["ff", "c080", "eda080", "f4908080", "e282"]) {
    yield bad(`P1 a custom name of ${name}`, join(program(), section(0, sized(hex(name)))));
    yield bad(`P1 an export name of ${name}`, { exports: [[sized(hex(name)), 0, 0]] });
  }
  yield bad("P1 no code section", { sections: { 10: null } });
  yield bad("P1 a function with no body", only(3, 0, 0));
  yield bad("P1 a body with no function", {
    functions: [{ code: NO_OUTPUT }, { code: NO_OUTPUT }],
    ...only(3, 0),
  });
  yield bad("P1 an unknown type", only(3, 1));
  yield bad("P1 a body with no end", only(10, sized(0, assemble(NO_OUTPUT))));
  yield bad("P1 a byte after a body's end", only(10, sized(0, assemble(`${NO_OUTPUT} end nop`))));
  yield bad("P1 two results", { types: ["-> i32 i32"] });
  yield bad("P1 a reference type", { types: ["#70 ->"] });
  yield bad("P1 a vector type", { types: ["#7b ->"] });
  yield bad("P1 two tables", only(4, hex("700000"), hex("700000")));
  yield bad("P1 a table of externref", only(4, hex("6f0000")));
  yield bad("P1 a table's maximum below its minimum", only(4, hex("70010201")));
  yield good("P1 a table's maximum at its minimum", only(4, hex("70010202")));
  yield bad("P1 a type whose form is not 0x60", only(1, hex("61027f7f017e")));
  yield good("P1 the same with 0x60", only(1, hex("60027f7f017e")));
  yield bad("P1 an initializer with no end", only(6, assemble("i32 0 i32.const 0")));
  yield bad("P1 an initializer that ends in nop", only(6, assemble("i32 0 i32.const 0 nop")));
  yield good("P1 no elements, and no table", { sections: { 9: 0 } });
  yield bad("P1 a mutability of 2", { globals: ["i32 2 i32.const 0"] });
  yield bad("P1 an export twice", { exports: [[sized("Tessera_end"), 0, 0]] });
  yield bad("P1 an export of no function", { exports: [[sized("f"), 0, 1]] });
  yield bad("P1 an element of no function", { sections: table(1, [0, [1]]) });
  yield bad("P1 elements with no table", { sections: { ...table(0, [0, []]), 4: null } });
  yield bad("P1 a passive data segment", only(11, hex("0100")));
  yield bad("P1 a padded memory index", only(11, hex("800041000b00")));
  yield bad("P1 a padded table index", {
    sections: { ...table(1), 9: list([hex("800041000b00")]) },
  });
}

function* numbers() {
  yield good("P1 a padded section size", join(program(), hex("0b818080800000")));
  yield bad("P1 a section size of six bytes", join(program(), hex("0b81808080800000")));
  yield good("P1 a padded index", "local.get #8080808000 drop");
  yield bad("P1 an index of six bytes", "local.get #808080808000 drop");
  yield bad("P1 an index with a 33rd bit", "local.get #8080808010 drop");
  const constants = {
    i32: {
      good: ["ffffffff07", "8080808078", "ffffffff7f"],
      bad: ["ffffffff0f", "8080808070", "808080808000"],
    },
    i64: {
      good: ["ff".repeat(9) + "00", "80".repeat(9) + "7f"],
      bad: ["ff".repeat(9) + "01", "80".repeat(9) + "7e", "80".repeat(10) + "00"],
    },
  };
  for (const [type, cases] of Object.entries(constants)) {
    for (const it of [...cases.good, ...cases.bad]) {
      yield check(cases.good.includes(it), `P1 ${type}.const ${it}`, `${type}.const #${it} drop`);
    }
  }
  const reserving = [
    "memory.size",
    "i32.const 0 memory.grow",
    "i32.const 0 i32.const 0 i32.const 0 call_indirect 0",
  ];
  for (const code of reserving) {
    for (const byte of ["00", "01", "8000"]) {
      yield check(byte === "00", `P1 ${code} reserving ${byte}`, {
        ...entry(`${code} #${byte} drop`),
        sections: table(0),
      });
    }
  }
  yield bad("P1 a padded block type", "block #c07f end");
  yield bad("P1 a type index as a block type", { ...entry("block #01 end"), types: ["->"] });
  yield good("P1 the greatest offset", "i32.const 0 i32.load 0 4294967295 drop");
  yield bad("P1 an offset of 2^32", "i32.const 0 i32.load 0 4294967296 drop");
  yield bad("P1 an alignment of 32", "i32.const 0 i32.load 32 0 drop");
  for (const name of [...OPCODES.keys()].filter((it) => /load|store/.test(it))) {
    const natural = Math.log2(Number(name.match(/\d+/g)!.at(-1)) / 8);
    yield bad(`P1 ${name} aligned above its width`, `unreachable ${name} ${natural + 1} 0 drop`);
  }
}

function* typing() {
  const valid = [
    "unreachable select drop",
    "block i32 unreachable select i32.const 0 br_if 0 i32.eqz end drop",
    "unreachable i32.add drop",
    "unreachable i64.const 0 i32.const 0 select i64.eqz drop",
    "i32.const 1 block void i32.const 2 br 0 end drop",
    "loop i32 br 0 end drop",
    "block void loop i32 i32.const 0 br_table 1 0 1 end drop end",
    "block i64 unreachable br_table 1 0 1 end drop",
    "i32.const 0 if i32 unreachable else i32.const 1 end drop",
    "i32.const 0 if void else end",
    "i32.const 0 i64.const 0 return",
  ];
  const invalid = [
    "drop",
    "i32.const 0",
    "i32.const 0 return",
    "i64.const 0 i32.eqz drop",
    "i32.const 0 i64.const 0 i32.const 0 select drop",
    "i32.const 0 block void drop end",
    "block i32 end drop",
    "block void else end",
    "i32.const 0 if void else else end",
    "i32.const 0 if i32 i32.const 1 end drop",
    "i32.const 0 if i32 unreachable end drop",
    "i32.const 0 if i32 unreachable else end drop",
    "i64.const 0 if void end",
    "i64.const 0 br 1",
    "local.get 2 drop",
    "global.get 1 drop",
    "i32.const 0 global.set 0",
    "call 1",
    "unreachable call_indirect 0 0 drop",
    "unreachable i64.const 0 i32.eqz drop",
    "unreachable i32.const 0 i32.const 0 select i64.eqz drop",
    "unreachable local.tee 0 i64.eqz drop",
    "unreachable br_if 0 i32.eqz drop",
    "unreachable select i32.const 0 br_if 0 i32.eqz drop",
    "block i32 unreachable select i32.const 0 br_if 0 i64.eqz end drop",
    "unreachable select local.tee 0 i64.eqz drop",
    "unreachable block void drop end",
    "block void unreachable i32.const 0 end",
    "block i32 unreachable br_table 1 0 1 end drop",
    "block void unreachable br_table 1 0 1 end",
  ];
  for (const code of valid) yield good(`P1 ${code}`, code);
  for (const code of invalid) yield bad(`P1 ${code}`, code);
}

function* extensions() {
  const later = [
    "0600",
    "1200",
    "1c017f",
    "2500",
    "c0",
    "c1",
    "c2",
    "c3",
    "c4",
    "d070",
    "d200",
    "fc00",
    "fc0a0000",
    "fc0b00",
    "fd0f",
    "fe0300",
  ];
  for (const code of later)
    yield bad(`P1 the later instruction ${code}`, `unreachable #${code} unreachable`);
  const floats = [
    "2a0000",
    "2b0000",
    "380000",
    "390000",
    "4300000000",
    "44" + "00".repeat(8),
    "5b",
    "66",
    "8b",
    "a6",
    "a8",
    "ab",
    "ae",
    "b2",
    "bc",
    "bf",
  ];
  for (const code of floats)
    yield bad(`P2 the float instruction ${code}`, `unreachable #${code} unreachable`);
  yield bad("P2 an unused type with f32", { types: ["f32 ->"] });
  yield bad("P2 an unused type with f64", { types: ["-> f64"] });
  yield bad("P2 no locals of f32", { functions: [{ code: NO_OUTPUT, locals: [[0, "f32"]] }] });
  yield bad("P2 a block of f64", "block f64 unreachable end drop");
  yield bad("P2 a global of f32", { globals: ["f32 0 #4300000000"] });
  yield bad("P2 a start function", {
    functions: [{ code: NO_OUTPUT }, { code: "", type: "->" }],
    sections: { 8: 1 },
  });
}

function* imports() {
  const importing = (type: string, ...names: string[]): Sketch => ({
    types: [type],
    imports: names.map((it) => [it.split(".").map((half) => sized(half)), 0, 1]),
    entries: ENTRIES.map(() => names.length),
  });
  for (const { name, type } of Object.values(HOSTS)) {
    yield good(`P3 ${name}, after the memory`, importing(type, `env.${name}`));
    yield bad(`P3 ${name} with another type`, importing(`i32 ${type}`, `env.${name}`));
  }
  const { name, type } = HOSTS.get;
  yield bad("P3 an import twice", importing(type, `env.${name}`, `env.${name}`));
  yield bad("P3 another module", importing(type, `host.${name}`));
  yield bad("P3 an unknown function", importing(type, "env.ext_storage_get_version_2"));
  yield bad("P3 an imported global", { imports: [[sized("env"), sized("g"), hex("037f00")]] });
  yield bad("P3 an imported table", { imports: [[sized("env"), sized("t"), hex("01700000")]] });
  for (const pages of [0, 16, 17])
    yield check(pages === 16, `P3 ${pages} pages`, { pages, heapBase: 0 });
  yield bad("P3 no memory", only(2));
  yield bad("P3 no memory, and a heap base of 0", { ...only(2), heapBase: 0 });
  yield bad("P3 a memory from another module", only(2, [sized("host"), sized("memory"), 2, 0, 1]));
  yield bad("P3 a second memory by another name", {
    imports: [[sized("env"), sized("mem"), 2, 0, 1]],
  });
  yield bad("P3 two memories", { imports: [[MEMORY, 0, 1]] });
  yield bad("P3 a memory with a maximum", only(2, [MEMORY, 1, 1, leb(256)]));
  yield bad("P3 a memory by another name", only(2, [sized("env"), sized("mem"), 2, 0, 1]));
  yield bad("P3 a defined memory too", only(5, [0, 1]));
  yield bad("P3 only a defined memory", { sections: { 2: null, 5: list([[0, 1]]) } });
  yield bad("P4 an exported import", {
    ...importing(type, `env.${name}`),
    exports: [[sized("f"), 0, 0]],
  });
  yield bad("P4 an import in the table", {
    ...importing(type, `env.${name}`),
    sections: table(1, [0, [0]]),
  });
}

function* exports() {
  const all = [[sized("__heap_base"), 3, 0], ...ENTRIES.map((name) => [sized(name), 0, 0])];
  const functions = [{ code: NO_OUTPUT }, { code: NO_OUTPUT, type: "i32 -> i64" }];
  for (const [i, name] of ["__heap_base", ...ENTRIES].entries()) {
    yield bad(`P4 no ${name}`, only(7, ...all.toSpliced(i, 1)));
    if (i > 0)
      yield bad(`P4 ${name} of another type`, {
        functions,
        entries: ENTRIES.map((it) => Number(it === name)),
      });
  }
  yield good("P4 other functions under any names", {
    functions,
    exports: ["", "memory", "\ufeffTessera_end"].map((it) => [sized(it), 0, 1]),
  });
  yield good("P4 an entry whose type is a copy", { types: [ENTRY_TYPE], ...only(3, 1) });
  yield bad("P4 __heap_base is a function", only(7, ...all.with(0, [sized("__heap_base"), 0, 0])));
  yield bad("P4 a mutable __heap_base", only(6, assemble("i32 1 i32.const 0 end")));
  yield bad("P4 an i64 __heap_base", only(6, assemble("i64 0 i64.const 0 end")));
  yield bad("P4 an exported table", { exports: [[sized("t"), 1, 0]], sections: table(0) });
  yield bad("P4 an exported memory", { exports: [[sized("memory"), 2, 0]] });
  yield bad("P4 another exported global", { exports: [[sized("g"), 3, 0]] });
}

function* segments() {
  for (const global of [
    "i32 0 global.get 0",
    "i32 0 i32.const 1 i32.const 1 i32.add",
    "i32 0 i64.const 0",
    "i32 0",
    "i32 0 i32.const 0 nop",
  ]) {
    yield bad(`P5 the global ${global}`, { globals: [global] });
  }
  yield bad("P5 an offset from a global", only(11, [0, assemble("global.get 0 end"), 0]));
  yield bad("P5 an i64 offset", only(11, [0, assemble("i64.const 0 end"), 0]));
  for (const heapBase of [0, 65_536, 65_537, -1]) {
    yield check(heapBase >>> 0 <= 65_536, `P5 __heap_base ${heapBase}`, { heapBase });
  }
  for (const [back, length] of [
    [1, 1],
    [1, 2],
    [0, 0],
    [-1, 0],
  ]) {
    yield check(length <= back, `P5 ${length} bytes, ${back} from the end`, {
      data: [[65_536 - back, filled(length)]],
    });
    yield check(length <= back, `P5 ${length} elements, ${back} from the end`, {
      sections: table(4, [4 - back, [...filled(length)]]),
    });
  }
  yield bad("P5 data at -1", { data: [[-1, filled(1)]] });
  yield bad("P5 an element at -1", { sections: table(4, [-1, [0]]) });
}

function* limits() {
  const times = <T>(count: number, item: T) => Array<T>(count).fill(item);
  const sizedTo = (n: number) => join(program(), section(0, filled(n - program().length - 4)));
  const limited: [string, number, (n: number) => Subject][] = [
    ["module bytes", 262_144, sizedTo],
    ["types", 1024, (n) => ({ types: times(n - 1, "->") })],
    [
      "defined functions",
      1024,
      (n) => ({
        functions: [{ code: "i64.const 0 call get" }, ...times(n - 1, { code: "", type: "->" })],
      }),
    ],
    ["table minimum", 1024, (n) => ({ sections: table(n) })],
    ["table maximum", 1024, (n) => only(4, [0x70, 1, 0, leb(n)])],
    ["globals", 64, (n) => ({ globals: times(n - 1, "i64 1 i64.const -1") })],
    ["exports", 64, (n) => ({ exports: range(n - 7).map((i) => [sized(`${i}`), 0, 0]) })],
    ["data segments", 64, (n) => ({ data: times(n, [0, filled(0)]) })],
    [
      "element segments",
      64,
      (n) => ({ sections: table(0, ...times<[number, number[]]>(n, [0, []])) }),
    ],
    [
      "elements",
      1024,
      (n) => ({ sections: table(1000, [0, times(1000, 0)], [0, times(n - 1000, 0)]) }),
    ],
    ["parameters", 16, (n) => ({ types: ["i32 ".repeat(n) + "->"] })],
    [
      "locals",
      128,
      (n) => ({
        functions: [
          {
            code: NO_OUTPUT,
            locals: [
              [100, "i64"],
              [0, "i64"],
              [n - 102, "i32"],
            ],
          },
        ],
      }),
    ],
    ["body size", 4096, (n) => "nop ".repeat(n - 4)],
    [
      "open blocks",
      64,
      (n) =>
        `i32.const 0 if void else loop void ${"block void ".repeat(n - 2)} ${"end ".repeat(n)}`,
    ],
  ];
  for (const [name, limit, subject] of limited) {
    yield good(`P6 ${name}: ${limit}`, subject(limit));
    yield bad(`P6 ${name}: ${limit + 1}`, subject(limit + 1));
  }
  yield good("P6 many blocks, one after another", "block void end ".repeat(100));
  yield bad("P6 locals that sum to 2^32", {
    functions: [{ code: NO_OUTPUT, locals: times(2, [2 ** 31, "i32"]) }],
  });
}

export function* programs(): Iterable<Vector> {
  for (const part of [layout, numbers, typing, extensions, imports, exports, segments, limits])
    yield* part();
}
