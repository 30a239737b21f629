/** A node, its keeper and an author, for tests in which the node loses what it has saved. */

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { readConfig } from "../src/node/config.js";
import { listPath } from "../src/pool/lists.js";
import type { Json } from "./process.js";
import { Testnet, until, type TestNode } from "./testnet.js";

export const caughtUp = (node: TestNode) => node.reaches("it is caught up", (it) => it.caughtUp);

/** The entry reaches the chain through a keeper. Nonces from 1 on wait behind a gap. */
export async function start(context: TestContext, { isNamed = false, hasSpare = false } = {}) {
  const net = new Testnet(1);
  context.after(() => net.close());
  const apart = { discovery: false };
  const [author, keeper] = [net.add([0], apart), net.add([], apart).start()];
  author.command("history", "trust");
  author.start();
  // A keeper that is slow to answer is passed over for any other candidate (N15.1), so this is down.
  const spare = net.add([], apart);
  const boot_nodes = [isNamed ? author : keeper, ...(hasSpare ? [spare] : [])].map(
    (it) => it.address,
  );
  const entry = net.add([], { ...apart, boot_nodes }, isNamed ? { keepers: [keeper.address] } : {});
  for (const node of [keeper, entry.start()]) await caughtUp(node);
  await entry.reaches("it has its peers", ({ peers }) => peers === (isNamed ? 2 : 1));
  const [alice, bob] = net.users;
  const payment = (nonce: number, to = bob) => net.transfer(alice, to, nonce);
  return {
    ...{ net, author, keeper, spare, entry, payment },
    data: join(entry.folder, "data"),
    list: listPath(
      readConfig(entry.config),
      net.genesis.hash,
      entry.command("identity").stdout.trim(),
    ),
    pay: (nonce: number) => entry.call("author_submitExtrinsic", payment(nonce)),
    nextNonce: () => entry.answer("system_accountNextIndex", alice.key),
    /** The author's pool may have them too, but not after a restart. The entry then dials it. */
    async stopAll(): Promise<void> {
      await Promise.all([entry.stop(), keeper.stop(), spare.stop(), author.stop("SIGTERM")]);
      author.start();
      const config = readFileSync(entry.config, "utf8");
      const direct = config.replace("boot_nodes = [", `$& "${author.address}",`);
      if (!isNamed) writeFileSync(entry.config, direct);
    },
  };
}

export async function assertWaitsThenKnows(scene: Awaited<ReturnType<typeof start>>, last: number) {
  const { net, entry, keeper, payment, pay, nextNonce } = scene;
  const rival = () => entry.answer("author_submitExtrinsic", payment(last, net.users[2]));
  for (const _ of ["a start", "and another"]) {
    await entry.stop();
    await caughtUp(entry.start());
    for (const { error } of [await nextNonce(), await rival()] as Json[]) {
      assert.equal(error?.code, 4005);
      assert.doesNotMatch(error.data, /[\d/]/, "it may name an address, an identity or a path");
    }
    await until("its log names the keeper", () => awaitedBy(entry).includes(keeper.address));
  }
  keeper.start();
  await until("it gives a nonce", async () => !(await nextNonce()).error);
  assert.equal((await rival()).error.code, 1014);
  await pay(0);
  assert.equal((await nextNonce()).result, last + 1);
}

/** Whom its log last said that it waits for. */
export function awaitedBy({ output }: TestNode): string {
  return output.split("\n").findLast((line) => line.includes("its keepers' copies")) ?? "";
}
