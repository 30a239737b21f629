// Faults of stock libraries that right answers bring out. Each is shown the least of a node that it takes.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { WsProvider } from "dedot";
import { WebSocketServer } from "ws";
import { inside } from "./repository.js";

const { SubmittableExtrinsic } = await inside(
  "@dedot/api/extrinsic/submittable/SubmittableExtrinsic.js",
);
const { RpcClient } = await inside("@subsquid/rpc-client/lib/index.js");
const { RpcDataSource } = await inside("@subsquid/substrate-data-raw/lib/datasource.js");
const { Runner } = await inside("@subsquid/util-internal-processor-tools/lib/runner.js");
const { coldIngest } = await inside("@subsquid/util-internal-ingest-tools/lib/cold.js");

const ends = (answer: Promise<unknown>) =>
  Promise.race([Promise.allSettled([answer]).then(() => true), sleep(2000, false)]);

function sendByDedot(rpc: object) {
  const payment = { client: { rpc }, toHex: () => "0x00", getSystemEventsAt: async () => [] };
  return SubmittableExtrinsic.prototype.send.call(payment);
}

test(
  "dedot's wait for finality ends at a refusal",
  { todo: "known bug dedot-dies-at-refusal: it still waits" },
  async () => {
    const sent = sendByDedot({
      author_submitAndWatchExtrinsic: () => Promise.reject(new Error("1016")),
    });
    const finalized = sent.untilFinalized();
    await assert.rejects(sent, /1016/);
    assert.ok(await ends(finalized), "it still waits");
  },
);

test(
  "dedot outlives a notice of a block that has since been deleted",
  { todo: "known bug dedot-dies-after-long-reorg: nobody can catch it" },
  async () => {
    let hear!: (status: object) => Promise<void>;
    sendByDedot({
      author_submitAndWatchExtrinsic: async (_: string, listener: typeof hear) => (hear = listener),
      chain_getBlock: () => Promise.reject(new Error("4002")),
    });
    await assert.doesNotReject(
      hear({ type: "InBlock", value: "0x01" }),
      /4002/,
      "nobody can catch it",
    );
  },
);

test(
  "a call of dedot's times out though its node has died",
  { todo: "known bug dedot-calls-hang-at-node-death: it still waits" },
  async (t) => {
    let isDead = false;
    const node = new WebSocketServer({ host: "127.0.0.1", port: 0, verifyClient: () => !isDead });
    node.on("connection", (socket) =>
      socket.on("message", () => {
        isDead = true;
        socket.terminate();
      }),
    );
    await once(node, "listening");
    const endpoint = `ws://127.0.0.1:${(node.address() as AddressInfo).port}`;
    const provider = await new WsProvider({ endpoint, timeout: 200 }).connect();
    t.after(async () => {
      // It can be stopped only while it is connected.
      isDead = false;
      node.removeAllListeners("connection");
      await new Promise((resolve) => provider.once("connected", resolve));
      await provider.disconnect();
      node.close();
    });
    assert.ok(await ends(provider.send("system_name", [])), "it still waits");
  },
);

test(
  "Subsquid fetches a head that became final during its round trip",
  { todo: "known bug distant-indexer-stands-still: it fetched nothing" },
  async () => {
    const feeds: Record<string, (header: object) => void> = {};
    const header = { number: "0x1", parentHash: "0x00" };
    const call = async (method: string) => {
      feeds.chain_finalizedHead(header);
      return method === "chain_getBlockHash" ? "0x01" : header;
    };
    const rpc = {
      call,
      batchCall: (calls: { method: string }[]) =>
        Promise.all(calls.map(({ method }) => call(method))),
      supportsNotifications: () => true,
      subscribe(feed: { notification: string; onMessage(header: object): void }) {
        feeds[feed.notification] = feed.onMessage;
        return { close() {} };
      },
    };
    const fetched: unknown[] = [];
    const done = new RpcDataSource({ rpc }).processHotBlocks(
      [{ range: { from: 1, to: 1 }, request: {} }],
      { height: 0, hash: "0x00", top: [] },
      async ({ blocks }: { blocks: unknown[] }) => fetched.push(...blocks),
    );
    feeds.chain_newHead(header);
    await done;
    assert.equal(fetched.length, 1, "it fetched nothing");
  },
);

test(
  "Subsquid asks again if a balancer gives its question to a node that lags",
  { todo: "known bug indexer-exits-behind-balancer: it gave up" },
  async (t) => {
    const lagging = [{ error: { code: 4002, message: "Pruned" } }];
    const balancer = createServer(async (request, response) => {
      const { id, method } = (await json(request)) as { id: number; method: string };
      const answer =
        method === "chain_getFinalizedHead"
          ? { result: "0x01" }
          : (lagging.pop() ?? { result: { number: "0x1" } });
      response.setHeader("content-type", "application/json");
      response.end(JSON.stringify({ jsonrpc: "2.0", id, ...answer }));
    });
    await once(balancer.listen(0, "127.0.0.1"), "listening");
    const url = `http://127.0.0.1:${(balancer.address() as AddressInfo).port}`;
    const rpc = new RpcClient({ url, retryAttempts: Number.MAX_SAFE_INTEGER });
    t.after(() => {
      rpc.close();
      balancer.close();
    });
    await assert.doesNotReject(
      new RpcDataSource({ rpc }).getFinalizedHeight(),
      /Pruned/,
      "it gave up",
    );
  },
);

test(
  "Subsquid starts though a node that lags then names a lower finalized block",
  { todo: "known bug indexer-exits-behind-balancer: it gave up" },
  async () => {
    const heights = [2];
    const getFinalizedHeight = async () => heights.pop() ?? 1;
    const getSplit = async ({ range }: { range: { to: number } }) => [
      { header: { height: range.to, hash: `0x0${range.to}` } },
    ];
    const nothing = new Proxy({}, { get: () => async () => ({}) });
    const runner = new Runner({
      requests: [{ range: { from: 0 }, request: {} }],
      hotDataSource: {
        getFinalizedHeight,
        getFinalizedBlocks: (requests: object[], stopOnHead: boolean) =>
          coldIngest({
            getFinalizedHeight,
            getSplit,
            requests,
            stopOnHead,
            concurrency: 1,
            splitSize: 10,
            headPollInterval: 1,
          }),
        processHotBlocks: async () => {},
      },
      database: {
        supportsHotBlocks: true,
        connect: async () => ({ height: -1, hash: "0x", top: [] }),
        transact: async () => {},
      },
      log: nothing,
      prometheus: nothing,
    });
    await assert.doesNotReject(
      runner.run(),
      /nextRequestedBlock > chainFinalizedHeight/,
      "it gave up",
    );
  },
);
