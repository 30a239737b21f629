// An exchange on another machine pays a run of withdrawals at once over HTTP, to an idle node with
// the default limits. Over a WebSocket they are all final within a few slots.

import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, connect, createServer } from "node:net";
import { pipeline } from "node:stream";
import { call, TSR } from "../../attacks/protocol/transactions.js";
import { ROOT } from "../../clients/repository.js";
import type { Case } from "../harness/case.js";
import { Port } from "../harness/node.js";
import { Site } from "../harness/site.js";
import { within } from "../harness/staging.js";

const WITHDRAWALS = 400;
const SECONDS_TO_PAY = 25;

export const manyWithdrawals: Case = {
  bug: "withdrawals-over-http-lock-up",
  failsWith: "withdrawals were paid",
  title: "hundreds of payments at once are paid over HTTP",
  clients: ["kestrel"],
  async play(client) {
    const { PaymentClient } = await import(`${ROOT}light/dist/src/index.js`);
    const site = await Site.open();
    const node = site.add(client, { keys: site.keys }).start();
    await node.reach(2);
    // The limit for one address does not bind 127.0.0.1.
    const far = { host: node.host, port: Port.Rpc, localAddress: site.strangerAt(0) };
    const way = createServer((caller) => pipeline(caller, connect(far), caller, () => {}));
    await once(way.listen(0, node.host), "listening");
    const url = `http://${node.host}:${(way.address() as AddressInfo).port}`;
    const payments = new PaymentClient({ genesisHash: site.genesis, nodes: [url] });
    const [exchange, customer] = site.payers;
    const pay = (nonce: number) =>
      payments.pay(exchange.transaction(site.genesis, nonce, call.transfer(customer.id, TSR)));
    await pay(0);
    let paid = 0;
    for (let nonce = 1; nonce <= WITHDRAWALS; nonce++) pay(nonce).then(() => paid++);
    await within(SECONDS_TO_PAY, () => paid === WITHDRAWALS);
    assert.ok(paid === WITHDRAWALS, `only ${paid} of ${WITHDRAWALS} withdrawals were paid`);
  },
};
