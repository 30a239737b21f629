// Subsquid wants an `ItemCompleted` for each call of a `batchAll`, if the metadata has that event.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { fileURLToPath } from "node:url";
import { call, TSR } from "../../attacks/protocol/transactions.js";
import type { Case } from "../harness/case.js";
import { Site } from "../harness/site.js";

const INDEXER = fileURLToPath(new URL("../../clients/indexer.js", import.meta.url));

export const batchAllIndexed: Case = {
  bug: "batch-all-stops-indexer",
  failsWith: "missing required event",
  title: "Subsquid lists the transfers of a batchAll",
  clients: ["kestrel"],
  async play(client) {
    const site = await Site.open();
    const node = site.add(client, { keys: site.keys }).start();
    await node.reach(3);
    const [payer, payee] = site.payers;
    const payouts = call.batch([call.transfer(payee.id, TSR), call.transfer(payee.id, TSR)]);
    const { block } = await node.ask(
      "tessera_submitAndWait",
      payer.transaction(site.genesis, 0, payouts),
    );

    const words = [INDEXER, node.url.replace("http", "ws"), `${block.number}`, "extrinsics"];
    const run = spawnSync(process.execPath, words, { encoding: "utf8", timeout: 60_000 });
    assert.equal(run.status, 0, run.stderr);
    assert.equal(run.stdout.trim().split("\n").length, 2);
  },
};
