// Four nodes start with a wallet's nonces, which they had accepted in turn, as through a load
// balancer. Each has only a part, full of gaps, and the author has none.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { call, TSR } from "../../attacks/protocol/transactions.js";
import { CLIENTS } from "../../clients/repository.js";
import type { Case } from "../harness/case.js";
import { Site } from "../harness/site.js";

const NODES = 4;
const PAYMENTS = 200;
const BLOCKS_TO_WAIT = 6;

export const spreadNonces: Case = {
  bug: "spread-nonces-trickle",
  title: "accepted payments fill the next blocks, whichever nodes hold their nonces",
  clients: CLIENTS,
  async play(client) {
    const site = await Site.open({ slotMillis: 2000 });
    const validator = site.add(client, { keys: site.keys }).start();
    const nodes = Array.from({ length: NODES }, () => site.add(client, { peers: [validator] }));
    const [wallet, shop] = site.payers;
    const payment = (nonce: number) =>
      wallet.transaction(site.genesis, nonce, call.transfer(shop.id, TSR));

    for (const [index, node] of nodes.entries()) {
      const own = Array.from({ length: PAYMENTS / NODES }, (_, row) =>
        payment(row * NODES + index),
      );
      writeFileSync(`${node.home}/accepted.txt`, `${own.join("\n")}\n`);
      await node.command("accepted", "import", "--file", `${node.home}/accepted.txt`);
    }
    for (const node of nodes) node.start();
    for (const node of nodes) await node.reach(2);
    await validator.reach((await validator.finalized()) + BLOCKS_TO_WAIT);
    const paid = await validator.finalizedNonce(wallet);
    assert.equal(
      paid,
      PAYMENTS,
      `${paid} of ${PAYMENTS} were final after ${BLOCKS_TO_WAIT} blocks`,
    );
  },
};
