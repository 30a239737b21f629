// Usage: node indexer.js URL LAST_BLOCK [extrinsics]
// A Subsquid processor whose database is standard output: one line of JSON for each transfer.
// It is a program of its own, because a processor ends its process.
// With `extrinsics` it also asks for each transfer's extrinsic, and so stops at a `batchAll` (docs/applications.md).

import { SubstrateBatchProcessor } from "@subsquid/substrate-processor";

const [url, lastBlock, extra] = process.argv.slice(2);

const [TRANSFER, FEE_PAID] = ["Balances.Transfer", "TransactionPayment.TransactionFeePaid"];

const processor = new SubstrateBatchProcessor()
  // The events of ten full blocks are more than its own WebSocket takes.
  .setRpcEndpoint({ url, maxBatchCallSize: 3 })
  .setBlockRange({ from: 0, to: Number(lastBlock) })
  .addEvent({ name: [TRANSFER, FEE_PAID], extrinsic: extra === "extrinsics" });

const database = {
  connect: async () => ({ height: -1, hash: "0x" }),
  transact: (_: unknown, handle: (store: null) => Promise<void>) => handle(null),
};

processor.run(database, async ({ blocks }) => {
  for (const { header, events } of blocks) {
    const named = (wanted: string) => events.filter(({ name }) => name === wanted);
    const fees = new Map(named(FEE_PAID).map((paid) => [paid.extrinsicIndex, paid.args.actualFee]));
    for (const { args, extrinsicIndex } of named(TRANSFER)) {
      const { from, to, amount } = args;
      const fee = String(fees.get(extrinsicIndex));
      console.log(JSON.stringify({ block: header.hash, from, to, amount, fee }));
    }
  }
});
