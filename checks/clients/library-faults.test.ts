// Faults of stock libraries that right answers bring out. Each is shown the least of a node that it takes.

import assert from "node:assert/strict";
import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { WsProvider } from "dedot";
import { WebSocketServer } from "ws";
import { ROOT } from "./repository.js";

const inside = (path: string) => import(`${ROOT}checks/node_modules/${path}`);
const { SubmittableExtrinsic } = await inside(
  "@dedot/api/extrinsic/submittable/SubmittableExtrinsic.js",
);
const { RpcDataSource } = await inside("@subsquid/substrate-data-raw/lib/datasource.js");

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
