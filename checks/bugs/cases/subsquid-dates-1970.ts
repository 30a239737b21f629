// A stock Subsquid processor asks for a block's timestamp. It got 0, though the state had the time.

import assert from "node:assert/strict";
import { SubstrateBatchProcessor } from "@subsquid/substrate-processor";
import { keyOf } from "../../clients/wallet.js";
import { unhex } from "../../history/scale.js";
import type { Case } from "../harness/case.js";
import { Site } from "../harness/site.js";

export const subsquidDates: Case = {
  bug: "subsquid-dates-1970",
  title: "Subsquid dates a block by the time in its state",
  clients: ["kestrel"],
  async play(client) {
    const site = await Site.open();
    const node = site.add(client, { keys: site.keys }).start();
    await node.reach(3);

    const { hash, timestamp } = await indexFirstBlock(node.url.replace("http", "ws"));
    const stored = await node.ask("state_getStorage", keyOf("timestamp.now"), hash);
    const dateOf = (millis: unknown) => new Date(Number(millis ?? 0)).toISOString();
    assert.equal(dateOf(timestamp), dateOf(unhex(stored).readBigUInt64LE()));
  },
};

/** The processor is never let finish, since it would end this process. */
function indexFirstBlock(url: string): Promise<{ hash: string; timestamp?: number }> {
  const database = {
    connect: async () => ({ height: -1, hash: "0x" }),
    transact: (_: unknown, handle: (store: null) => Promise<void>) => handle(null),
  };
  const processor = new SubstrateBatchProcessor()
    .setRpcEndpoint(url)
    .setBlockRange({ from: 1, to: 1 })
    .includeAllBlocks()
    .setFields({ block: { timestamp: true } });
  return new Promise((resolve) =>
    processor.run(database, ({ blocks }) => new Promise(() => resolve(blocks[0].header))),
  );
}
