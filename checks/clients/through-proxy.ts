// Clients of the proxy in docs/public-rpc.md. It runs in that guide's folder, and on its loopback.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { WebSocket } from "ws";

const CONNECTIONS_PER_ADDRESS = 16;
const BATCH = 1000;

async function connectFrom(localAddress: string): Promise<WebSocket> {
  const ca = readFileSync("certificate.pem");
  const socket = new WebSocket("wss://localhost:8443", { ca, localAddress, family: 4 });
  await once(socket, "open");
  return socket;
}

/** The error of each call of a batch, if it had one. */
async function errorsOf(socket: WebSocket, method: string, calls: number) {
  socket.send(
    JSON.stringify(Array.from({ length: calls }, (_, id) => ({ jsonrpc: "2.0", id, method }))),
  );
  const answers: { error?: { code: number } }[] = JSON.parse(
    String(await once(socket, "message").then(([text]) => text)),
  );
  return answers.map((answer) => answer.error?.code);
}

for (let held = 0; held < CONNECTIONS_PER_ADDRESS; held++) {
  await errorsOf(await connectFrom("127.0.0.2"), "state_subscribeRuntimeVersion", 1);
}
await assert.rejects(connectFrom("127.0.0.2"), /429/);

// It ends however slowly the calls are answered, unless that is at under 100 a second.
const greedy = await connectFrom("127.0.0.3");
for (
  let batches = 1;
  !(await errorsOf(greedy, "system_chain", BATCH)).includes(-32005);
  batches++
) {
  assert.ok(batches < 20, "no call was refused");
}
assert.deepEqual(await errorsOf(await connectFrom("127.0.0.4"), "system_chain", 1), [undefined]);
console.log("The limits are as promised.");
process.exit(0);
