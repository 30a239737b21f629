/**
 * Usage: npm run bench -- [ACCOUNTS [BLOCKS [RUNS]]]
 *
 * One process builds blocks of 2,000 transfers. In each run another, which has seen none of the
 * signatures and starts with empty caches, imports them. Needs Linux, and runtime/build/.
 */

import assert from "node:assert/strict";
import { cpSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { Header } from "../src/core/codec/block.js";
import { encode, toHex, u32 } from "../src/core/codec/scale.js";
import { blake2b, KeyPair } from "../src/core/crypto.js";
import { TargetProcess, type Json } from "./process.js";
import { accountKey, accountWith, FULL_PRESET, transfer, writeGenesis } from "./program.js";

const [accounts = 1_000_000, blockCount = 30, runs = 3] = process.argv.slice(2).map(Number);
const TRANSFERS = FULL_PRESET.maxTransactions;

const folder = mkdtempSync(join(tmpdir(), "ordo-bench-"));
const genesisFile = join(folder, "genesis");
const loaded = join(folder, "loaded");

const seed = (index: number) => blake2b(encode(u32, index));
const senders = Array.from(
  { length: Math.min(accounts, TRANSFERS * blockCount) },
  (_, index) => new KeyPair(seed(index)),
);
const keyOf = (index: number) => senders.at(index)?.key ?? toHex(seed(index));

/** Every balance differs, since equal values would share one entry. */
function firstState(): Map<string, Buffer> {
  const pairs = new Map<string, Buffer>();
  for (let index = 0; index < accounts; index++) {
    pairs.set(accountKey({ key: keyOf(index) }), accountWith(10n ** 18n + BigInt(index)));
  }
  return pairs;
}

/** A fifth of all transfers go to ten accounts. */
function nthTransfer(genesis: Header, serial: number): string {
  const to = keyOf(seed(serial).readUInt32LE() % (serial % 5 ? accounts : 10));
  const nonce = Math.floor(serial / senders.length);
  return transfer(genesis, senders[serial % senders.length], to, nonce);
}

function memory(target: TargetProcess): string {
  const status = readFileSync(`/proc/${target.pid}/status`, "utf8");
  const megabytes = (field: string) => Math.round(parseInt(status.split(`${field}:`)[1]) * 1024e-6);
  const atTheEnd = `${megabytes("RssAnon")} MB of its own and ${megabytes("RssFile")} MB mapped`;
  return `peak ${megabytes("VmHWM")} MB, at the end ${atTheEnd}`;
}

async function timed(target: TargetProcess, request: Json): Promise<[Json, number]> {
  const line = JSON.stringify(request);
  const start = performance.now();
  const answer = await target.ask(line);
  assert.equal(answer.error, undefined);
  return [answer, Math.round(performance.now() - start)];
}

function init(dir: string): Json {
  return { op: "init", genesis_file: genesisFile, seeds: [toHex(seed(0))], dir };
}

async function load(): Promise<void> {
  const loader = new TargetProcess();
  const [, millis] = await timed(loader, init(loaded));
  console.log(`genesis of ${accounts} accounts: ${millis} ms, ${memory(loader)}`);
  await loader.end();
}

/** Gives `work` a new process, on a copy of the loaded database. */
async function fromGenesis<T>(work: (target: TargetProcess) => Promise<T>): Promise<T> {
  const copy = join(folder, "copy");
  cpSync(loaded, copy, { recursive: true });
  const target = new TargetProcess();
  await timed(target, init(copy));
  const result = await work(target).finally(() => target.end());
  rmSync(copy, { recursive: true });
  return result;
}

async function build(builder: TargetProcess, genesis: Header): Promise<Json[]> {
  const built: Json[] = [];
  for (let slot = 1; slot <= blockCount; slot++) {
    const transactions = Array.from({ length: TRANSFERS }, (_, index) =>
      nthTransfer(genesis, (slot - 1) * TRANSFERS + index),
    );
    const parent = (built.at(-1) ?? genesis).hash;
    const [answer] = await timed(builder, { op: "build", parent, slot, rank: 0, transactions });
    assert.equal(answer.receipts.filter((it: Json) => it.outcome === 0).length, TRANSFERS);
    built.push(answer);
  }
  return built;
}

async function importAll(importer: TargetProcess, built: Json[]): Promise<void> {
  const millis = [];
  for (const { block, root } of built) {
    const [answer, took] = await timed(importer, { op: "import", block });
    assert.equal(answer.root, root);
    millis.push(took);
  }
  const sorted = millis.toSorted((a, b) => a - b);
  const slow = `${millis.filter((took) => took >= 1000).length} of 1 s or more`;
  console.log(`import, ms: ${millis.join(" ")}`);
  console.log(`median ${sorted[blockCount >> 1]}, worst ${sorted.at(-1)}, ${slow}`);
  console.log(memory(importer));
}

try {
  const genesis = writeGenesis(genesisFile, FULL_PRESET, [senders[0].key], firstState());
  await load();
  const built = await fromGenesis((builder) => build(builder, genesis));
  for (let run = 0; run < runs; run++) await fromGenesis((target) => importAll(target, built));
} finally {
  rmSync(folder, { recursive: true });
}
