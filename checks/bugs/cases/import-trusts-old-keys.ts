// A validator rotates its key, and the old key's lock runs out. That key then forges a chain, and an
// operator whose node was away all that time imports it from a file.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { Signer, TSR, call } from "../../attacks/protocol/transactions.js";
import { elections, stakerOf } from "../../clients/stake.js";
import { person } from "../../clients/wallet.js";
import { forgerFrom, settle } from "../../promises/trials/trial.js";
import type { Case } from "../harness/case.js";
import type { Node } from "../harness/node.js";
import { Site } from "../harness/site.js";
import { staged } from "../harness/staging.js";

const TERMS = { period: 1, epoch: 6, lock: 30, seats: 1, minStake: 500n * TSR };
const STAKE = 1000n * TSR;

async function exported(node: Node): Promise<string> {
  const file = `${node.home}/blocks`;
  await node.stop("SIGTERM");
  await node.command("db", "export", "--file", file);
  return file;
}

export const importTrustsOldKeys: Case = {
  bug: "import-trusts-old-keys",
  title: "an import finalizes nothing on the word of keys whose lock has run out",
  clients: ["kestrel"],
  async play(client) {
    const site = await Site.open({ state: ([key]) => elections(TERMS, [[key, STAKE]], STAKE) });
    const [oldKey, newKey] = [site.keys[0], new Signer(person("successor").seed)];
    const validator = site.add(client, { keys: [oldKey, newKey] }).start();
    const away = site.add(client, { peers: [validator] }).start();
    await away.reach(2);
    await away.stop("SIGTERM");
    const forger = (await forgerFrom(site, away)).start();

    const oldSet = (await validator.status()).set;
    const owner = new Signer(stakerOf(oldKey).owner.seed);
    await settle(site, validator, owner, call.register(site.genesis, owner.id, newKey));
    await staged("the new key takes over", async () => (await validator.status()).set > oldSet);
    await validator.reach((await validator.finalized()) + TERMS.lock + 2);
    const [set, block, endSlot] = (await validator.status()).checkpoint.split(":");
    const [forged, real] = await Promise.all([exported(forger), exported(validator)]);

    const importing = (file: string, ...flags: string[]) =>
      away.command("db", "import", "--file", file, ...flags);
    await assert.rejects(importing(forged), /could forge/);
    await assert.rejects(importing(real), /could forge/);
    const checkpoint = [set, block, Number(endSlot) + 3600].join(":");
    away.configure({ checkpoint });
    await assert.rejects(importing(forged), /could forge/);
    await assert.doesNotReject(importing(real));

    const empty = site.add(client, {});
    await assert.doesNotReject(empty.command("db", "import", "--file", real, "--allow-expired"));

    const [piped, pipe] = [site.add(client, {}), `${real}.pipe`];
    piped.configure({ checkpoint });
    execFileSync("mkfifo", [pipe]);
    spawn("cp", [real, pipe], { timeout: 120_000 });
    await assert.doesNotReject(piped.command("db", "import", "--file", pipe));
  },
};
