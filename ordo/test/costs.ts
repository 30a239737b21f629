/**
 * Usage: npm run costs -- [PART_OF_A_NAME]
 *
 * Times the costliest blocks that are known at the full preset: first those of a program written to
 * waste time, then those that the shipped program accepts. Each starts with empty caches.
 */

import assert from "node:assert/strict";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join as joinPath } from "node:path";
import { toHex } from "../src/core/codec/scale.js";
import { TargetProcess, type Json } from "./process.js";
import { accountKey, accountWith, FULL_PRESET, writeGenesis } from "./program.js";
import { HEAP_BASE, program, span } from "#generators/assembler.js";
import { SR25519 } from "#generators/signatures.js";
import { address, signed, User, type Wallet } from "#generators/wallet.js";
import {
  bytes,
  compact,
  filled,
  H,
  hex,
  join,
  range,
  uint,
  vec,
  type Part,
} from "#generators/vector.js";

const KEYS = 300_000;
const [SIGNATURE, KEY, CODE_KEY, DEEP, ZERO] = [64, 128, 160, 512, 511];
const FIELDS = HEAP_BASE + 69;

/** As many instructions as a program can hold. */
const LARGEST = program({
  functions: range(63).map(() => ({ code: "nop ".repeat(4080) + "i64.const 0" })),
});
const times = (count: number, code: string) => `${code} `.repeat(count);
const bytesAt = (at: number, length: number) => `i64.const ${span(at, length)}`;
const hashedCounter = `${bytesAt(0, 4)} call blake256 i64.extend_i32_u ${bytesAt(0, 32)} i64.or`;
const verifying = (host: string, length: number) =>
  `i32.const ${SIGNATURE} ${bytesAt(0, length)} i32.const ${KEY} call ${host} drop`;
const inDeepKey = `i32.const ${DEEP + 508} local.get 3 i32.store 0 0`;
const stirred = "local.get 4 i32.const 1664525 i32.mul i32.const 1013904223 i32.add local.tee 4";
const GROWN = "i32.const 256 memory.size 0 i32.sub memory.grow 0 drop";
/** Links one word of each cache line above the first MiB into a cycle, in a scattered order. */
const LINES = 2 ** 17;
const lineAt = `i32.const ${LINES - 1} i32.and i32.const 120 i32.mul i32.const ${2 ** 20} i32.add`;
const LINKED = `${GROWN} loop void local.get 4 ${lineAt} ${stirred} ${lineAt} i32.store 0 0
  local.get 4 i32.const ${LINES - 1} i32.and br_if 0 end i32.const ${2 ** 20} local.set 4`;

/** What a dispatch does once, what it then repeats, and its fuel. Local 3 counts, also at address 0. */
const WASTES: Record<string, [string, string, number?]> = {
  "bad Ed25519 signatures": ["", verifying("verify", 4)],
  "bad Ed25519 signatures of 1 MB": ["", verifying("verify", 1e6)],
  "sr25519 signatures": [
    `i32.const ${SIGNATURE} i64.const 0 i64.store 0 0 i32.const ${SIGNATURE + 63} i32.const 129 i32.store8 0 0 ${range(
      4,
    )
      .map(
        (i) =>
          `i32.const ${KEY + 8 * i} i64.const ${SR25519.key.readBigInt64LE(8 * i)} i64.store 0 0`,
      )
      .join(" ")}`,
    verifying("verify_sr", 4),
  ],
  "short hashes": ["", `i64.const 0 call blake128 drop`],
  "long hashes": ["", `${bytesAt(0, 1e6)} call blake256 drop`],
  allocations: ["", times(100, "i32.const 0 call malloc drop")],
  reads: ["", `${hashedCounter} call get drop`],
  "next keys": ["", `${hashedCounter} call next_key drop`],
  writes: ["", `${hashedCounter} ${bytesAt(0, 40)} call set`],
  clears: ["", `${hashedCounter} call clear`],
  "writes between next keys": [
    "",
    `${hashedCounter} i64.const 0 call set ${hashedCounter} call next_key drop`,
  ],
  "large writes": ["", `${hashedCounter} ${bytesAt(0, 1e6)} call set`],
  "deep reads": [inDeepKey, `${bytesAt(DEEP, 512)} call get drop`],
  "deep next keys": ["", `${bytesAt(DEEP, 500)} call next_key drop`],
  "new deep keys": [
    "",
    `i32.const 4 local.get 3 i32.const 511 i32.and i32.add local.tee 4 i32.const 17 i32.store8 0 0 i32.const 0 local.get 3 i32.const 9 i32.shr_u i32.store 0 0 ${bytesAt(0, 512)} i64.const 0 call set local.get 4 i32.const 0 i32.store8 0 0`,
  ],
  "validating code": [
    "",
    `${bytesAt(CODE_KEY, 4)} call get i64.const ${span(5, -5)} i64.add local.set 5 ${bytesAt(CODE_KEY + 4, 10)} local.get 5 call set`,
    500e6,
  ],
  "touching new memory": [
    GROWN,
    `local.get 2 i32.const 12 i32.shl i32.const ${2 ** 24 - 1} i32.and i32.const 2048 i32.or i32.const 1 i32.store8 0 0`,
    7.95e6,
  ],
  divisions: [
    "",
    `local.get 5 ${times(100, "local.get 2 i64.extend_i32_u i64.div_s i64.const -1 i64.xor")} local.set 5`,
  ],
  "unforeseen branches": [
    "",
    times(
      40,
      `block void block void ${stirred} i32.const 31 i32.shr_u br_table 1 0 1 end i32.const 8 local.get 4 i32.store 0 0 end`,
    ),
  ],
  "loads that miss the cache": [
    LINKED,
    `local.get 4 ${times(500, "i32.load 0 0")} local.set 4`,
    400e6,
  ],
};

/** A transaction is an admission (X3), then the waste's index, its rounds and its first count. */
function wasteful(): Buffer {
  const field = (index: number) => `i32.const ${FIELDS + 10 + 4 * index} i32.load 0 0`;
  const wastes = Object.values(WASTES).map(([once, repeated]) => ({
    locals: [
      [3, "i32"],
      [1, "i64"],
    ] as [number, string][],
    code: `${field(1)} local.set 2 ${field(2)} local.set 3 ${once} loop void
      i32.const 0 local.get 3 i32.const 1 i32.add local.tee 3 i32.store 0 0 ${repeated}
      local.get 2 i32.const 1 i32.sub local.tee 2 br_if 0 end ${bytesAt(ZERO, 1)}`,
  }));
  const choices = wastes.map(
    (_, i) =>
      `${field(0)} i32.const ${i} i32.eq if void i32.const 0 i32.const 0 call f${3 + i} return end`,
  );
  const entries = [bytesAt(ZERO, 1), bytesAt(FIELDS, 10), `${choices.join(" ")} unreachable`];
  const owner = new User("owner");
  return program({
    functions: [...entries.map((code) => ({ code })), ...wastes],
    entries: [0, 1, 2, 0, 0, 0],
    pages: 16,
    data: [[SIGNATURE, join(owner.sign(join()), owner.key, "code:code:next")]],
  });
}

/** Keys that give the key of 512 zeros a branch at every nibble. */
function deepKeys(): string[] {
  return range(1023).map((depth) => ("0".repeat(depth) + "1").padEnd(1024, "0"));
}

/** The hashes of the counts, each under ten branches of its own, which is just free of toll (H5). */
function combedKeys(): string[] {
  return range(75_000).flatMap((count) => {
    const key = H(uint(count, 4)).toString("hex");
    const beside = (at: number) =>
      key.slice(0, at) + (key[at] === "0" ? "1" : "0") + key.slice(at + 1);
    return [key, ...range(10).map((i) => beside(8 + i))];
  });
}

const folder = mkdtempSync(joinPath(tmpdir(), "ordo-costs-"));
const author = new User("author");
const isChosen = (name: string) => name.includes(process.argv[2] ?? "");

async function chainOf(name: string, pairs: Map<string, Buffer>) {
  const file = joinPath(folder, `${name}.genesis`);
  const genesis = writeGenesis(file, FULL_PRESET, [toHex(author.key)], pairs);
  const init = {
    op: "init",
    genesis_file: file,
    seeds: [toHex(author.seed)],
    dir: joinPath(folder, name),
  };
  let slot = 0;
  async function build(transactions: Buffer[]): Promise<Json> {
    const target = new TargetProcess();
    await target.ask(init);
    const request = { op: "build", parent: genesis.hash, slot: ++slot, rank: 0 };
    const line = JSON.stringify({ ...request, transactions: transactions.map(toHex) });
    const startMillis = performance.now();
    const { receipts, ...answer } = await target.ask(line);
    const millis = Math.round(performance.now() - startMillis);
    await target.end();
    assert.ok(receipts?.length > 0, JSON.stringify(answer).slice(0, 200));
    const fuel = receipts.reduce(
      (sum: number, it: Json) => sum + it.admit_fuel + it.dispatch_fuel,
      0,
    );
    return { millis, fuel, receipts };
  }
  return { hash: hex(genesis.hash.slice(2)), build };
}

function show(name: string, { millis, fuel, receipts }: Json): void {
  const succeeded = receipts.filter(({ outcome }: Json) => outcome === 0).length;
  const rate = `${((1e6 * millis) / fuel).toFixed(2)} ns a unit`;
  console.log(
    `${name}: ${millis} ms, ${Math.round(fuel / 1e6)} million fuel, ${rate}, ${succeeded} of ${receipts.length} succeeded`,
  );
}

async function anyProgram(): Promise<void> {
  if (!Object.keys(WASTES).some(isChosen)) return;
  const pairs = new Map(combedKeys().map((key, i) => [key, uint(i, 40)]));
  for (const key of deepKeys()) pairs.set(key, filled(40));
  pairs.set(join("code").toString("hex"), LARGEST).set(join(":code").toString("hex"), wasteful());
  const { build } = await chainOf("any", pairs);
  for (const [index, [name, [, , limit = 100e6]]] of Object.entries(WASTES).entries()) {
    if (!isChosen(name)) continue;
    const ordering = (rounds: number, first = 0) =>
      bytes(
        0,
        uint(limit, 8),
        0,
        [index, rounds, first].map((it) => uint(it, 4)),
      );
    const [one, two] = (await build([ordering(1), ordering(2)])).receipts.map(
      (it: Json) => it.dispatch_fuel,
    );
    const rounds = Math.max(
      Math.floor((0.97 * (limit - one)) / (two - one)),
      name.includes("memory") ? 4096 : 1,
    );
    const count = Math.ceil(FULL_PRESET.blockFuel / limit);
    show(name, await build(range(count).map((i) => ordering(rounds, i * rounds))));
  }
}

async function shippedProgram(): Promise<void> {
  const count = FULL_PRESET.maxTransactions;
  const users = range(count).map((i) => new User(`user ${i}`));
  const transfer = (i: number) => join(1, 3, address(H("new", uint(i, 4))), compact(1e9));
  const computing = (loops: number, memory: number, fuel: number) =>
    join(4, 0, uint(loops, 4), uint(0, 4), uint(memory, 4), uint(fuel, 4));
  const batch = (call: (j: number) => Part) => join(5, 2, vec(range(16).map(call)));
  const blocks: Record<string, [(i: number) => Part, Wallet[]?]> = {
    "transfers to new accounts": [transfer],
    "transfers valid only under ZIP-215": [transfer, users.map((user) => user.withSmallNonce())],
    "transfers under sr25519": [transfer, users.map((user) => user.underSr25519())],
    "batches of transfers under sr25519": [
      (i) => batch((j) => transfer(16 * i + j)),
      users.map((user) => user.underSr25519()),
    ],
    "batches of items": [
      (i) => batch((j) => [3, 0, bytes(H(uint(i, 4), j).subarray(0, 2)), bytes(filled(40, j))]),
    ],
    "batches of deletions": [() => batch((j) => [3, 1, bytes(j)])],
    "largest items": [(i) => [3, 0, bytes(), bytes(filled(65_536, i))]],
    loops: [() => computing(5e6, 0, 200e6)],
    "all memory": [() => computing(0, 2 ** 24, 9e6)],
  };
  const chosen = Object.entries(blocks).filter(([name]) => isChosen(name));
  if (chosen.length === 0) return;
  const owners = [...users, ...users.map((user) => user.underSr25519())].map(({ key }) => key);
  const keys = [...owners, ...range(KEYS).map((i) => H(uint(i, 4)))];
  const accounts = keys.map(
    (key, i) => [accountKey({ key: toHex(key) }), accountWith(10n ** 18n + BigInt(i))] as const,
  );
  const { hash, build } = await chainOf("shipped", new Map(accounts));
  for (const [name, [call, wallets = users]] of chosen) {
    const senders = wallets.slice(0, name === "largest items" ? 32 : name === "loops" ? 40 : count);
    show(name, await build(senders.map((wallet, i) => signed(wallet, hash, 0, call(i)))));
  }
}

try {
  await anyProgram();
  await shippedProgram();
} finally {
  rmSync(folder, { recursive: true });
}
