// Usage: npm run side-by-side
//
// Times the same blocks of 2,000 transfers on both nodes and on smoldot. None has seen them before.
// A node's time is a whole import. smoldot's is only the calls, with signatures: it keeps no fuel,
// reads from a map in memory, and neither computes the root nor stores anything.

import assert from "node:assert/strict";
import { blake2AsHex } from "@polkadot/util-crypto";
import { CODE, makeGenesis, PRESET } from "./genesis.js";
import { Random } from "./random.js";
import { CLIENTS, type Hex } from "./repository.js";
import { bytes, join, slice, u32, u64, u8, vec } from "./scale.js";
import * as smoldot from "./smoldot.js";
import { type BuiltBlock, Target } from "./target.js";
import { RICH } from "./traffic.js";
import { account, person, tx, Wallet } from "./wallet.js";

const ACCOUNTS = 100_000;
const WARM_UP_BLOCKS = 10;
const TIMED_BLOCKS = 15;
const NOTE_OFFSET = 9;

const random = new Random("side by side");
const author = person("validator");
const senders = Array.from({ length: PRESET.maxTransactions }, (_, i) => person(`sender ${i}`));
const others = Array.from({ length: ACCOUNTS - senders.length }, (_, i) => blake2AsHex(u32(i)));
const ids = [...senders.map(({ id }) => id), ...others];
const genesis = await makeGenesis(
  [author],
  ids.map((id) => account(id, RICH)),
);

/** A block, and the calls that a host makes for it (spec X3). */
interface Work {
  built: BuiltBlock;
  calls: smoldot.Call[];
}

/** Kestrel's trace gives each call's output, and so the notes that `end` must be given. */
async function makeBlocks(): Promise<Work[]> {
  const builder = new Target("kestrel");
  await builder.ask("init", { genesis: genesis.file, seeds: [author.seed] });
  const wallet = new Wallet(genesis.hash);
  const blocks: Work[] = [];
  for (let slot = 1; slot <= WARM_UP_BLOCKS + TIMED_BLOCKS; slot++) {
    const parent = blocks.at(-1)?.built.hash ?? genesis.hash;
    const transactions = senders.map((sender) =>
      wallet.sign(sender, tx.balances.transferKeepAlive(random.pick(others), 1e9)),
    );
    const request = { parent, slot, rank: 0, transactions, trace: true };
    const { calls: trace, ...built } = await builder.ask("build", request);
    const context = join(genesis.hash, parent, u32(slot));
    const header = join(context, u64(slot), author.id);
    const calls: smoldot.Call[] = [["Tessera_begin", header]];
    const receipts = (built as BuiltBlock).receipts.map((receipt, index) => {
      const input = join(context, transactions[index]);
      calls.push(["Tessera_admit", input], ["Tessera_dispatch", input]);
      const note = slice(trace[1 + 2 * index].output as Hex, NOTE_OFFSET);
      const fuel = join(u64(receipt.admit_fuel), u64(receipt.dispatch_fuel));
      return join(note, u8(receipt.outcome), bytes(receipt.output), fuel);
    });
    calls.push(["Tessera_end", join(header, u64(built.begin_fuel), vec(receipts))]);
    blocks.push({ built, calls });
  }
  await builder.close();
  return blocks;
}

async function time(name: string, blocks: Work[], execute: (work: Work) => Promise<void>) {
  const millis = [];
  for (const work of blocks) {
    const started = performance.now();
    await execute(work);
    millis.push(Math.round(performance.now() - started));
  }
  const timed = millis.slice(WARM_UP_BLOCKS).sort((a, b) => a - b);
  console.log(`| ${name} | ${millis[0]} | ${timed[TIMED_BLOCKS >> 1]} | ${timed.at(-1)} |`);
}

const blocks = await makeBlocks();
console.log("| Host | First block, ms | Median after warming, ms | Worst after warming, ms |");
console.log("|---|---|---|---|");
for (const client of CLIENTS) {
  const target = new Target(client);
  await target.ask("init", { genesis: genesis.file, seeds: [] });
  await time(client, blocks, async ({ built }) => {
    assert.equal((await target.ask("import", { block: built.block })).root, built.root);
  });
  await target.close();
}

const state = new Map(genesis.state);
await time("smoldot", blocks, async ({ calls }) => {
  for (const [key, value] of (await smoldot.run(state.get(CODE)!, calls, state)).writes) {
    if (value === null) {
      state.delete(key);
    } else {
      state.set(key, value);
    }
  }
});
assert.equal(await smoldot.stateRoot(state), blocks.at(-1)!.built.root);
