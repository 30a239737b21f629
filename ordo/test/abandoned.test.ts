/** A client that hangs up leaves nothing of its waiting calls behind (R4). */

import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import WebSocket from "ws";
import { ZERO_HASH } from "../src/core/codec/block.js";
import { RpcServer } from "../src/rpc/server.js";
import { until } from "./testnet.js";

const [CALLS, PADDING_BYTES] = [8, 2 ** 23];

setFlagsFromString("--expose-gc");
const collect = runInNewContext("gc") as () => void;
const usedBytes = () => (collect(), process.memoryUsage().heapUsed);

/** A node at which every call waits: for a copy, a recall, or its catching up. */
function stuckNode(data: string, waitsFor: string) {
  const anyPort = { host: "127.0.0.1", port: 0 };
  const never = new Promise(() => {});
  const node = {
    never,
    begun: 0,
    config: { data, rpc: anyPort, operatorRpc: anyPort, bootNodes: [] },
    consensus: {
      get answersClients() {
        node.begun++;
        return waitsFor !== "catching up";
      },
    },
    on() {},
    chain: {},
    recall: { hold: waitsFor === "a recall" ? never : undefined },
    pool: { status: () => "future" },
    accepted: {
      on() {},
      accept: () => ({ hash: ZERO_HASH }),
      table: { byHash: new Map([[ZERO_HASH, {}]]) },
    },
    seeking: { isSufficient: true, confirm: () => never },
  };
  return node;
}

for (const [method, waitsFor] of [
  ["author_submitExtrinsic", "a copy"],
  ["author_submitAndWatchExtrinsic", "a copy"],
  ["author_submitExtrinsic", "a recall"],
  ["state_getMetadata", "catching up"],
] as const) {
  test(`${method} holds nothing once it is abandoned while it waits for ${waitsFor}`, async (context) => {
    const data = mkdtempSync(join(tmpdir(), "ordo-abandoned-"));
    const node = stuckNode(data, waitsFor);
    const server = new RpcServer(node as never);
    context.after(() => (server.stop(), rmSync(data, { recursive: true })));
    await server.start();
    const { port } = server["open"]["http"].address() as AddressInfo;
    const params = [method.startsWith("author") ? "0x0400" : null, "x".repeat(PADDING_BYTES)];
    const request = Buffer.from(JSON.stringify({ jsonrpc: "2.0", id: 1, method, params }));
    const answers: string[] = [];
    const before = usedBytes();
    for (let call = 0; call < CALLS; call++) {
      const socket = new WebSocket(`ws://127.0.0.1:${port}`);
      await once(socket, "open");
      node.begun = 0;
      socket.on("message", (answer) => answers.push(String(answer))).send(request);
      await until("the call has begun", () => node.begun > 0);
      socket.close();
      await until("it has gone", () => server["clients"]["all"].size === 0);
    }
    const heldBytes = usedBytes() - before;
    assert.deepEqual(answers, []);
    assert.ok(heldBytes < (CALLS / 2) * PADDING_BYTES, `${heldBytes} bytes are held`);
  });
}
