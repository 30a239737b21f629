// What stock wallets and indexers look for on Polkadot's chains, and do not find here.

import assert from "node:assert/strict";
import type { TestContext } from "node:test";
import type { ApiPromise } from "@polkadot/api";
import type { Node } from "./network.js";
import { inside } from "./repository.js";

const { RpcClient } = await inside("@subsquid/rpc-client/lib/index.js");
const { RpcDataSource } = await inside("@subsquid/substrate-data/lib/index.js");

async function authorBySubsquid({ url }: Node, number: number): Promise<string | undefined> {
  const rpc = new RpcClient({ url });
  const request = { range: { from: number, to: number }, request: { blockValidator: true } };
  const batches = new RpcDataSource({ rpc }).getFinalizedBlocks([request]);
  const { value } = await batches.next().finally(() => rpc.close());
  assert.equal(value.blocks[0].header.height, number);
  return value.blocks[0].header.validator;
}

/** The block with that number is final. */
export async function askForWhatWalletsMiss(
  t: TestContext,
  api: ApiPromise,
  node: Node,
  number: number,
): Promise<void> {
  const find = (bug: string, what: string, search: () => unknown) =>
    t.test(`clients find ${what}`, { todo: `known bug ${bug}: it is missing` }, async () =>
      assert.ok(await search(), "it is missing"),
    );
  const hash = await node.finalizedHash(number);
  const { author } = await api.derive.chain.getHeader(hash);
  await find("author-not-found", "a block's author by `derive`", () => author);
  await find("author-not-found", "a block's author by Subsquid", () =>
    authorBySubsquid(node, number),
  );
  await find("wallets-miss-calls", "`system_peers`", () => api.rpc.system.peers);
  await find("wallets-miss-calls", "`system_dryRun` in Ordo", () => api.rpc.system.dryRun);
}
