/** X1 to X12 and C4, on chains of the puppet program. */

import assert from "node:assert/strict";
import {
  buildRequest,
  builds,
  genesisFile,
  imports,
  KEYS,
  ModelChain,
  SEEDS,
  sorted,
} from "./model-chain.js";
import type { Child, ModelBlock } from "./model-chain.js";
import { awkwardKey, awkwardValue, dice, wideKeys } from "./model-trie.js";
import {
  CODE,
  electing,
  ENDING,
  PUPPETS,
  seeding,
  transactionFor,
  UNLUCKY_SLOT,
  upgradingTo,
  type Orders,
} from "./puppet.js";
import { inherents, probations, upgradeMarks } from "./upgrades.js";
import {
  bytes,
  ERROR,
  filled,
  H,
  hex,
  join,
  range,
  uint,
  vec,
  type Params,
  type Part,
  type Vector,
} from "./vector.js";
import { substitutes } from "./substitutes.js";

const rejectedBy = (rule: string) => ({ verdict: "rejected", rule });
const asks = (name: string, request: object, expect: object): Vector => ({ name, request, expect });
const finalizes = (name: string, { hash }: ModelBlock, expect = {}) =>
  asks(name, { op: "finalize", hash }, expect);
const BAD_ENDING: Orders = { sets: [ENDING, 2] };

/** Guards against a vector that does not test what its name says. */
function breaks(rule: string | undefined, name: string, child: Child): Vector {
  assert.equal(child.result.rule, rule, name);
  return imports(name, child);
}

function* holds(name: string, { hash: at, trie }: ModelBlock) {
  const keys = sorted(trie.state).map(([key]) => hex(key));
  const read = [...keys.filter((key) => !key.equals(hex(CODE))), join("absent")];
  yield asks(`${name}: keys`, { op: "keys", at, after: null, count: 1000 }, { keys });
  const values = read.map((key) => trie.state.get(key.toString("hex")) ?? null);
  yield asks(`${name}: values`, { op: "read", at, keys: read }, { values });
}

function* genesisFiles() {
  const model = new ModelChain({}, [
    ["", filled(0)],
    ["61".repeat(512), filled(40)],
  ]);
  const { header, trie } = model.genesis;
  const pairs = sorted(trie.state);
  const whole = ({ genesis }: ModelChain) =>
    genesisFile(genesis.header, sorted(genesis.trie.state));
  const bare = new ModelChain();
  const files = {
    "another magic": join("TSRH", whole(model).subarray(4)),
    "a file cut short": whole(model).subarray(0, -1),
    "a stray byte": join(whole(model), 0),
    "keys out of order": genesisFile(header, pairs.toReversed()),
    "a key twice": genesisFile(header, [pairs[0], ...pairs]),
    "another root": genesisFile(header, pairs.slice(1)),
    "a key of 513 bytes": whole(new ModelChain({}, [["61".repeat(513), filled(0)]])),
    "an invalid program": whole(new ModelChain({}, [[CODE, PUPPETS[0].subarray(0, -1)]])),
    "no program": join(whole(bare).subarray(0, -bytes(PUPPETS[0]).length - 6)),
    "a header that is no genesis": genesisFile(
      bare.child(bare.genesis, [], { root: bare.genesis.trie.root }).header,
      sorted(bare.genesis.trie.state),
    ),
  };
  yield model.init("X10 an empty key and the longest");
  yield* holds("X10 the first state", model.genesis);
  for (const [name, genesis] of Object.entries(files))
    yield asks(`X10 ${name}`, { op: "init", genesis, seeds: [] }, ERROR);
  yield asks(
    "C4 a failed init leaves no chain",
    { op: "read", at: model.genesis.hash, keys: [] },
    ERROR,
  );
}

function* headers() {
  const model = new ModelChain({ ranks: 2 });
  const first = model.child(model.genesis, [{}], { slot: 5 });
  const forged = (choices: object) => model.child(first, [], choices);
  yield model.init("a chain of two ranks", []);
  yield imports("C4 an unknown parent", forged({}), rejectedBy("parent"));
  yield imports(
    "C4 a byte left over",
    { ...first, block: join(first.block, 0) },
    rejectedBy("decode"),
  );
  yield imports(
    "E6 another body",
    { ...first, block: join(first.header, vec([])) },
    rejectedBy("body"),
  );
  yield imports("E6 the right body, after a wrong one", first);
  yield imports("C4 the same block again", first);
  yield imports("B2 rank 1", forged({ rank: 1 }));
  yield imports("B3 the greatest slot", forged({ slot: 2 ** 48 - 1 }));
  const forgeries = {
    "the parent's slot": { slot: 5 },
    "the parent's number": { number: 1 },
    "a number too high": { number: 3 },
    "a rank that does not exist": { rank: 2 },
    "another rank's author": { signer: model.author(first, 6, 1) },
  };
  for (const [name, choices] of Object.entries(forgeries))
    yield imports(`B3 ${name}`, forged(choices), rejectedBy("header"));
  yield imports(
    "C4 header comes before body",
    { ...first, block: join(forged({ slot: 5 }).header, vec([bytes()])) },
    rejectedBy("header"),
  );
  yield asks("C4 building without the seed", buildRequest(forged({}), []), ERROR);
}

function* outcomes() {
  const model = new ModelChain({}, [["6f6c64", join("old")]]);
  const used = model.child(model.genesis, [{}]).result.receipts![0].dispatch_fuel;
  const writing = (key: string): Orders => ({
    admitSets: [`paid ${key}`, ""],
    sets: [key, "x"],
    clears: "old",
  });
  const orders = [
    { ...writing("failed"), returns: join(1, "why") },
    { ...writing("failed with 255"), returns: join(255) },
    { ...writing("failed with nothing"), returns: 0 },
    { ...writing("aborted by its output"), returns: 4097 },
    { ...writing("aborted with no fuel"), limit: 0 },
    { limit: used - 1 },
    { limit: used },
    { gets: "old", nextAfter: "o", note: filled(245, 7), returns: 4096 },
  ];
  const block = model.child(model.genesis, orders);
  yield model.init("a chain for outcomes");
  yield builds("X5 an empty block", model.child(model.genesis), []);
  yield builds("X4 every outcome", block, orders);
  yield* holds("X4 only admit's writes and successes stay", block);
  yield asks(
    "C3 a trace",
    { op: "import", block: block.block, trace: true },
    { ...block.result, calls: block.puppet.calls },
  );
  const skipping = [
    writing("a"),
    { nextAfter: "o" },
    { ...writing("ob"), returns: 0 },
    { nextAfter: "o" },
    writing("oc"),
    writing("oa"),
    { nextAfter: "o" },
  ];
  yield imports(
    "H3 skips follow what earlier calls cleared and undid",
    model.child(block, skipping),
  );
}

function* rejections() {
  const model = new ModelChain();
  const { genesis } = model;
  const admission = join(0, uint(1e6, 8), bytes("note"));
  const refusals: Record<string, Orders> = {
    "a refusal": { admitReturns: join(1, bytes("no")) },
    "no output": { admitReturns: [] },
    "a byte left over": { admitReturns: [admission, 0] },
    "a byte short": { admitReturns: admission.subarray(0, -1) },
    "an admission with a tag of 1": { admitReturns: [1, admission.subarray(1)] },
    "257 bytes": { note: filled(246) },
  };
  const endings: Record<string, Part> = {
    "no output": [],
    "a tag of 2": 2,
    "a byte after None": [0, 0],
    "a seed of 31 bytes": [0, filled(31)],
    "a seed of 33 bytes": [0, filled(33)],
    "a seed alone": filled(32),
    "an empty set": [1, vec([])],
    "a key twice": [1, vec([KEYS[0], KEYS[0]])],
    "a byte after the set": [1, vec([KEYS[0]]), 0],
  };
  yield model.init("a chain for rejections");
  yield breaks("begin", "X3 begin traps", model.child(genesis, [], { slot: UNLUCKY_SLOT }));
  yield builds("X5 no block if begin traps", model.child(genesis, [], { slot: UNLUCKY_SLOT }), [
    {},
  ]);
  for (const [name, it] of Object.entries(refusals))
    yield breaks("admit", `X3 admit: ${name}`, model.child(genesis, [{}, it]));
  yield breaks(
    "block_fuel",
    "X3 a limit that would wrap the sum",
    model.child(genesis, [{ limit: 2 ** 64 - 2048 }]),
  );
  for (const [name, it] of Object.entries(endings))
    yield breaks("end", `X3 end: ${name}`, model.child(genesis, [{ sets: [ENDING, it] }]));
  const crowd = (count: number) => [electing(...range(count).map((i) => H(uint(i, 2))))];
  yield breaks(undefined, "X3 end: a set of 1,000", model.child(genesis, crowd(1000)));
  yield breaks("end", "X3 end: a set of 1,001", model.child(genesis, crowd(1001)));

  const election = [electing(KEYS[0], KEYS[1])];
  const announcements = { nothing: [], "another order": [KEYS[1], KEYS[0]], "too few": [KEYS[0]] };
  for (const [name, announced] of Object.entries(announcements)) {
    yield imports(
      `X3 announcing ${name}`,
      model.child(genesis, election, { announced, root: filled(32) }),
      rejectedBy("set_change"),
    );
  }
  yield imports(
    "X3 announcing without an election",
    model.child(genesis, [], { announced: genesis.set }),
    rejectedBy("set_change"),
  );
  const wrong = model.child(genesis, [{}], { root: filled(32) });
  yield imports("X3 another root", wrong, { ...rejectedBy("state_root"), root: wrong.trie.root });
  yield imports("C4 a rejected block is no parent", model.child(wrong), rejectedBy("parent"));
  yield asks("C4 a rejected block has no state", { op: "read", at: wrong.hash, keys: [] }, ERROR);

  const refused = model.child(genesis, [{}, refusals["a refusal"], {}]);
  yield asks(
    "C3 a trace of a rejection",
    { op: "import", block: refused.block, trace: true },
    { ...refused.result, calls: refused.puppet.calls },
  );
  const [a, b] = ["a", "c"].map((key): Orders => ({ sets: [key, key], gets: "left out" }));
  const leftOut = Object.values(refusals).map((it): Orders => ({
    ...it,
    admitSets: ["left out", "x"],
  }));
  yield builds("X5 refused candidates leave no trace", model.child(genesis, [a, b]), [
    a,
    ...leftOut,
    { limit: 3e9 },
    b,
  ]);
  yield builds("X5 halving until end returns", model.child(genesis, [a]), [
    a,
    leftOut[0],
    b,
    BAD_ENDING,
    {},
    {},
    {},
    {},
  ]);
  yield builds("X5 halving to nothing", model.child(genesis), [BAD_ENDING]);
}

/** The same block under each parameter at just what it needs, and at one less. */
function* parameters() {
  const orders: Orders[] = [{}, { limit: 400_000, admitSets: ["fee", "a longer value"] }];
  const roomy = new ModelChain();
  const sample = roomy.child(roomy.genesis, orders);
  const [first, second] = sample.result.receipts!;
  const cases: [keyof Params, string, number][] = [
    ["max_transactions", "limits", 2],
    ["max_body_bytes", "limits", vec(orders.map(transactionFor)).length],
    ["begin_fuel", "begin", sample.result.begin_fuel!],
    ["admit_fuel", "admit", second.admit_fuel],
    ["end_fuel", "end", sample.result.end_fuel! - 200 * sample.trie.state.get("65")!.length],
    [
      "block_fuel",
      "block_fuel",
      first.admit_fuel + first.dispatch_fuel + second.admit_fuel + 400_000,
    ],
  ];
  // The first limit is above what it uses, so counting limits in place of use would show.
  orders[0] = { limit: first.dispatch_fuel + 100_000 };
  for (const [name, rule, needed] of cases) {
    const enough = new ModelChain({ [name]: needed });
    yield enough.init(`a chain with just enough ${name}`);
    yield breaks(undefined, `X3 just enough ${name}`, enough.child(enough.genesis, orders));
    const short = new ModelChain({ [name]: needed - 1 });
    yield short.init(`a chain with one less ${name}`);
    yield breaks(rule, `X3 one less ${name}`, short.child(short.genesis, orders));
    yield builds(`X5 one less ${name}`, short.child(short.genesis, orders.slice(0, 1)), orders);
  }

  // This input alone would earn more than `end` needs, were there no cap.
  const talkative = [{ returns: 4096 }];
  const half = Math.ceil(roomy.child(roomy.genesis, talkative).result.end_fuel! / 2);
  for (const [name, rule, end_fuel] of [
    ["just enough", undefined, half],
    ["one less", "end", half - 1],
  ] as const) {
    const model = new ModelChain({ end_fuel });
    yield model.init(`a chain with ${name} end_fuel for a long input`);
    yield breaks(rule, `X1 twice ${name} end_fuel`, model.child(model.genesis, talkative));
  }

  const [largest, tooLarge] = [278_528, 278_529].map((paddedTo) => ({ paddedTo }));
  const { request, expect } = builds("", roomy.child(roomy.genesis, [largest]), [
    tooLarge,
    largest,
  ]);
  yield roomy.init("a chain for the largest transaction");
  yield asks("X5 a transaction of 278,528 bytes, but not one more", request, {
    ...expect,
    block: undefined,
  });
}

/** Each is one block, under parameters that it just meets or just breaks. */
function* edges() {
  const roomy = new ModelChain();
  const many: Orders[] = Array(64).fill({});
  const manyBytes = vec(many.map(transactionFor)).length;
  const free = [{ limit: 0 }];
  const admitFuel = roomy.child(roomy.genesis, free).result.receipts![0].admit_fuel;
  const cases: [string, string | undefined, Partial<Params>, Orders[]][] = [
    ["limits come before begin", "limits", { max_transactions: 1, begin_fuel: 0 }, [{}, {}]],
    ["a count of two bytes fits the body", undefined, { max_body_bytes: manyBytes }, many],
    ["a count of two bytes is too much", "limits", { max_body_bytes: manyBytes - 1 }, many],
    ["admit alone uses all of block_fuel", undefined, { block_fuel: admitFuel }, free],
    ["admit alone passes block_fuel", "block_fuel", { block_fuel: admitFuel - 1 }, free],
    ["a transaction of 278,528 bytes", undefined, {}, [{ paddedTo: 278_528 }]],
    ["a transaction of 278,529 bytes", "limits", {}, [{ paddedTo: 278_529 }]],
  ];
  for (const [name, rule, params, orders] of cases) {
    const model = new ModelChain(params);
    yield model.init(`a chain for: ${name}`);
    yield breaks(rule, `X3 ${name}`, model.child(model.genesis, orders));
  }
}

function* forks() {
  const model = new ModelChain();
  const { genesis } = model;
  const upgrade = model.child(genesis, [upgradingTo(2), { gets: ":code" }]);
  const upgraded = model.child(upgrade, [{ sets: ["made", "here"] }]);
  const rival = model.child(genesis, [{ ...upgradingTo(2), returns: join(1) }], { rank: 1 });
  const stillOld = model.child(rival, [{ gets: "made" }]);
  const back = model.child(upgraded, [upgradingTo(1)]);
  yield model.init("a chain with an upgrade and a fork");
  yield imports("X2 the upgrading block runs the old code to its end", upgrade);
  yield imports("X2 a fork on which the upgrade fails", rival);
  yield imports("X2 the child runs the new code", upgraded);
  yield imports("X2 the fork runs the old code, on its own state", stillOld);
  yield imports("X2 back to the first branch", back);
  yield asks("C4 reopen", { op: "reopen" }, {});
  yield* holds("C4 an unfinalized fork after reopen", stillOld);
  yield builds("X2 the first code again", model.child(back), []);

  yield finalizes("C4 finalize two blocks at once", upgraded);
  yield finalizes("C4 finalize the same again", upgraded);
  yield finalizes("C4 finalize below the last", upgrade, ERROR);
  yield finalizes("C4 finalize the fork", stillOld, ERROR);
  yield imports("C4 a child of the fork", model.child(stillOld), rejectedBy("parent"));
  yield imports("C4 the finalized block again", upgraded, rejectedBy("parent"));
  yield asks("C4 the fork is no longer known", { op: "read", at: rival.hash, keys: [] }, ERROR);
  yield asks("C4 building below the last finalized", buildRequest(upgraded, []), ERROR);
  yield asks(
    "C4 building in the parent's slot",
    { ...buildRequest(back, []), slot: upgraded.slot },
    ERROR,
  );
  yield asks("C4 reopen after finalizing", { op: "reopen" }, {});
  for (const block of [genesis, upgrade, back])
    yield* holds(`C4 block ${block.number} is still known`, block);
  const paging = { op: "keys", at: back.hash, after: join("B") };
  yield asks(
    "C4 keys above one that is present",
    { ...paging, count: 2 },
    { keys: [join("E"), join("b")] },
  );
  yield asks("C4 no keys", { ...paging, count: 0 }, { keys: [] });
}

function* setChanges() {
  const model = new ModelChain();
  const toTwo = model.child(model.genesis, [electing(KEYS[4], KEYS[0])]);
  const later = model.child(toTwo, [], { rank: 1 });
  const toOne = model.child(later, [electing(KEYS[4])]);
  yield model.init("a chain with set changes", SEEDS);
  yield builds("X5 a change block", toTwo, [electing(KEYS[4], KEYS[0])]);
  yield builds("B2 the new set authors before it is final", later, []);
  yield imports(
    "B2 two members have two ranks",
    model.child(later, [], { rank: 2 }),
    rejectedBy("header"),
  );
  yield asks(
    "C4 building at a rank that does not exist",
    { ...buildRequest(toOne, []), rank: 2 },
    ERROR,
  );
  yield imports("B2 a second change", toOne);
  yield builds("B2 a fork keeps the old set", model.child(model.genesis, [], { rank: 2 }), []);
  yield finalizes("C4 finalize past a change", later);
  yield asks("C4 reopen after a change", { op: "reopen" }, {});
  yield builds("B2 the set of F's ancestor, after reopen", model.child(later, [], { slot: 9 }), []);
  yield builds("B2 a set of one", model.child(toOne), []);
}

function* seeds() {
  const model = new ModelChain();
  const { genesis } = model;
  const [one, two] = [H("one"), H("two")];
  const first = model.child(genesis, [seeding(one)]);
  const kept = model.child(first);
  const both = seeding(two, join(1, vec(KEYS.slice(1))));
  const renewed = model.child(kept, [both]);
  yield model.init("a chain with seeds");
  yield builds("X3 end states a seed", first, [seeding(one)]);
  yield builds("X3 the parent's seed is kept", kept, []);
  yield builds("X3 a new seed, with a set", renewed, [both]);
  yield asks("C4 reopen with a seed", { op: "reopen" }, {});
  for (const slot of range(6).map((i) => 4 + i)) {
    const child = model.child(renewed, [], { slot, rank: slot % 3 });
    yield builds(`B2 the parent's seed decides slot ${slot}`, child, []);
  }
  const slot = range(10).find(
    (it) => it > 1 && !model.author(first, it, 0).equals(model.author(genesis, it, 0)),
  )!;
  const forgeries: [string, string, Child][] = [
    [
      "header",
      "B2 the author by the genesis hash",
      model.child(first, [], { slot, signer: model.author(genesis, slot, 0) }),
    ],
    ["header", "B3 no seed after one", model.child(first, [], { seed: null })],
    ["header", "B3 a seed of another genesis", model.child(first, [], { seedGenesis: one })],
    [
      "header",
      "B3 a first seed of another genesis",
      model.child(genesis, [seeding(one)], { seedGenesis: one }),
    ],
    ["set_change", "X3 a seed from nowhere", model.child(genesis, [], { seed: one })],
    [
      "set_change",
      "X3 no seed, though end states one",
      model.child(genesis, [seeding(one)], { seed: null }),
    ],
    ["set_change", "X3 a new seed that end does not state", model.child(first, [], { seed: two })],
    [
      "set_change",
      "X3 the old seed, before a wrong root",
      model.child(first, [seeding(two)], { seed: one, root: one }),
    ],
  ];
  for (const [rule, name, child] of forgeries) yield imports(name, child, rejectedBy(rule));
}

/** The puppet stores the input of `begin`, so each root shows the draw that it was given. */
function* draws() {
  const model = new ModelChain({}, [], [KEYS[0]]);
  const record = join(":draw:", KEYS[0]);
  const stages: [string, Orders][] = [
    ["no draw without :stake", { sets: [":stake", filled(11)] }],
    ["no draw with 11 bytes", { sets: [":stake", filled(13)] }],
    ["no draw with 13 bytes", { sets: [":stake", filled(12)] }],
    ["with no record and a period of 0, zeros are revealed", { sets: [record, filled(7, 1)] }],
    ["with a record of 7 bytes, zeros are revealed", { sets: [record, uint(4, 8)] }],
    ["the secret of the record's slot is revealed", { sets: [record, filled(44, 255)] }],
    ["the record's slot is any u64", { clears: ":stake" }],
    ["no draw once :stake is gone", { sets: [":stake", filled(12, 1)] }],
  ];
  let parent = model.genesis;
  yield model.init("a chain with draws");
  yield imports(
    "X1 a draw that no state asks for",
    model.child(parent, [], { draw: filled(64, 7) }),
  );
  for (const [name, orders] of stages) {
    const child = model.child(parent, [orders]);
    yield builds(`X12 ${name}`, child, [orders]);
    parent = child;
  }
  yield imports("X1 a block is valid without its draw", model.child(parent, [], { draw: null }));
}

/** Blocks that set, clear and seek keys so alike that nodes of every kind split and merge. */
export function awkwardChain(label: string, length: number) {
  const roll = dice(label);
  const key = () => awkwardKey(roll);
  const model = new ModelChain(
    {},
    range(25).map(() => [key().toString("hex"), awkwardValue(roll)]),
  );
  const blocks: Child[] = [];
  while (blocks.length < length) {
    const parent = blocks.at(roll(4) === 0 ? -2 : -1) ?? model.genesis;
    const present = [...parent.trie.state.keys()].filter((it) => it !== CODE);
    const orders = range(1 + roll(4)).map((): Orders => {
      const clears = hex(present[roll(present.length)]);
      const nextAfter = roll(2) ? key() : clears.subarray(0, -1);
      return {
        sets: [key(), awkwardValue(roll)],
        clears,
        gets: key(),
        nextAfter,
        returns: roll(6),
      };
    });
    blocks.push(model.child(parent, orders, { slot: UNLUCKY_SLOT + 1 + blocks.length }));
  }
  return { model, blocks };
}

function* reshaping() {
  const { model, blocks } = awkwardChain("chain", 40);
  yield model.init("a chain of awkward keys");
  for (const [i, block] of blocks.entries()) {
    yield imports(`T1 awkward block ${i}`, block);
    if (i % 10 < 9) continue;
    yield finalizes(`C4 finalize under awkward block ${i}`, (block.parent as Child).parent);
    yield asks(`C4 reopen after awkward block ${i}`, { op: "reopen" }, {});
    yield* holds(`T1 after awkward block ${i}`, block);
  }
}

/** H5: a write that is undone leaves its path untouched. */
function* writeTolls() {
  const model = new ModelChain(
    {},
    wideKeys().map((key) => [key, join("old")]),
  );
  const setting = { sets: [hex("000000"), "v"] } satisfies Orders;
  const block = (...orders: Orders[]) => model.child(model.genesis, orders);
  yield model.init("H5 a state with wide branches");
  const earlier: Record<string, Orders> = {
    "a success touches a path for the rest of the block": setting,
    "a failure does not": { ...setting, returns: join(1) },
    "nor does an abort": { ...setting, returns: 4097 },
    "nor a dispatch that runs out of fuel in the toll": { ...setting, limit: 200_000 },
    "admit's write does, though its dispatch fails": { admitSets: setting.sets, returns: join(1) },
  };
  for (const [name, first] of Object.entries(earlier))
    yield imports(`H5 ${name}`, block(first, setting));
  const refused = { admitSets: setting.sets, admitReturns: 1 };
  yield builds("H5 a candidate that is left out touches nothing", block(setting), [
    refused,
    setting,
  ]);
  const parent = block(setting);
  yield imports("H5 a parent", parent);
  yield imports("H5 each block starts with nothing touched", model.child(parent, [setting]));
}

export function* chains(): Iterable<Vector> {
  for (const part of [
    genesisFiles,
    headers,
    outcomes,
    rejections,
    parameters,
    edges,
    forks,
    setChanges,
    seeds,
    draws,
    reshaping,
    writeTolls,
    upgradeMarks,
    probations,
    inherents,
    substitutes,
  ])
    yield* part();
}
