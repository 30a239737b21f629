// A probe that cannot fail shows nothing. The real nodes meet them in the mixed network's test.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { after, test } from "node:test";
import { WebSocketServer } from "ws";
import { PROBES } from "./probes.js";
import { isPlainRefusal } from "./shell.js";
import { person } from "./wallet.js";

const { seed } = person("careless");
const TRACE = "Error: no\n    at main (file:///main.js:1:1)\n";
const ANSWER = JSON.stringify({ jsonrpc: "2.0", id: 1, result: `0x${"00".repeat(50_000)}` });

const server = createServer((_, response) => response.end(ANSWER)).listen(0, "127.0.0.1");
new WebSocketServer({ server }).on("connection", (socket) =>
  socket.on("message", () => socket.send(ANSWER)),
);
await once(server, "listening");
after(() => server.close().closeAllConnections());

const url = `ws://127.0.0.1:${(server.address() as AddressInfo).port}`;
const log = () => `Signing with ${seed}\nRejected block #8\n${TRACE}`;

for (const [name, probe] of Object.entries(PROBES)) {
  test(`a careless node with one answer for everything fails "${name}"`, () =>
    assert.rejects(probe({ url, operatorUrl: url, seed, log }), assert.AssertionError));
}

test("a refusal is not a success, a crash, a signal or silence", () => {
  assert.ok(isPlainRefusal({ code: 1, output: "no such file" }));
  const exits = [
    [0, "fine"],
    [1, TRACE],
    [null, "killed"],
    [137, "killed"],
    [1, "\n"],
  ] as const;
  for (const [code, output] of exits) assert.ok(!isPlainRefusal({ code, output }), output);
});
