// A wallet loses the answer to a payment, and does what docs/applications.md says and nothing more.
// It knows a piece of that advice only while the guide has its words, and without any one it pays twice.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { accountKey, call, readAccount, TSR } from "../../attacks/protocol/transactions.js";
import { CLIENTS, type Hex, launcher, ROOT } from "../../clients/repository.js";
import { concat } from "../../history/scale.js";
import { Code } from "../../promises/common/answers.js";
import { command } from "../../promises/common/layout.js";
import { hashOf } from "../../promises/common/program.js";
import type { Case } from "../harness/case.js";
import type { Node } from "../harness/node.js";
import { Site } from "../harness/site.js";
import { staged } from "../harness/staging.js";

const PRICE = 100n * TSR;
const KEEP_ALIVE = "0x01";

const GUIDE = readFileSync(`${ROOT}docs/applications.md`, "utf8")
  .replaceAll("*", "")
  .replace(/\s+/g, " ");
const ADVICE = {
  keepsTheNonce: GUIDE.includes("give the new one the same nonce"),
  looksUpEvery: GUIDE.includes("look up every payment that you have signed with that nonce"),
  checksTheRange: GUIDE.includes("`searchedFrom` is at most one above the finalized number"),
  beginsAgain: GUIDE.includes("send the same bytes to another, and begin again there"),
};

/** Gives the reason of a 1010, or nothing for success. */
async function sendUntilDecided(node: Node, payment: Hex, onOtherError = () => {}) {
  const { reason } = await staged("success or 1010", async () => {
    const error = await node.submit(payment);
    if (!error || error.code === Code.Invalid) return { reason: error?.data };
    onOtherError();
  });
  return reason;
}

/** One purchase by the site's first payer. */
class Order {
  private readonly signed: Hex[] = [];

  /** `seen` is the finalized number before the first sending. */
  constructor(
    private readonly site: Site,
    private readonly seen: number,
  ) {}

  /** Each differs from those before by its tip. */
  sign(nonce: number): Hex {
    const { genesis, payers, keys } = this.site;
    const [action, tip] = [call.transfer(keys[0].id, PRICE), BigInt(this.signed.length)];
    this.signed.push(payers[0].transaction(genesis, nonce, action, tip));
    return this.signed.at(-1)!;
  }

  /** What a node's search tells the wallet. */
  async search(node: Node): Promise<"paid" | "unpaid" | "cannot tell"> {
    const answers = [];
    for (const payment of ADVICE.looksUpEvery ? this.signed : this.signed.slice(-1)) {
      const find = () => node.ask("tessera_findTransaction", hashOf(payment));
      answers.push(await staged("a search", find));
    }
    if (answers.some(({ found }) => found)) return "paid";
    const isWhole = answers.every(({ searchedFrom }) => searchedFrom <= this.seen + 1);
    return isWhole || !ADVICE.checksTheRange ? "unpaid" : "cannot tell";
  }

  async payAgain(node: Node): Promise<void> {
    const [payer] = this.site.payers;
    const ask = () => node.ask("system_accountNextIndex", payer.id);
    const nonce = await staged("a next nonce", ask);
    await sendUntilDecided(node, this.sign(nonce));
    await this.awaitNonce(node, nonce + 1);
  }

  async awaitNonce(node: Node, nonce: number): Promise<void> {
    const [payer] = this.site.payers;
    await staged(`nonce ${nonce}`, async () => (await node.finalizedNonce(payer)) >= nonce);
  }

  /** The shop is the validator, whose fees come to far less than the price. */
  async assertPaidOnce(node: Node): Promise<void> {
    const read = () => node.ask("state_getStorage", accountKey(this.site.keys[0].id));
    const times = readAccount(await staged("the shop's account", read)).free / PRICE;
    assert.equal(times, 1n, `the wallet paid ${times} times, by ${JSON.stringify(ADVICE)}`);
  }
}

export const refusedForFunds: Case = {
  bug: "refused-for-funds-pays-twice",
  isMended: true,
  title: "a wallet that follows the guide pays once, though it was short of funds",
  clients: CLIENTS,
  async play(client) {
    const site = await Site.open();
    const [payer, treasury] = site.payers;
    const keeper = site.add(client, { keys: site.keys }).start();
    await keeper.reach(1);
    const order = new Order(site, await keeper.finalized());

    // The order waits behind a gap, and the payment that fills it leaves too little for its fee.
    const first = order.sign(1);
    const spendAll = concat(call.transferAll(treasury.id).subarray(0, -1), KEEP_ALIVE);
    await staged("the order is accepted", async () => !(await keeper.submit(first)));
    await sendUntilDecided(keeper, payer.transaction(site.genesis, 0, spendAll));
    await order.awaitNonce(keeper, 1);
    const node = site.add("kestrel", { peers: [keeper] }).start();
    await node.reach(await keeper.finalized());
    await staged("1010 for funds", async () => (await sendUntilDecided(node, first)) === "fee", 1);
    await staged("an empty search", async () => (await order.search(node)) === "unpaid", 1);

    const funds = call.transfer(payer.id, 10n * PRICE);
    await sendUntilDecided(node, treasury.transaction(site.genesis, 0, funds));
    await order.awaitNonce(node, 2);
    if (!ADVICE.keepsTheNonce) await order.payAgain(node);
    else if ((await sendUntilDecided(node, order.sign(1))) === "stale") {
      if ((await order.search(node)) === "unpaid") await order.payAgain(node);
    }
    await order.assertPaidOnce(node);
  },
};

/** A way to this node that can be cut. */
async function cableTo({ endpoint }: Node) {
  const sockets: Socket[] = [];
  const cable = { isCut: false, address: "", cut };
  const server = createServer((caller) => {
    if (cable.isCut) return caller.destroy();
    const ends = [caller, connect(endpoint)];
    sockets.push(...ends);
    ends.forEach((end, at) => end.on("error", () => ends[1 - at].destroy()).pipe(ends[1 - at]));
  });
  await once(server.listen(0, endpoint.host), "listening");
  cable.address = `${endpoint.host}:${(server.address() as AddressInfo).port}`;
  function cut() {
    cable.isCut = true;
    sockets.forEach((socket) => socket.destroy());
  }
  return cable;
}

export const joinedNode: Case = {
  bug: "joined-node-finds-nothing",
  isMended: true,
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
    const order = new Order(site, await validator.finalized());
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

    let verdict = await order.search(joined);
    await staged("the joined node finds nothing", () => verdict !== "paid", 1);
    if (verdict === "cannot tell") {
      const mend = () => (cable.isCut = false);
      const isAccepted = ADVICE.beginsAgain && !(await sendUntilDecided(laggard, payment, mend));
      verdict = isAccepted ? "paid" : await order.search(laggard);
    }
    if (verdict === "unpaid") await order.payAgain(joined);
    await order.assertPaidOnce(joined);
  },
};
