// A node accepts a payment while it has no peer, and then loses the folder that holds the only copy.

import assert from "node:assert/strict";
import { rmSync } from "node:fs";
import { call, TSR } from "../../attacks/protocol/transactions.js";
import { CLIENTS } from "../../clients/repository.js";
import { JOURNAL } from "../../promises/common/layout.js";
import type { Case } from "../harness/case.js";
import { Site } from "../harness/site.js";

const BLOCKS_TO_WAIT = 10;

export const oneCopy: Case = {
  bug: "one-copy",
  title: "an accepted payment outlives the disk of the node that accepted it",
  clients: CLIENTS,
  async play(client) {
    const site = await Site.open();
    const [payer, payee] = site.payers;
    const validator = site.add("ordo", { keys: site.keys }).start();
    const node = site.add(client, { peers: [validator] }).start();
    await node.reach(3);

    await validator.stop();
    const payment = payer.transaction(site.genesis, 0, call.transfer(payee.id, TSR));
    const refusal = await node.submit(payment);
    if (refusal?.code) return;
    if (refusal) throw new Error(refusal.message);
    await node.stop();
    rmSync(`${node.home}/${JOURNAL[client]}`, { recursive: true });

    validator.start();
    await node.start().reach(0);
    await node.reach((await node.finalized()) + BLOCKS_TO_WAIT);
    const isPaid = (await node.finalizedNonce(payer)) === 1;
    assert.ok(isPaid, `the accepted payment is not final ${BLOCKS_TO_WAIT} blocks later`);
  },
};
