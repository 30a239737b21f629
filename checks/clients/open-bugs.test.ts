// The open bugs that show in the conformance targets alone. Each test is expected to fail.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { u8aToHex } from "@polkadot/util";
import assembler from "wabt";
import { makeGenesis } from "./genesis.js";
import { type Client, CLIENTS, type Hex } from "./repository.js";
import { Outcome, Target } from "./target.js";
import { account, keyOf, person, soleCouncillor, tx, Wallet } from "./wallet.js";

const TSR = 10n ** 12n;
/** A search of about 2^42 keys crowds so many. */
const CROWDED_NIBBLES = 10;
/** In a key's hex digits, after `0x` and the item's prefix. */
const HASH_OFFSET = 66;
const UPGRADE_AT = 3;

const [author, payer, victim] = ["author", "payer", "victim"].map(person);

async function newChain(t: TestContext, client: Client, pairs: [Hex, Hex][]) {
  const target = new Target(client);
  t.after(() => target.close());
  const genesis = await makeGenesis([author], [account(payer.id, 100n * TSR), ...pairs]);
  await target.ask("init", { genesis: genesis.file, seeds: [author.seed] });
  return { target, genesis: genesis.hash, wallet: new Wallet(genesis.hash) };
}

/** The pairs that a search would find, made up: every sibling of the key's first nibbles. */
function crowd(key: Hex, value: Hex): [Hex, Hex][] {
  const places = Array.from({ length: CROWDED_NIBBLES }, (_, nibble) => HASH_OFFSET + nibble);
  return places.flatMap((at) =>
    [..."0123456789abcdef"]
      .filter((digit) => digit !== key[at])
      .map((digit): [Hex, Hex] => [`0x${key.slice(2, at)}${digit}${key.slice(at + 1)}`, value]),
  );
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
  // Such a payment writes both the account and its reaped nonce, whose tolls together pass its reserve.
  test(
    `an emptied account whose paths are crowded can be paid (${client})`,
    { todo: "known bug unpayable-account" },
    async (t) => {
      const [key, balance] = account(victim.id, TSR);
      const { target, genesis, wallet } = await newChain(t, client, [
        [key, balance],
        ...crowd(key, balance),
        ...crowd(keyOf("system.reapedNonce", victim.id), "0x01000000"),
      ]);
      const sweep = wallet.sign(victim, tx.balances.transferAll(payer.id, false));
      const emptied = await target.build(genesis, 1, [sweep]);
      assert.equal(emptied.receipts[0].outcome, Outcome.Succeeded, "the account was not emptied");

      const payment = wallet.sign(payer, tx.balances.transferKeepAlive(victim.id, TSR));
      const [{ outcome }] = (await target.build(emptied.hash, 2, [payment])).receipts;
      assert.equal(Outcome[outcome], "Succeeded");
    },
  );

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
