// Both light clients, under a program with another layout, and behind nodes that are slow or that flood them.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { text } from "node:stream/consumers";
import { after, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { CODE } from "./genesis.js";
import { Network } from "./network.js";
import { connect, sendUntilFinal } from "./payments.js";
import { post } from "./probes.js";
import { type Hex, launcher, program, ROOT } from "./repository.js";
import { serve } from "./serve.js";
import { account, person } from "./wallet.js";

const { LightClient } = await import(`${ROOT}light/dist/src/index.js`);
const TSR = 10n ** 12n;
const MAX_AGE_SECONDS = 10;
const [payer, payee, saver] = ["payer", "payee", "saver"].map(person);

/** The shipped program, but its metadata says that the second of two fields comes first. */
function swapping(...pairs: [after: string, first: string, second: string][]): Hex {
  let code = Buffer.from(program(1).slice(2), "hex").toString("latin1");
  for (const [after, ...names] of pairs) {
    const [first, second] = names.map(
      (name) => `\x01${String.fromCharCode(4 * name.length)}${name}`,
    );
    code = code.replace(new RegExp(`(${after}.*?)(${first})(.*?)(${second})`, "s"), "$1$4$3$2");
  }
  return `0x${Buffer.from(code, "latin1").toString("hex")}`;
}

const network = await Network.start(
  ["kestrel", "ordo"],
  [
    account(payer.id, 100n * TSR),
    account(saver.id, 7n * TSR),
    [CODE, swapping(["AccountData", "free", "reserved"], ["DustLost", "from", "to"])],
  ],
);
after(() => network.stop());
const [kestrel] = network.nodes;
const NODE = `http://127.0.0.1:${kestrel.port}`;
await kestrel.finalizedHash(1);
const trust = {
  genesisHash: await kestrel.rpc("chain_getBlockHash", 0),
  checkpoint: (await kestrel.rpc("tessera_status")).checkpoint,
};

function command(words: string, nodes: string[], heap = "256m") {
  const flags = `--genesis-hash ${trust.genesisHash} --checkpoint ${trust.checkpoint}`;
  const line = `light ${words} ${flags} --rpc ${nodes.join(" --rpc ")}`;
  const env = { ...process.env, KESTREL_OPTS: `-Xmx${heap}` };
  return promisify(execFile)(launcher("kestrel"), line.split(" "), { env });
}

/** A node that tells the truth, unless `lie` gives the text of another result. */
function liar(t: TestContext, lie: (request: string) => Promise<string | void> | string | false) {
  return serve(t, async (asked, answer) => {
    const request = await text(asked);
    const [truth, result] = [await post(NODE, request), await lie(request)];
    answer.end(result ? `{"jsonrpc":"2.0","id":1,"result":${result}}` : truth);
  });
}

test("an account and a payment are read as the chain's own program describes them", async (t) => {
  const api = await connect(t, kestrel);
  const { txHash } = await sendUntilFinal(payer, api.tx.balances.transferKeepAlive(payee.id, TSR));
  const client = new LightClient({ ...trust, nodes: [NODE] });

  const { free, reserved } = await client.balance(saver.id);
  const [{ from, to }] = (await client.payment(txHash.toHex())).transfers;
  const balance = (await command(`balance ${saver.id}`, [NODE])).stdout;
  const payment = (await command(`payment ${txHash}`, [NODE])).stdout;

  assert.deepEqual([free, reserved, from, to], [0n, 7n * TSR, payee.id, payer.id]);
  assert.match(balance, /Free +0 TSR\nReserved +7 TSR/);
  assert.match(payment, new RegExp(`${payee.pair.address} paid ${payer.pair.address} 1 TSR`));
});

test("an answer that a slow node has let grow too old is not given", async (t) => {
  const slow = await liar(
    t,
    (request) => request.includes(saver.id.slice(2)) && sleep(1000 * (MAX_AGE_SECONDS + 1)),
  );
  const client = new LightClient({ ...trust, nodes: [slow], maxAgeSeconds: MAX_AGE_SECONDS });

  await Promise.all([
    assert.rejects(client.balance(saver.id), / s old/),
    assert.rejects(client.storage(saver.id), / s old/),
    assert.rejects(command(`balance ${saver.id} --max-age ${MAX_AGE_SECONDS}`, [slow]), {
      code: 1,
      stderr: / s old/,
    }),
  ]);
});

const FLOODS: [what: string, method: string, result: () => string, complaint: RegExp][] = [
  ["a null", "state_getReadProof", () => `{"proof":[null]}`, /must be 0x/],
  [
    "ten million lists",
    "tessera_finalityProofs",
    () => `[${"[],".repeat(1e7)}[]]`,
    /too many values/,
  ],
  [
    "a header of 27 MB",
    "tessera_finalityProofs",
    () => `{"genesis":"${"A".repeat(36e6)}"}`,
    /header is too long/,
  ],
];

for (const [what, method, result, complaint] of FLOODS) {
  test(`after a node that answers with ${what}, the next is asked`, async (t) => {
    const flooder = await liar(t, (request) => request.includes(method) && result());

    const { stdout, stderr } = await command(`balance ${saver.id}`, [flooder, NODE], "128m");

    assert.match(stdout, / 7 TSR/);
    assert.ok(stderr.includes(`${flooder}: `), stderr);
    await assert.rejects(
      new LightClient({ ...trust, nodes: [flooder] }).balance(saver.id),
      complaint,
    );
  });
}
