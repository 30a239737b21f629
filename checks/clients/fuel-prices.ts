// Usage: npm run fuel-prices -- ordo|kestrel
//
// Times the import of the costliest blocks that we can think of, against a block of 2,000 transfers.
// One process builds each block and another, which has not seen its transactions, imports it.

import { createHash } from "node:crypto";
import type { Call } from "@polkadot/types/interfaces";
import { bnToU8a, hexToU8a, u8aToBigInt, u8aToHex } from "@polkadot/util";
import { blake2AsHex } from "@polkadot/util-crypto";
import { makeGenesis, PRESET } from "./genesis.js";
import { Random } from "./random.js";
import { type Client, CLIENTS, type Hex } from "./repository.js";
import { bytes, compact, join, repeat, sizeOf, u32, u8 } from "./scale.js";
import { Outcome, Target } from "./target.js";
import { account, type Person, person, tx, Wallet } from "./wallet.js";

const ACCOUNTS = 100_000;
const REPEATS = 5;
const COMBS = 50;
const COMB_SIZE = 448;
const FULL = PRESET.maxTransactions;
const RICH = 10n ** 21n;
/** A point of small order. Anyone can sign for it, in a way that only an exact verifier accepts. */
const SMALL_ORDER_KEY = repeat(0, 32);
const GROUP_ORDER = 2n ** 252n + 27742317777372353535851937790883648493n;

const client = process.argv[2] as Client;
if (!CLIENTS.includes(client)) throw new Error(`Name one of: ${CLIENTS.join(", ")}`);

function times<T>(count: number, make: (index: number) => T): T[] {
  return Array.from({ length: count }, (_, index) => make(index));
}

const random = new Random("fuel prices");
const validator = person("validator");
const senders = times(FULL, (index) => person(`sender ${index}`));
const others = times(ACCOUNTS - FULL, (index) => blake2AsHex(u32(index)));
const ids = [SMALL_ORDER_KEY, ...senders.map(({ id }) => id), ...others];
const genesis = await makeGenesis(
  [validator],
  ids.map((id) => account(id, RICH)),
);

const [builder, importer] = [new Target(client), new Target(client)];
await builder.ask("init", { genesis: genesis.file, seeds: [validator.seed] });
await importer.ask("init", { genesis: genesis.file, seeds: [] });
let head = genesis.hash;
let slot = 0;

/** Adds a block of as many of these as fit, and says what it cost. */
async function measure(transactions: Hex[]) {
  const built = await builder.build(head, ++slot, transactions);
  if (built.receipts.some(({ outcome }) => outcome !== Outcome.Succeeded)) {
    throw new Error("A call did not succeed, so the block is not the one meant");
  }
  const started = performance.now();
  const { root } = await importer.ask("import", { block: built.block });
  const millis = performance.now() - started;
  if (root !== built.root) throw new Error("The importer came to another root");
  head = built.hash;
  await Promise.all([builder, importer].map((target) => target.ask("finalize", { hash: head })));
  const fuel = built.receipts.reduce((sum, r) => sum + r.admit_fuel + r.dispatch_fuel, 0);
  return {
    millis,
    fuel,
    count: built.receipts.length,
    endFuel: built.end_fuel,
    size: sizeOf(built.block),
  };
}

const wallet = new Wallet(genesis.hash);

/** One call from each sender. They all cost the same, so those that fit are the first ones. */
async function measureCalls(count: number, call: (index: number) => Call) {
  const result = await measure(times(count, (index) => wallet.sign(senders[index], call(index))));
  senders.slice(result.count, count).forEach((sender) => wallet.forgetLast(sender));
  return result;
}

const pay = () => tx.balances.transferKeepAlive(random.pick(others), 1e9);
const batch = (call: () => Call) => tx.utility.batchAll(times(16, call));
const tooth = (comb: number, size: number) => join(u8(comb), repeat(0, size - 1));

/** Under a small-order key, R = [S]B verifies any message. A public key and its scalar are such a pair. */
function anyMessageSignature({ id, seed }: Person): Hex {
  const digest = createHash("sha512").update(hexToU8a(seed)).digest();
  const clamped = (u8aToBigInt(digest.subarray(0, 32)) & (2n ** 254n - 8n)) | (2n ** 254n);
  return join(id, u8aToHex(bnToU8a(clamped % GROUP_ORDER, { bitLength: 256 })));
}

const ANY_MESSAGE_SIGNATURE = anyMessageSignature(validator);
let smallOrderNonce = 0;
function forged(call: Call): Hex {
  const extensions = join(u8(0), compact(smallOrderNonce++), compact(0));
  return bytes(
    u8(0x84),
    u8(0),
    SMALL_ORDER_KEY,
    u8(0),
    ANY_MESSAGE_SIGNATURE,
    extensions,
    call.toHex(),
  );
}

/** Keys that each extend the last by a byte, so that the longest lies under 448 branches. */
async function buildCombs(): Promise<void> {
  for (let first = 0; first < COMB_SIZE; first += 16) {
    await measureCalls(COMBS, (comb) =>
      tx.utility.batchAll(times(16, (size) => tx.store.put(tooth(comb, first + size + 1), "0x"))),
    );
  }
}

const WORKLOADS: Record<string, () => ReturnType<typeof measure>> = {
  transfers: () => measureCalls(FULL, pay),
  "transfers to new accounts": () =>
    measureCalls(FULL, () => tx.balances.transferKeepAlive(random.bytes(32), 1e9)),
  "batches of 16 transfers": () => measureCalls(400, () => batch(pay)),
  "batches of 16 small puts": () =>
    measureCalls(900, () => batch(() => tx.store.put(random.bytes(8), random.bytes(33)))),
  "puts of 64 KiB": () =>
    measureCalls(32, () => tx.store.put(random.bytes(8), random.bytes(65_536))),
  "batches of 16 empty clears": () =>
    measureCalls(600, () => batch(() => tx.store.clearFrom(random.bytes(8), 1))),
  loops: () => measureCalls(FULL, () => tx.compute.run(30_000, 0, 0, 0, 1e6)),
  "batches of 16 recursions": () =>
    measureCalls(FULL, () => batch(() => tx.compute.run(0, 400, 0, 0, 1e5))),
  "16 MiB of memory each": () => measureCalls(250, () => tx.compute.run(0, 0, 0, 2 ** 24, 1e7)),
  "transfers with small-order signatures": () => measure(times(FULL, () => forged(pay()))),
  [`puts under ${COMB_SIZE} branches`]: () =>
    measureCalls(COMBS, (comb) => tx.store.put(tooth(comb, COMB_SIZE), random.bytes(8))),
};

await buildCombs();
for (let warmUp = 0; warmUp < REPEATS; warmUp++) await WORKLOADS.transfers();

console.log("| Block | Transactions | KB | Fuel, M | `end`, M | Median ms | Worst ms |");
console.log("|---|---|---|---|---|---|---|");
for (const [name, workload] of Object.entries(WORKLOADS)) {
  const runs = [];
  while (runs.length < REPEATS) runs.push(await workload());
  runs.sort((a, b) => a.millis - b.millis);
  const { count, size, fuel, endFuel, millis } = runs[REPEATS >> 1];
  const figures = [count, size / 1e3, fuel / 1e6, endFuel / 1e6, millis, runs.at(-1)!.millis];
  console.log(`| ${name} | ${figures.map(Math.round).join(" | ")} |`);
}
await Promise.all([builder.close(), importer.close()]);
