/** The upgrade mark (X2), the probation of new code (X2.1), and the inherent (E6). */

import assert from "node:assert/strict";
import { program, span, type Sketch } from "./assembler.js";
import { fuelOf, PAGE_FUEL } from "./call.js";
import { builds, imports, KEYS, ModelChain, type Child } from "./model-chain.js";
import {
  CODE,
  electing,
  puppetOf,
  seeding,
  transactionFor,
  UNLUCKY_SLOT,
  upgradingTo,
  type Orders,
} from "./puppet.js";
import { bytes, ERROR, filled, H, hex, join, uint, vec, type Vector } from "./vector.js";

const rejectedBy = (rule: string) => ({ verdict: "rejected", rule });
const installing = (code: Buffer): Orders => ({ sets: [hex(CODE), code] });

function witnessed(name: string, witness: Buffer, expect: object): Vector {
  return { name: `X8 ${name}`, request: { op: "execute_witness", witness }, expect };
}

export function* upgradeMarks(): Iterable<Vector> {
  const dated = puppetOf({ letters: "bev", begun: join("TSRT", bytes("time")) });
  const upgrade = upgradingTo(2);
  for (const hasInherent of [false, true]) {
    const model = new ModelChain({}, hasInherent ? [[CODE, dated]] : []);
    const back = hasInherent ? installing(dated) : upgradingTo(1);
    const cases: [string, isUpgrade: boolean, Orders[]][] = [
      ["an upgrade", true, [upgrade]],
      ["an upgrade and a change of set", true, [upgrade, electing(KEYS[0])]],
      ["no upgrade", false, [{}]],
      ["the same code written again", false, [back]],
      ["new code and then the old", false, [upgrade, back]],
      ["new code that is undone", false, [{ ...upgrade, returns: join(1) }]],
    ];
    const kind = hasInherent ? ", with an inherent" : "";
    yield model.init(`a chain for upgrade marks${kind}`);
    for (const [what, isMarked, orders] of cases) {
      const name = what + kind;
      const child = (choices: object) => model.child(model.genesis, orders, choices);
      yield builds(`X2 ${name}`, child({ isMarked }), orders);
      if (isMarked && !hasInherent) {
        yield imports(`X2 no mark for ${name}`, child({ isMarked: false }));
        continue;
      }
      const forged = child({ isMarked: !isMarked, root: filled(32) });
      yield imports(`X3 the wrong mark for ${name}`, forged, rejectedBy("set_change"));
    }
  }
}

/** The old code keeps the input of the `end` that stands, so the root shows how the probation went. */
function* tried(name: string, passes: boolean, child: Child, orders: Orders[]) {
  const input = child.trie.state.get(join("e").toString("hex"))!;
  assert.equal(input.at(-1), passes ? 0 : 1, name);
  yield builds(`X2.1 ${name}`, child, orders);
  const request = { op: "import", block: child.block, trace: true };
  const expect = { ...child.result, calls: child.puppet.calls };
  yield { name: `X2.1 ${name}, traced`, request, expect };
}

function* puppetsOnProbation() {
  const model = new ModelChain({}, [
    [join("x").toString("hex"), filled(40, 2)],
    [join("y").toString("hex"), join(0, filled(32, 3))],
  ]);
  const endingAt = (key: string) => installing(puppetOf({ letters: `BE${key}` }));
  const election = electing(KEYS[1]);
  const cases: [string, passes: boolean, Orders[], slot?: number][] = [
    ["what new code writes, clears and returns on probation is undone", true, [endingAt("y")]],
    ["its begin aborts in the next slot", false, [upgradingTo(2)], UNLUCKY_SLOT - 1],
    ["its end gives a malformed output", false, [endingAt("x")]],
    ["it sees what a transaction wrote", false, [endingAt("w"), { sets: ["w", 2] }]],
    ["it sees what a transaction cleared", true, [endingAt("x"), { clears: "x" }]],
    ["it sees what the block's end wrote", false, [endingAt("e")]],
    ["its end sees what its begin wrote", false, [endingAt("B")]],
    ["the first end's writes are undone before the second", false, [endingAt("x"), election]],
  ];
  yield model.init("a chain for probations");
  for (const [name, passes, orders, slot] of cases) {
    const child = model.child(model.genesis, orders, { slot });
    yield* tried(name, passes, child, orders);
    yield witnessed(`a probation: ${name}`, model.witness(child), child.result);
  }
  const reading = model.child(model.genesis, [endingAt("x")]);
  const lacking = model.witness(reading, (entry) => !entry.equals(filled(40, 2)));
  yield witnessed("without a value that only the probation reads", lacking, ERROR);
}

const RETURN_NONE = `i64.const ${span(0, 1)}`;
const HASH_INPUT = `local.get 1 i64.extend_i32_u i64.const 32 i64.shl local.get 0 i64.extend_i32_u i64.or
  call blake256 i64.load 0 0`;
/** Traps on that input, and on no other. */
const refusing = (input: Buffer) =>
  `i64.const 0 ${HASH_INPUT} i64.const ${H(input).readBigInt64LE()} i64.sub i64.div_u drop ${RETURN_NONE}`;

function newCode(begin: string, end: string): Sketch {
  return { functions: [{ code: begin }, { code: end }], entries: [0, 0, 0, 1, 0, 0] };
}

/** It costs more than any call of the old code. */
const GROW = `i32.const 20 memory.grow 0 drop ${RETURN_NONE}`;

function* inputsAndFuel() {
  function* upgrade(name: string, passes: boolean, model: ModelChain, sketch: Sketch) {
    const orders = [installing(program(sketch))];
    yield model.init(`a chain for: ${name}`);
    yield* tried(name, passes, model.child(model.genesis, orders, { slot: 5, passes }), orders);
  }
  // With `:stake` the block has a draw. The probation has none, since the parent has no seed.
  const model = new ModelChain({}, [[join(":stake").toString("hex"), filled(12)]]);
  const { genesis } = model;
  const begin = join(genesis.hash, filled(32), uint(2, 4), uint(6, 8), model.author(genesis, 5, 0));
  const output = join(0);
  const end = join(begin, uint(fuelOf({ code: RETURN_NONE, input: begin, output }), 8), vec([]));
  yield* upgrade("the exact input of begin", false, model, newCode(refusing(begin), RETURN_NONE));
  yield* upgrade("the exact input of end", false, model, newCode(RETURN_NONE, refusing(end)));
  yield* upgrade(
    "code that refuses other inputs",
    true,
    model,
    newCode(refusing(end), refusing(begin)),
  );

  const large = newCode(GROW, GROW);
  const growing = { code: GROW, extra: 20 * PAGE_FUEL, output };
  const needed = {
    begin_fuel: fuelOf({ ...growing, input: begin }),
    end_fuel: fuelOf({ ...growing, input: end }) - 200 * end.length,
  };
  for (const [name, fuel] of Object.entries(needed)) {
    yield* upgrade(`just enough ${name}`, true, new ModelChain({ [name]: fuel }), large);
    yield* upgrade(`one less ${name}`, false, new ModelChain({ [name]: fuel - 1 }), large);
  }
}

/** New code that traps on the input of `begin` with a draw of zeros, or on that with none. */
function* draws() {
  const model = new ModelChain({});
  const { genesis } = model;
  const seed = seeding(H("a seed"));
  const seeded = model.child(genesis, [seed]);
  yield model.init("a chain for the draws of probations");
  yield builds("X2.1 a parent with a seed", seeded, [seed]);
  const cases = [
    ["after a seed, begin has a draw of zeros", seeded, 3, filled(64), false],
    ["code that needs a draw passes after a seed", seeded, 3, join(), true],
    ["the block's own seed gives it no draw", genesis, 2, join(), false],
  ] as const;
  for (const [name, parent, number, draw, passes] of cases) {
    const author = model.author(parent, 5, 0);
    const begin = join(genesis.hash, filled(32), uint(number, 4), uint(6, 8), author, draw);
    const orders = [seed, installing(program(newCode(refusing(begin), RETURN_NONE)))];
    yield* tried(name, passes, model.child(parent, orders, { slot: 5, passes }), orders);
  }
}

export function* probations(): Iterable<Vector> {
  yield* puppetsOnProbation();
  yield* inputsAndFuel();
  yield* draws();
}

export function* inherents(): Iterable<Vector> {
  const chainOf = (begun: Buffer) =>
    new ModelChain({}, [[CODE, puppetOf({ letters: "bev", begun })]]);
  const time = bytes("time");
  const outputs: [string, output: Buffer, inherent: Buffer | null][] = [
    ["an inherent of 1 byte", join("TSRT", bytes()), bytes()],
    ["an inherent of 32 bytes", join("TSRT", bytes(filled(31))), bytes(filled(31))],
    ["an inherent of 33 bytes", join("TSRT", bytes(filled(32))), null],
    ["a byte after an inherent", join("TSRT", time, 0), null],
    ["an inherent cut short", join("TSRT", time.subarray(0, -1)), null],
    ["an inherent with a padded prefix", join("TSRT", hex("050007")), null],
    ["another tag", join("TSRU", time), null],
    ["the tag alone", join("TSRT"), null],
  ];
  for (const [name, output, inherent] of outputs) {
    const model = chainOf(output);
    yield model.init(`a chain for: ${name}`);
    yield builds(`X3 begin returns ${name}`, model.child(model.genesis, [], { inherent }), []);
    const forged = model.child(model.genesis, [], { inherent: inherent ? null : time });
    yield imports(`X3 the opposite, for ${name}`, forged, rejectedBy("set_change"));
  }

  const code = puppetOf({ letters: "bev", begun: join("TSRT", time) });
  const model = new ModelChain({ max_transactions: 1 }, [[CODE, code]]);
  const child = (orders: Orders[], choices = {}) => model.child(model.genesis, orders, choices);
  const [empty, full] = [child([]), child([{}])];
  const inBody = { ...empty, block: join(empty.header, vec([time])) };
  const leftOut = child([], { extrinsics: [] });
  const first = child([{}], { extrinsics: [time, transactionFor({})] });
  const another = child([], { inherent: bytes("tide"), root: filled(32) });
  yield model.init("a chain with an inherent, and room for one transaction");
  yield imports("E6 the inherent in the body too", inBody, rejectedBy("body"));
  yield imports("E6 a root without the inherent", leftOut, rejectedBy("body"));
  yield imports("E6 a root with the inherent first", first, rejectedBy("body"));
  yield imports("X3 another inherent, before a wrong root", another, rejectedBy("set_change"));
  yield imports("E6 an empty body with an inherent", empty);
  yield builds("E6 the inherent counts for no limit", full, [{}, {}]);
  yield witnessed("an inherent", model.witness(full), full.result);
  yield witnessed("a root without the inherent", model.witness(leftOut), ERROR);
}
