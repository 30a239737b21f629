// The light client, as a library and as a command, on a real network and through a node that lies.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, readFileSync, symlinkSync } from "node:fs";
import { text } from "node:stream/consumers";
import { after, before, describe, test } from "node:test";
import { promisify } from "node:util";
import { Guide } from "./guide.js";
import { browserFlags, needs } from "./monitoring.js";
import { Network } from "./network.js";
import { connect, sendUntilFinal } from "./payments.js";
import { post } from "./probes.js";
import { ROOT } from "./repository.js";
import { serve } from "./serve.js";
import { eventually, Shell } from "./shell.js";
import { elections, stakerOf } from "./stake.js";
import { account, person } from "./wallet.js";

const { LightClient } = await import(`${ROOT}light/dist/src/index.js`);
const AMOUNT = 7n * 10n ** 12n;

const shell = Shell.temporary();
const [payer, payee] = ["payer", "payee"].map(person);
const validators = [0, 1, 2].map((index) => person(`validator ${index}`));
const network = await Network.start(
  ["kestrel", "ordo", "ordo"],
  [
    account(payer.id, 100n * AMOUNT),
    ...elections(
      { period: 4, lock: 100_000, seats: 3, minStake: AMOUNT },
      validators.map((key) => [key, AMOUNT]),
      AMOUNT,
    ),
  ],
);
const [kestrel] = network.nodes;
const NODE = `http://127.0.0.1:${kestrel.port}`;
const rpc = kestrel.rpc.bind(kestrel);
const setOf = (checkpoint: string) => parseInt(checkpoint);

let trust: { genesisHash: string; checkpoint: string };
let paid: string;
let failed: string;

const flags = (...nodes: string[]) =>
  `--genesis-hash ${trust.genesisHash} --checkpoint ${trust.checkpoint} --rpc ${nodes.join(" --rpc ")}`;

/** Changes one digit in the middle. */
const spoil = (digits: string, at = digits.length >> 1) =>
  digits.slice(0, at) + (digits[at] === "0" ? "1" : "0") + digits.slice(at + 1);

const LIES: [what: string, method: string, change: (result: any) => unknown][] = [
  ["a vote", "tessera_finalityProofs", ({ proofs }) => (proofs[0][1] = spoil(proofs[0][1]))],
  ["a set", "tessera_finalityProofs", ({ proofs }) => proofs.shift()],
  [
    "a state",
    "state_getReadProof",
    (it) => (it.proof = it.proof.map((entry: string) => spoil(entry))),
  ],
  ["the block", "tessera_findTransaction", ({ found }) => found.number++],
  ["a header", "chain_getHeader", (it) => (it.stateRoot = spoil(it.stateRoot))],
  ["a body", "chain_getBlock", ({ block }) => block.extrinsics.reverse()],
  ["the form of an answer", "tessera_finalityProofs", (it) => (it.proofs = [7])],
];

describe("a light client", () => {
  before(async () => {
    await kestrel.finalizedHash(1);
    trust = {
      genesisHash: await rpc("chain_getBlockHash", 0),
      checkpoint: (await rpc("tessera_status")).checkpoint,
    };
  });

  after(() => network.stop());

  test("is given a payment, one that fails, and two changes of set", async (t) => {
    const api = await connect(t, kestrel);
    for (const changes of [1, 2]) {
      await sendUntilFinal(stakerOf(validators[changes]).owner, api.tx.staking.stepDown());
      await eventually(
        "a validator that stepped down lost its seat",
        async () => (await rpc("tessera_status")).set >= setOf(trust.checkpoint) + changes,
      );
    }
    const pay = async (amount: bigint) =>
      (
        await sendUntilFinal(payer, api.tx.balances.transferKeepAlive(payee.id, amount))
      ).txHash.toHex();
    paid = await pay(AMOUNT);
    failed = await pay(2n ** 120n);
  });

  test("proves a balance and both payments", async () => {
    const client = new LightClient({ ...trust, nodes: [NODE] });
    assert.equal((await client.balance(payee.pair.address)).free, AMOUNT);
    assert.equal((await client.balance(person("nobody").id)).free, 0n);
    assert.ok(setOf(client.checkpoint) >= setOf(trust.checkpoint) + 2);
    const { succeeded, transfers } = await client.payment(paid);
    assert.deepEqual(
      [succeeded, transfers.length, transfers[0].to, transfers[0].amount],
      [true, 1, payee.id, AMOUNT],
    );
    assert.equal((await client.balance(transfers[0].from)).nonce, 2);
    assert.equal((await client.payment(failed)).succeeded, false);
    assert.equal((await shell.run(`kestrel light payment ${failed} ${flags(NODE)}`)).code, 3);
  });

  test("works as its guide says", async () => {
    const guide = new Guide("docs/light-client.md");
    const here = (block: string) => block.replaceAll(":9944", `:${kestrel.port}`);
    mkdirSync(`${shell.folder}/node_modules`);
    symlinkSync(`${ROOT}light`, `${shell.folder}/node_modules/tessera-light`);
    shell.write("wallet.mjs", here(new Guide(guide.page, "js").block("LightClient")));
    const script = `${here(guide.block("CHECKPOINT=") + guide.block("kestrel light"))}node "${shell.folder}/wallet.mjs"`;
    const env = { ...process.env, ACCOUNT: payee.pair.address, PAYMENT: paid, NO_COLOR: "1" };
    const { stdout } = await promisify(execFile)("bash", ["-ec", script], { cwd: ROOT, env });
    assert.match(
      stdout,
      new RegExp(
        `Free +7 TSR.* paid ${payee.pair.address} 7 TSR.*free: ${AMOUNT}n.*succeeded: true`,
        "s",
      ),
    );
    guide.assertFollowed();
  });

  for (const [what, method, change] of LIES) {
    test(`refuses a node that lies about ${what}, and asks the next`, async (t) => {
      const liar = await serve(t, async (asked, answer) => {
        const body = await text(asked);
        const reply = JSON.parse(await post(NODE, body));
        if (JSON.parse(body).method === method) change(reply.result);
        answer.end(JSON.stringify(reply));
      });
      await assert.rejects(
        new LightClient({ ...trust, nodes: [liar] }).payment(paid),
        /No node proved/,
      );
      const said = await shell.succeeds(`kestrel light payment ${paid} ${flags(liar, NODE)}`);
      assert.ok(said.includes(`${liar}: `) && said.includes(" 7 TSR"), said);
    });
  }

  test("refuses a checkpoint that has expired", async () => {
    const expired = flags(NODE).replace(/:\d+ --rpc/, ":1 --rpc");
    const { code, output } = await shell.run(`kestrel light balance ${payee.id} ${expired}`);
    assert.deepEqual([code, /expired/.test(output)], [1, true], output);
  });

  test("works in a browser", { ...needs("chromium"), timeout: 300_000 }, async (t) => {
    const imports = {
      "@noble/": "/node_modules/@noble/",
      "@scure/base": "/node_modules/@scure/base/index.js",
      "scale-ts": "/node_modules/scale-ts/dist/scale-ts.js",
    };
    const page = `<script type="importmap">${JSON.stringify({ imports })}</script><script>
      import("/dist/src/index.js")
        .then(({ LightClient }) => new LightClient(${JSON.stringify({ ...trust, nodes: [NODE] })}).balance("${payee.id}"))
        .then(({ free }) => free, String)
        .then((body) => fetch("/", { method: "POST", body }));
    </script>`;
    let hear: (said: Promise<string>) => void;
    const said = new Promise<string>((resolve) => (hear = resolve));
    const site = await serve(t, (asked, answer) => {
      if (asked.method === "POST") return hear(text(asked));
      const isScript = asked.url!.endsWith(".js");
      answer.setHeader("content-type", isScript ? "text/javascript" : "text/html");
      answer.end(isScript ? readFileSync(`${ROOT}light${asked.url}`) : page);
    });
    const browser = spawn("chromium", [...browserFlags(shell.folder), site], { stdio: "ignore" });
    t.after(() => browser.kill() && once(browser, "exit"));
    assert.equal(await said, String(AMOUNT));
  });
});
