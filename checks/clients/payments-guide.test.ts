// docs/payments.md on a real node, with a dead one listed before it.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { appendFileSync, mkdirSync } from "node:fs";
import { after, test } from "node:test";
import { promisify } from "node:util";
import { WebSocket } from "ws";
import { Site } from "../bugs/harness/site.js";
import { staged } from "../bugs/harness/staging.js";
import { Guide } from "./guide.js";
import { ROOT } from "./repository.js";
import { PAGE, Shop, socketOf } from "./shop.js";
import { ecdsaPerson, person, sr25519Person } from "./wallet.js";

const { PaymentClient, ed25519Signer, signCall, transfer } = await import(
  `${ROOT}light/dist/src/index.js`
);
const SHOP = "5GrwvaEF5zXb26Fz9rcQpDWS57CtERHpNehXCPcNoHGKutQY";
const TSR = 10n ** 12n;

const site = await Site.open({ slotMillis: 500 });
const node = site.add("kestrel", { keys: site.keys }).start();
const dead = site.add("kestrel");
const shop = new Shop();
const guide = new Guide(PAGE);
const client = new PaymentClient({
  genesisHash: site.genesis,
  nodes: [socketOf(dead), node.url],
  WebSocket,
});
const terms = { genesisHash: site.genesis, signer: ed25519Signer(site.payers[1].seed) };
after(() => (client.close(), node.stop()));

async function run(...blocks: string[]): Promise<string> {
  const script = [guide.block("export NODES"), `NODES=${socketOf(dead)},$NODES`, ...blocks]
    .join("\n")
    .replaceAll("127.0.0.1:9944", new URL(node.url).host);
  return (await promisify(execFile)("bash", ["-ec", script], { cwd: shop.folder })).stdout;
}

test("the till pays a sale once however often it is run, and tells of a failure", async () => {
  await node.reach(1);
  mkdirSync(`${shop.folder}/runs/up`, { recursive: true });
  shop.write("runs/up/network.json", JSON.stringify({ accounts: [{ seed: site.payers[0].seed }] }));

  const [first, again, failed] = (await run(guide.block("till.mjs"))).split("\n");
  assert.match(first, /^sale-1 succeeded in block \d+, for a fee of \d+\. $/);
  assert.equal(again, first);
  assert.match(failed, /^sale-2 failed .* Balances.InsufficientBalance$/);
  assert.equal(await node.finalizedNonce(site.payers[0]), 2);
  const paidIn = Number(first.match(/block (\d+)/)![1]);
  const { value: page } = await client.feed([SHOP], paidIn).next();
  const { fields } = page.events.find(({ name }: any) => name === "Referenced");
  assert.equal(Buffer.from(fields.reference.slice(2), "hex").toString(), "sale-1");
});

test("the office books each deposit once, across a kill that tore its book", async () => {
  const [list, start] = guide.block("office.mjs").split("\n");
  assert.equal(start, "node office.mjs 1");
  await run(`SHOP=${SHOP}`, list);
  let office = shop.startOffice(site.genesis, [socketOf(node)]);
  await staged("the first deposit is booked", () => shop.deposits().length > 0);
  const second = shop.startOffice(site.genesis, [socketOf(node)]);
  await staged("a second run is refused", () => second.exitCode === 1);
  office.kill("SIGKILL");
  await once(office, "exit");
  appendFileSync(`${shop.folder}/office.book`, '{"next":"999-0","depos');

  await client.pay(await signCall(transfer(SHOP, TSR), { ...terms, nonce: 0 }));
  // So many go as a set.
  const others = Array.from({ length: 200 }, (_, index) => person(`other ${index}`).id);
  shop.write("accounts.txt", [SHOP, ...others].join("\n"));
  office = shop.startOffice(site.genesis, [socketOf(dead), socketOf(node)]);
  await staged("the second is booked", () => shop.deposits().length > 1);
  await client.pay(await signCall(transfer(others[199], 2n * TSR), { ...terms, nonce: 1 }));
  await staged("the third is booked", () => shop.deposits().length > 2);
  office.kill();

  assert.deepEqual(
    shop.deposits().map(({ amount }) => BigInt(amount)),
    [7n * TSR, TSR, 2n * TSR],
  );
});

test("a payment behind a gap is listed, and its receipt comes once that is filled", async () => {
  const signed = await Promise.all(
    [2, 3].map((nonce) => signCall(transfer(SHOP, TSR), { ...terms, nonce })),
  );
  const late = client.pay(signed[1]);
  const list = async () => JSON.parse(await run(guide.block("tessera_waitingTransactions"))).result;
  await staged("it is listed", async () => (await list()).length > 0);
  const [{ transaction, ...rest }] = await list();
  assert.deepEqual(rest, { sender: terms.signer.address, nonce: 3, missingNonce: 2 });

  await client.pay(signed[0]);
  assert.equal((await late).transaction, transaction);
  assert.deepEqual(await list(), []);
  guide.assertFollowed();
});

test("polkadot.js's pairs sign too, with an era, and a rival is named", async () => {
  const payers = [sr25519Person("till"), ecdsaPerson("till")];
  const fund = async ({ id }: { id: string }, index: number) =>
    client.pay(await signCall(transfer(id, 9n * TSR), { ...terms, nonce: 4 + index }));
  const era = { birth: (await Promise.all(payers.map(fund)))[1].block, period: 4096 };

  for (const { pair: signer } of payers) {
    const sign = (amount: bigint) =>
      signCall(transfer(SHOP, amount), { ...terms, signer, nonce: 0, era });
    const receipt = await client.pay(await sign(TSR));
    assert.equal(receipt.outcome, "succeeded");
    assert.deepEqual((await client.receiptByNonce(signer.address, 0)).receipt, receipt);
    assert.deepEqual((await client.receipt(receipt.transaction)).receipt, receipt);
    await assert.rejects(client.pay(await sign(2n * TSR)), {
      code: 4007,
      data: { transaction: receipt.transaction },
    });
  }
});
