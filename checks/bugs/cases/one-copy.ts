// A node is sent one payment while its only peer is a full node of the other client, and another once
// it has no peer. Both nodes are killed, and the first loses the folder that holds its own copies.

import assert from "node:assert/strict";
import { rmSync } from "node:fs";
import { call, type Signer, TSR } from "../../attacks/protocol/transactions.js";
import { CLIENTS } from "../../clients/repository.js";
import { Code } from "../../promises/common/answers.js";
import { JOURNAL } from "../../promises/common/layout.js";
import type { Case } from "../harness/case.js";
import { Site } from "../harness/site.js";
import { staged } from "../harness/staging.js";

const BLOCKS_TO_WAIT = 10;

export const oneCopy: Case = {
  bug: "one-copy",
  title: "an accepted payment outlives the disk of the node that accepted it",
  clients: CLIENTS,
  async play(client) {
    const site = await Site.open();
    const validator = site.add("ordo", { keys: site.keys }).start();
    const other = CLIENTS.find((it) => it !== client)!;
    const keeper = site.add(other, { peers: [validator] }).start();
    const node = site.add(client, { peers: [keeper] }).start();
    await Promise.all([keeper.reach(3), node.reach(3)]);
    const pay = (payer: Signer) =>
      node.submit(payer.transaction(site.genesis, 0, call.transfer(site.keys[0].id, TSR)));

    await validator.stop();
    const [first, second] = site.payers;
    await staged("a copy is confirmed", async () => !(await pay(first)));
    await keeper.stop();
    const refusal = await pay(second);
    const isHonest = refusal?.code === Code.NoRoom || refusal?.code === Code.Unconfirmed;
    assert.ok(isHonest, `with no peer it answered ${JSON.stringify(refusal ?? "success")}`);
    await node.stop();
    rmSync(`${node.home}/${JOURNAL[client]}`, { recursive: true });

    validator.start();
    await keeper.start().reach(0);
    await node.start().reach(0);
    await node.reach((await node.finalized()) + BLOCKS_TO_WAIT);
    const isPaid = (await node.finalizedNonce(first)) === 1;
    assert.ok(isPaid, `the accepted payment is not final ${BLOCKS_TO_WAIT} blocks later`);
  },
};
