// The open bugs that show in the conformance targets alone. Each test is expected to fail.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { u8aToHex } from "@polkadot/util";
import assembler from "wabt";
import { makeGenesis } from "./genesis.js";
import { type Client, CLIENTS, type Hex } from "./repository.js";
import { Target } from "./target.js";
import { account, person, soleCouncillor, tx, Wallet } from "./wallet.js";

const TSR = 10n ** 12n;
const UPGRADE_AT = 3;

const [author, payer] = ["author", "payer"].map(person);

async function newChain(t: TestContext, client: Client, pairs: [Hex, Hex][]) {
  const target = new Target(client);
  t.after(() => target.close());
  const genesis = await makeGenesis([author], [account(payer.id, 100n * TSR), ...pairs]);
  await target.ask("init", { genesis: genesis.file, seeds: [author.seed] });
  return { target, genesis: genesis.hash, wallet: new Wallet(genesis.hash) };
}

/** A valid program, every entry of which aborts. */
async function abortingProgram(): Promise<Hex> {
  const entries = ["begin", "admit", "dispatch", "end", "validate", "nonce"].map(
    (name) => `(func (export "Tessera_${name}") (param i32 i32) (result i64) unreachable)`,
  );
  const text = `(module
    (import "env" "memory" (memory 1))
    (global (export "__heap_base") i32 (i32.const 8192))
    ${entries.join(" ")})`;
  return u8aToHex((await assembler()).parseWat("aborting.wat", text).toBinary({}).buffer);
}

for (const client of CLIENTS) {
  test(
    `the chain outlives an upgrade to a program that always aborts (${client})`,
    { todo: "known bug bad-upgrade" },
    async (t) => {
      const { target, genesis, wallet } = await newChain(t, client, [soleCouncillor(payer)]);
      const schedule = wallet.sign(payer, tx.upgrade.schedule(await abortingProgram(), UPGRADE_AT));
      let head = await target.build(genesis, 1, [schedule]);
      for (let slot = 2; slot <= UPGRADE_AT; slot++) head = await target.build(head.hash, slot, []);
      await assert.doesNotReject(target.build(head.hash, UPGRADE_AT + 1, []));
    },
  );
}
