// The open bugs that show in the conformance targets alone, beside the parts that are mended.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { makeGenesis } from "./genesis.js";
import { type Client, CLIENTS, type Hex } from "./repository.js";
import { abortingAfter, programWith } from "./small-program.js";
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

async function outlivesUpgrade(t: TestContext, client: Client, begin: string): Promise<void> {
  const { target, genesis, wallet } = await newChain(t, client, [soleCouncillor(payer)]);
  const schedule = wallet.sign(payer, tx.upgrade.schedule(await programWith(begin), UPGRADE_AT));
  let head = await target.build(genesis, 1, [schedule]);
  for (let slot = 2; slot <= UPGRADE_AT + 2; slot++) head = await target.build(head.hash, slot, []);
}

for (const client of CLIENTS) {
  test(`the chain outlives an upgrade to a program that always aborts (${client})`, (t) =>
    assert.doesNotReject(outlivesUpgrade(t, client, "unreachable")));

  test(
    `the chain outlives an upgrade to a program that aborts from its second block on (${client})`,
    { todo: "known bug bad-upgrade: built no block: begin" },
    (t) => assert.doesNotReject(outlivesUpgrade(t, client, abortingAfter(UPGRADE_AT + 1))),
  );
}
