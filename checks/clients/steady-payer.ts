// Load for a test that follows a guide: `steady-payer HOST:PORT NAME` pays from that test person's
// account, 100 times a second, until it is stopped.

import { setTimeout as sleep } from "node:timers/promises";
import { call, Signer, TSR } from "../attacks/protocol/transactions.js";
import { person } from "./wallet.js";

const IN_BATCH = 10;
const PAUSE_MILLIS = 100;

const [address, name] = process.argv.slice(2);
const payer = new Signer(person(name).seed);

async function ask(method: string, ...params: unknown[]) {
  const body = JSON.stringify({ jsonrpc: "2.0", id: 1, method, params });
  const headers = { "content-type": "application/json" };
  return (await (await fetch(`http://${address}`, { method: "POST", headers, body })).json())
    .result;
}

const genesis = await ask("chain_getBlockHash", 0);
const payment = call.transfer(person(`${name}'s payee`).id, TSR / 100n);
for (let nonce = 0; ; await sleep(PAUSE_MILLIS)) {
  for (const end = nonce + IN_BATCH; nonce < end; nonce++) {
    const sent = await ask("author_submitExtrinsic", payer.transaction(genesis, nonce, payment));
    if (!sent) break;
  }
}
