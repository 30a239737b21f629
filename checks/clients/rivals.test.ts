// What stock libraries are told when they sign twice for one nonce (spec R2, R5, X11). A gap below
// that nonce keeps the rivals out of blocks until the test is ready.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { ApiPromise } from "@polkadot/api";
import type { SignerOptions, SubmittableExtrinsic } from "@polkadot/api/types";
import { hexToU8a, stringToHex } from "@polkadot/util";
import { getTxCreator } from "polkadot-api/tx-creator";
import { createWsClient, type WebSocketClass } from "polkadot-api/ws";
import { WebSocket } from "ws";
import { Network, type Node } from "./network.js";
import { AMOUNT, connect, sendUntilFinal } from "./payments.js";
import { CLIENTS, CURRENT_VERSION, type Hex, program } from "./repository.js";
import { eventually } from "./shell.js";
import { account, type Person, person } from "./wallet.js";

const TIP = 10n ** 9n;

const exportName = (name: string) => stringToHex(name).slice(2);
const PROGRAMS: Record<string, Hex> = {
  "the shipped program": program(CURRENT_VERSION),
  "a program that cannot name a transaction": program(CURRENT_VERSION).replace(
    exportName("Tessera_identify"),
    exportName("Tessera_unlisted"),
  ) as Hex,
};

const shop = person("shop");
const pay = (api: ApiPromise) => api.tx.balances.transferKeepAlive(shop.pair.address, AMOUNT);

/** Adds each last status to `endings`, as the application hears it. */
function watch(
  sender: Person,
  transaction: SubmittableExtrinsic<"promise">,
  options: Partial<SignerOptions>,
  endings: string[] = [],
) {
  return transaction.signAndSend(sender.pair, options, ({ status, isFinalized, isError }) => {
    if (isFinalized) endings.push("finalized");
    if (isError) endings.push(status.isUsurped ? `usurped by ${status.asUsurped}` : status.type);
  });
}

const STORIES: Record<string, (t: TestContext, node: Node, sender: Person) => Promise<void>> = {
  async "only a tip replaces, and the winner is heard of first"(t, node, sender) {
    const api = await connect(t, node);
    const endings: string[] = [];
    await watch(sender, api.tx.store.put("0x01", "0x02"), { nonce: 1 }, endings);
    await assert.rejects(watch(sender, pay(api), { nonce: 1 }), /1014/);
    const tipped = pay(api);
    await watch(sender, tipped, { nonce: 1, tip: TIP }, endings);
    await sleep(2000);
    assert.deepEqual(endings, []);
    assert.equal((await node.rpc("tessera_nonceFate", sender.id, 1)).status, "unused");

    await sendUntilFinal(sender, pay(api), { nonce: 0 });
    await eventually("both watches end", async () => endings.length === 2);
    assert.deepEqual(endings, ["finalized", `usurped by ${tipped.hash}`]);
    const { transaction, block, index } = await node.rpc("tessera_nonceFate", sender.id, 1);
    assert.equal(transaction, tipped.hash.toHex());
    const { extrinsics } = (await node.rpc("chain_getBlock", block.hash)).block;
    assert.equal(extrinsics[index], tipped.toHex());
  },

  async "equal payments are refused on one connection, and are one on another"(t, node, sender) {
    const [api, other] = [await connect(t, node), await connect(t, node)];
    const endings: string[] = [];
    const first = pay(api);
    const options = { nonce: 1, era: 0 as never };
    await first.signAndSend(sender.pair, options);
    await assert.rejects(pay(api).signAndSend(sender.pair, options), /1013/);
    await assert.rejects(watch(sender, pay(api), options), /1013/);
    await watch(sender, pay(other), options, endings);
    for (let again = 0; again < 2; again++) {
      assert.equal(await node.rpc("author_submitExtrinsic", first.toHex()), first.hash.toHex());
    }

    await sendUntilFinal(sender, pay(api), { nonce: 0 });
    await eventually("the watch ends", async () => endings.length > 0);
    assert.deepEqual(endings, ["finalized"]);
  },

  async "polkadot-api's own resending is no error"(t, node, sender) {
    const api = await connect(t, node);
    let sendings = 0;
    class Counting extends WebSocket {
      override send(data: string): void {
        sendings += Number(data.includes("author_submit"));
        super.send(data);
      }
    }
    const client = createWsClient(node.url, {
      websocketClass: Counting as unknown as WebSocketClass,
    });
    t.after(() => client.destroy());
    const signer = getTxCreator(hexToU8a(sender.id), "Ed25519", sender.sign);
    const dest = { type: "Id", value: shop.pair.address };
    const papi: any = client.getUnsafeApi();
    const transfer = papi.tx.Balances.transfer_keep_alive({ dest, value: AMOUNT });
    // It sends again only after an error, which the second of these gets.
    const submit = () =>
      transfer.createAndSubmit(signer, { nonce: 1, mortality: { mortal: false } });
    const finalized = Promise.all([submit(), submit()]);
    await Promise.race([finalized, eventually("it is sent again", async () => sendings >= 3)]);
    await sendUntilFinal(sender, pay(api), { nonce: 0 });
    const results = (await finalized).map(({ ok, txHash }) => ok && txHash);
    const { transaction } = await node.rpc("tessera_nonceFate", sender.id, 1);
    assert.deepEqual(results, [transaction, transaction]);
  },
};

for (const [name, code] of Object.entries(PROGRAMS)) {
  test(`rivals under ${name}`, { timeout: 300_000, concurrency: true }, async (t) => {
    const plays = CLIENTS.flatMap((client, index) =>
      Object.entries(STORIES).map(([title, story]) => {
        return { title: `${title} (${client})`, story, index, sender: person(title + client) };
      }),
    );
    const funds = plays.map(({ sender }) => account(sender.id, 10n ** 18n));
    const network = await Network.start([...CLIENTS], [...funds, [stringToHex(":code"), code]]);
    try {
      await network.finalizedHashes(2);
      await Promise.all(
        plays.map(({ title, story, index, sender }) =>
          t.test(title, (t) => story(t, network.nodes[index], sender)),
        ),
      );
    } finally {
      await network.stop();
    }
  });
}
