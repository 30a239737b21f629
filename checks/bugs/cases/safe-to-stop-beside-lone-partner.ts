// Finality needs a pair's key. One of its nodes comes back with no peers, and follows the chain only
// through the other.

import assert from "node:assert/strict";
import type { Case } from "../harness/case.js";
import { Site } from "../harness/site.js";
import { staged, within } from "../harness/staging.js";

const SIGNER_PORT = 21444;
const SECONDS_TO_WATCH = 25;

export const lonePartner: Case = {
  bug: "safe-to-stop-beside-lone-partner",
  failsWith: "it says that it is safe to stop",
  title: "a pair's node is not safe to stop while its partner has no peer",
  clients: ["kestrel"],
  async play(client) {
    const site = await Site.open({ validators: 2 });
    const other = site.add("ordo", { keys: site.keys.slice(1) });
    const pair = [site.add(client, { peers: [other] }), site.add("ordo", { peers: [other] })];
    const [asked, partner] = pair;
    const signer = site.add("kestrel", { verb: "signer", keys: site.keys.slice(0, 1) });
    const address = `${signer.host}:${SIGNER_PORT}`;
    const nodes = await Promise.all(pair.map((node) => node.command("identity")));
    signer.configure({ "signer.nodes": nodes, "signer.listen": address });
    const identity = await signer.command("identity");
    for (const node of pair)
      node.configure({ "validator.signer": address, "validator.signer_identity": identity });
    for (const node of [other, signer, ...pair]) node.start();
    const isSafe = async () => (await asked.status())?.safeToStop;
    await asked.reach(3);
    await staged("it may stop beside a sound partner", isSafe);

    await partner.stop("SIGTERM");
    await staged("it may not stop alone", async () => (await isSafe()) === false);
    partner.configure({ "network.boot_nodes": [] });
    partner.start();
    assert.ok(!(await within(SECONDS_TO_WATCH, isSafe)), "it says that it is safe to stop");
  },
};
