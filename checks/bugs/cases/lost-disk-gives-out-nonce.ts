// A node accepts a payment that then waits for funds, so that no pool offers it, and only the node
// and its keeper know of it. The keeper is a full node of the other client.

import assert from "node:assert/strict";
import { rmSync } from "node:fs";
import { call } from "../../attacks/protocol/transactions.js";
import { type Client, CLIENTS } from "../../clients/repository.js";
import { concat } from "../../history/scale.js";
import type { Case } from "../harness/case.js";
import type { Node } from "../harness/node.js";
import { Site } from "../harness/site.js";
import { staged, within } from "../harness/staging.js";

const KEEP_ALIVE = "0x01";
const SECONDS_TO_WAIT = 60;

async function stage(client: Client) {
  const site = await Site.open();
  const [payer, treasury] = site.payers;
  const validator = site.add("ordo", { keys: site.keys }).start();
  const other = CLIENTS.find((it) => it !== client)!;
  const keeper = site.add(other, { peers: [validator] }).start();
  const node = site.add(client, { peers: [keeper] }).start();
  await Promise.all([keeper.reach(3), node.reach(3)]);

  const spendAll = concat(call.transferAll(treasury.id).subarray(0, -1), KEEP_ALIVE);
  const payments = [
    payer.transaction(site.genesis, 1, call.put(Buffer.from("x"))),
    payer.transaction(site.genesis, 0, spendAll),
  ];
  for (const payment of payments)
    await staged("acceptance", async () => !(await node.submit(payment)));
  await staged("the first is final", async () => (await node.finalizedNonce(payer)) === 1);

  /** The first that it gives. */
  async function nextNonce(of: Node): Promise<number | undefined> {
    return within(SECONDS_TO_WAIT, () => of.ask("system_accountNextIndex", payer.id));
  }
  return { node, keeper, nextNonce };
}

async function loseData(node: Node): Promise<void> {
  await node.stop();
  rmSync(`${node.home}/data`, { recursive: true });
  await node.start().reach(0);
}

export const lostDisk: Case = {
  bug: "lost-disk-gives-out-nonce",
  title: "a node that has lost its data folder gives out no nonce that it had accepted",
  clients: CLIENTS,
  async play(client) {
    const { node, nextNonce } = await stage(client);
    await loseData(node);
    assert.equal(await nextNonce(node), 2);
  },
};

export const lostMachine: Case = {
  bug: "lost-machine-gives-out-nonce",
  title: "a node that has lost its identity and its mirror too learns the nonce from its peer",
  clients: CLIENTS,
  async play(client) {
    const { node, nextNonce } = await stage(client);
    await node.stop();
    for (const folder of ["data", "mirror"]) rmSync(`${node.home}/${folder}`, { recursive: true });
    await node.start().reach(0);
    assert.equal(await nextNonce(node), 2, "an accepted nonce was given out");
  },
};

export const lostCopy: Case = {
  bug: "lost-disk-gives-out-nonce",
  title: "a copy that a keeper has lost is made again, and then serves the node",
  clients: CLIENTS,
  async play(client) {
    const { node, keeper, nextNonce } = await stage(client);
    await loseData(keeper);
    const hasCopy = await within(SECONDS_TO_WAIT, async () => (await nextNonce(keeper)) === 2);
    assert.ok(hasCopy, "the keeper was not given the payment again");
    await loseData(node);
    assert.equal(await nextNonce(node), 2);
  },
};
