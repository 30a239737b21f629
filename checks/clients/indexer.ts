// Usage: node indexer.js URL LAST_BLOCK
// A Subsquid processor whose database is standard output: one line of JSON for each transfer.
// It is a program of its own, because a processor ends its process.

import { SubstrateBatchProcessor } from "@subsquid/substrate-processor";

const [url, lastBlock] = process.argv.slice(2);

const processor = new SubstrateBatchProcessor()
  // The events of ten full blocks are more than its own WebSocket takes.
  .setRpcEndpoint({ url, maxBatchCallSize: 3 })
  .setBlockRange({ from: 0, to: Number(lastBlock) })
  .addEvent({ name: ["Balances.Transfer"], extrinsic: true })
  .setFields({ extrinsic: { fee: true } });

const database = {
  connect: async () => ({ height: -1, hash: "0x" }),
  transact: (_: unknown, handle: (store: null) => Promise<void>) => handle(null),
};

processor.run(database, async ({ blocks }) => {
  for (const { header, events } of blocks) {
    for (const { args, extrinsic } of events) {
      const { from, to, amount } = args;
      console.log(
        JSON.stringify({ block: header.hash, from, to, amount, fee: String(extrinsic!.fee) }),
      );
    }
  }
});
