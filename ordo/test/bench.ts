/**
 * Usage: npm run bench -- [ACCOUNTS [BLOCKS]]
 *
 * One process builds blocks of 2,000 transfers. Then another, which has seen none of the signatures
 * and starts with empty caches, imports them. Needs Linux, and the program in runtime/build/.
 */

import assert from "node:assert/strict";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { Opening, Pair } from "../src/chain/genesis.js";
import { genesisHeader } from "../src/codec/block.js";
import { bytes, compact, encode, fromHex, toHex, u32 } from "../src/codec/scale.js";
import { blake2b, KeyPair } from "../src/crypto.js";
import { CODE } from "../src/sandbox/overlay.js";
import { trieInMemory } from "../src/trie/edit.js";
import { REPOSITORY, TargetProcess, type Json } from "./process.js";

const [accounts = 1_000_000, blockCount = 30] = process.argv.slice(2).map(Number);
const ACCOUNT_PREFIX = "26aa394eea5630e07c48ae0c9558cef7b99d880ec681799c0cf30e8886371da9";
const TRANSFERS = 2000;
const FULL_PRESET = {
  genesisMillis: 0,
  slotMillis: 6000,
  ranks: 3,
  maxTransactions: TRANSFERS,
  maxBodyBytes: 2_097_152,
  beginFuel: 100e6,
  admitFuel: 5e6,
  endFuel: 400e6,
  blockFuel: 1600e6,
};

const seed = (index: number) => blake2b(encode(u32, index));
const senders = Array.from(
  { length: Math.min(accounts, TRANSFERS * blockCount) },
  (_, index) => new KeyPair(seed(index)),
);
const nonces = senders.map(() => 0);
const account = (index: number) => (senders[index] ? fromHex(senders[index].key) : seed(index));

function writeGenesis(path: string): Buffer {
  const balance = Buffer.alloc(80);
  balance[8] = 1;
  balance.writeBigUInt64LE(10n ** 18n, 16);
  const pairs = new Map<string, Buffer>();
  pairs.set(CODE, readFileSync(join(REPOSITORY, "runtime/build/tessera-v1.wasm")));
  for (let index = 0; index < accounts; index++) {
    const key = account(index);
    pairs.set(ACCOUNT_PREFIX + Buffer.concat([blake2b(key, 16), key]).toString("hex"), balance);
  }
  const header = genesisHeader(FULL_PRESET, trieInMemory(pairs).root, [senders[0].key]);
  const encoded = [...pairs.keys()]
    .sort()
    .map((key) => encode(Pair, { key: Buffer.from(key, "hex"), value: pairs.get(key)! }));
  writeFileSync(path, Buffer.concat([encode(Opening, header), ...encoded]));
  return fromHex(header.hash);
}

/** A fifth of all transfers go to ten accounts. */
function transfer(serial: number, genesisHash: Buffer): string {
  const from = serial % senders.length;
  const to = seed(serial).readUInt32LE() % (serial % 5 ? accounts : 10);
  const call = Buffer.concat([Buffer.of(1, 3, 0), account(to), encode(compact, 1_000_000)]);
  const extra = Buffer.concat([Buffer.of(0), encode(compact, nonces[from]++), Buffer.of(0)]);
  const signed = Buffer.concat([call, extra, encode(u32, 1), genesisHash, genesisHash]);
  const sender = Buffer.concat([Buffer.of(0x84, 0), account(from), Buffer.of(0)]);
  return toHex(encode(bytes(), Buffer.concat([sender, senders[from].sign(signed), extra, call])));
}

function memory(target: TargetProcess): string {
  const status = readFileSync(`/proc/${target.pid}/status`, "utf8");
  return status
    .match(/(VmHWM|RssAnon|RssFile).*/g)!
    .join(", ")
    .replace(/\s+/g, " ");
}

async function timed(target: TargetProcess, request: Json): Promise<[Json, number]> {
  const line = JSON.stringify(request);
  const start = performance.now();
  const answer = await target.ask(line);
  assert.equal(answer.error, undefined);
  return [answer, Math.round(performance.now() - start)];
}

async function run(folder: string): Promise<void> {
  const genesisFile = join(folder, "genesis");
  const genesisHash = writeGenesis(genesisFile);
  const init = { op: "init", genesis_file: genesisFile, seeds: [toHex(seed(0))] };
  const loader = new TargetProcess();
  const [, loadMillis] = await timed(loader, { ...init, dir: join(folder, "chain") });
  console.log(`genesis of ${accounts} accounts: ${loadMillis} ms, ${memory(loader)}`);
  await loader.end();

  const builder = new TargetProcess();
  const built = [await builder.ask(init)];
  for (let slot = 1; slot <= blockCount; slot++) {
    const transactions = Array.from({ length: TRANSFERS }, (_, index) =>
      transfer((slot - 1) * TRANSFERS + index, genesisHash),
    );
    const parent = built.at(-1)!.hash;
    built.push(await builder.ask({ op: "build", parent, slot, rank: 0, transactions }));
    assert.equal(built[slot].receipts.filter((it: Json) => it.outcome === 0).length, TRANSFERS);
  }
  await builder.end();

  const importer = new TargetProcess();
  await importer.ask({ ...init, dir: join(folder, "chain") });
  const millis = [];
  for (const { block, root } of built.slice(1)) {
    const [answer, took] = await timed(importer, { op: "import", block });
    assert.equal(answer.root, root);
    millis.push(took);
  }
  const sorted = millis.toSorted((a, b) => a - b);
  console.log(`import, ms: ${millis.join(" ")}`);
  console.log(`median ${sorted[blockCount >> 1]}, worst ${sorted.at(-1)}, ${memory(importer)}`);
  await importer.end();
}

const folder = mkdtempSync(join(tmpdir(), "ordo-bench-"));
await run(folder).finally(() => rmSync(folder, { recursive: true }));
