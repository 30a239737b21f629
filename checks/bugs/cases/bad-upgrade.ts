// The council enacts a program that halts the chain. Operators name a substitute, as
// docs/upgrading.md says, and the council then upgrades as usual.

import assert from "node:assert/strict";
import { appendFileSync } from "node:fs";
import { CODE } from "../../clients/genesis.js";
import { CLIENTS, ROOT } from "../../clients/repository.js";
import { abortingAfter, programWith, SPEC_VERSION } from "../../clients/small-program.js";
import { type Person, soleCouncillor, tx, Wallet } from "../../clients/wallet.js";
import type { Case } from "../harness/case.js";
import type { Node } from "../harness/node.js";
import { Site } from "../harness/site.js";
import { staged, within } from "../harness/staging.js";

const NOTICE = 8;
const FAR_BLOCK = 1_000_000;
const SECONDS_TO_RECOVER = 60;

async function versionOf(node: Node): Promise<number | undefined> {
  return (await node.ask("state_getRuntimeVersion"))?.specVersion;
}

export const substitute: Case = {
  bug: "bad-upgrade",
  title: "a substitute restarts a halted chain, and a node without it does not follow",
  clients: CLIENTS,
  async play(client) {
    let councillor!: Person;
    const site = await Site.open({
      validators: 2,
      state: (_, payers) => [soleCouncillor((councillor = payers[0]))],
    });
    const first = site.add("kestrel", { keys: [site.keys[0]] }).start();
    const second = site.add("ordo", { keys: [site.keys[1]], peers: [first] }).start();
    const late = site.add(client, { peers: [first, second] }).start();
    const wallet = new Wallet(site.genesis);
    const schedule = async (code: `0x${string}`, at: number) => {
      const transaction = wallet.sign(councillor, tx.upgrade.schedule(code, at));
      await staged("the schedule is taken", async () => !(await first.submit(transaction)));
    };
    await late.reach(1);

    const last = (await first.finalized()) + NOTICE + 1;
    await schedule(await programWith(abortingAfter(last)), last - 1);
    await staged("the chain reaches its end", async () => (await late.finalized()) === last);
    const saysWhy = async () =>
      /No valid block/.test(await first.command("status").catch(({ stdout }) => stdout));
    assert.ok(await within(SECONDS_TO_RECOVER, saysWhy), "the status did not name the cause");
    const block = (await late.status()).progress.finalized.hash;
    const replaces = await late.ask("state_getStorageHash", CODE, block);

    const code = `${ROOT}runtime/build/tessera-test.wasm`;
    const restart = async (node: Node) => {
      await node.stop("SIGTERM");
      const entry = `[[substitutes]]\nfrom = ${last}\nreplaces = "${replaces}"\ncode = "${code}"\n`;
      appendFileSync(node.config, entry);
      node.start();
    };
    const goesOn = (node: Node) => within(SECONDS_TO_RECOVER, () => node.hasCaughtUpTo(last + 2));
    await Promise.all([first, second].map(restart));
    assert.ok(await goesOn(first), "the validators did not go on");

    const hasDiverged = async () => (await late.status()).divergence;
    assert.ok(await within(SECONDS_TO_RECOVER, hasDiverged), "the node without it said nothing");
    assert.equal(await late.finalized(), last);
    await restart(late);
    assert.ok(await goesOn(late), "that node did not go on once it had it");

    // The halted program is still the stored one, and no later one may take a lower number.
    const next = await programWith(abortingAfter(FAR_BLOCK), SPEC_VERSION + 1);
    await schedule(next, (await first.finalized()) + NOTICE);
    const hasUpgraded = async () => (await versionOf(late)) === SPEC_VERSION + 1;
    assert.ok(await within(SECONDS_TO_RECOVER, hasUpgraded), "the council could not upgrade");
  },
};
