// A wallet loses the answer to a payment, and does what docs/applications.md says and nothing more.

import assert from "node:assert/strict";
import { accountKey, call, readAccount, TSR } from "../../attacks/protocol/transactions.js";
import { recipe } from "../../clients/recipe.js";
import { CLIENTS, type Hex, launcher } from "../../clients/repository.js";
import { concat } from "../../history/scale.js";
import { Code } from "../../promises/common/answers.js";
import { command } from "../../promises/common/layout.js";
import { hashOf } from "../../promises/common/program.js";
import { cableTo } from "../harness/cable.js";
import type { Case } from "../harness/case.js";
import type { Node } from "../harness/node.js";
import { Site } from "../harness/site.js";
import { staged } from "../harness/staging.js";

const PRICE = 100n * TSR;
const KEEP_ALIVE = "0x01";
const CALLS_WHILE_CUT = 7;

/** Gives the reason of a 1010, or nothing for success. */
async function sendUntilDecided(node: Node, payment: Hex) {
  const { reason } = await staged("success or 1010", async () => {
    const error = await node.submit(payment);
    if (!error || error.code === Code.Invalid) return { reason: error?.data };
  });
  return reason;
}

/** One purchase by the site's first payer. */
class Order {
  private readonly hashes = new Set<Hex>();

  constructor(private readonly site: Site) {}

  /** Each differs from those before by its tip. */
  sign(nonce: number): Hex {
    const { genesis, payers, keys } = this.site;
    const [action, tip] = [call.transfer(keys[0].id, PRICE), BigInt(this.hashes.size)];
    const payment = payers[0].transaction(genesis, nonce, action, tip);
    this.hashes.add(hashOf(payment));
    return payment;
  }

  /** Follows the recipe to its end, and takes a new nonce if that says to. */
  async pay(nonce: number, nextNode: () => Node): Promise<void> {
    const rpc = async (method: string, params: unknown[]) => {
      const { result, error } = await nextNode().call(method, params);
      if (error) throw new Error(error.message);
      return result;
    };
    const [{ id }] = this.site.payers;
    const sign = async (nonce: number) => this.sign(nonce);
    while (!(await recipe.payOnce(rpc, id, nonce, sign, this.hashes))) nonce++;
  }

  async awaitNonce(node: Node, nonce: number): Promise<void> {
    const [payer] = this.site.payers;
    await staged(`nonce ${nonce}`, async () => (await node.finalizedNonce(payer)) >= nonce);
  }

  /** The shop is the validator, whose fees come to far less than the price. */
  async assertPaidOnce(node: Node): Promise<void> {
    const read = () => node.ask("state_getStorage", accountKey(this.site.keys[0].id));
    const times = readAccount(await staged("the shop's account", read)).free / PRICE;
    assert.equal(times, 1n, `the wallet paid ${times} times`);
  }
}

export const refusedForFunds: Case = {
  bug: "refused-for-funds-pays-twice",
  title: "a wallet that follows the guide pays once, though it was short of funds",
  clients: CLIENTS,
  async play(client) {
    const site = await Site.open();
    const [payer, treasury] = site.payers;
    const keeper = site.add(client, { keys: site.keys }).start();
    await keeper.reach(1);
    const order = new Order(site);

    // The order waits behind a gap, and the payment that fills it leaves too little for its fee.
    const first = order.sign(1);
    const spendAll = concat(call.transferAll(treasury.id).subarray(0, -1), KEEP_ALIVE);
    await staged("the order is accepted", async () => !(await keeper.submit(first)));
    await sendUntilDecided(keeper, payer.transaction(site.genesis, 0, spendAll));
    await order.awaitNonce(keeper, 1);
    const node = site.add("kestrel", { peers: [keeper] }).start();
    await node.reach(await keeper.finalized());
    await staged("1010 for funds", async () => (await sendUntilDecided(node, first)) === "fee", 1);

    const paid = order.pay(1, () => node);
    await node.reach((await node.finalized()) + 2);
    const funds = call.transfer(payer.id, 10n * PRICE);
    await sendUntilDecided(node, treasury.transaction(site.genesis, 0, funds));
    await paid;
    await order.assertPaidOnce(node);
  },
};

export const joinedNode: Case = {
  bug: "joined-node-finds-nothing",
  title: "a wallet that follows the guide pays once, though one node has joined and another lags",
  clients: ["kestrel"],
  async play(client) {
    const site = await Site.open();
    const validator = site.add(client, { keys: site.keys }).start();
    const cable = await cableTo(validator);
    const settings = { "network.boot_nodes": [cable.address] };
    const laggard = site.add(client, { settings }).start();
    await laggard.reach(1);
    cable.cut();
    const order = new Order(site);
    const payment = order.sign(0);
    await sendUntilDecided(validator, payment);
    await order.awaitNonce(validator, 1);

    await validator.reach((await validator.finalized()) + 2);
    const rpc = new URL(validator.url).host;
    const checkpoint = await command(launcher(client), "checkpoint", "--rpc", rpc);
    const joined = site.add(client, { peers: [validator] });
    await joined.command("join", "--checkpoint", checkpoint);
    await joined.start().reach(0);
    await staged("stale", async () => (await sendUntilDecided(joined, payment)) === "stale", 1);

    const { error } = await joined.call("tessera_nonceFate", [site.payers[0].id, 0]);
    assert.equal(error?.code, Code.Pruned, "the joined node must say that it cannot tell");

    // The laggard calls the nonce unused, and is sent the payment anew, before it catches up.
    let calls = 0;
    await order.pay(0, () => {
      cable.isCut = ++calls < CALLS_WHILE_CUT;
      return calls % 3 === 1 ? joined : laggard;
    });
    await joined.reach((await joined.finalized()) + 3);
    await order.assertPaidOnce(joined);
  },
};
