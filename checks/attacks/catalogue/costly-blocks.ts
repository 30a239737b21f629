// Blocks that the shipped program accepts, each full of one costly kind of transaction.
//
// Must hold: none costs a client over five times the time or disk of a block of transfers, or over
// a third of a slot.

import { Outcome } from "../../clients/target.js";
import { unhex } from "../../history/scale.js";
import { type BlockAttack, type Offer, times } from "../harness/bench.js";
import { OddSigner, Sr25519Signer, UnreducedSigner } from "../protocol/signers.js";
import { call, MAX_VALUE_BYTES, type Sender, Signer, TSR } from "../protocol/transactions.js";

export const costlyBlocks: BlockAttack = {
  name: "costly-blocks",
  summary: "Blocks are filled with the calls and signatures that cost most for their fuel",
  async build(bench) {
    const { random } = bench.settings;
    const some = (count: number) => unhex(random.bytes(count));
    const odd = times(bench.size.transactions, () => new OddSigner(random.bytes(32)));
    const sr25519 = times(bench.size.transactions, () => new Sr25519Signer(random.bytes(32)));
    const unreduced = times(bench.size.transactions, () => new UnreducedSigner(random.bytes(32)));
    await bench.begin([], [...odd, ...sr25519, ...unreduced]);
    await bench.warmUp();

    const from = (senders: Sender[], make: (sender: Sender) => Buffer) => () =>
      senders.map((sender): Offer => [sender, make(sender)]);
    /** More of them are offered than fit. */
    const batches = (count: number, make: (sender: Sender) => Buffer) =>
      from(bench.senders.slice(0, count), (sender) => call.batch(times(16, () => make(sender))));
    const fromAll = (make: () => Buffer) => from(bench.senders, make);

    const workloads = {
      "transfers with odd signatures": from(odd, () => bench.payment()),
      "transfers with sr25519 signatures": from(sr25519, () => bench.payment()),
      "transfers with unreduced signatures": from(unreduced, () => bench.payment()),
      "batches of transfers to new accounts": batches(400, () =>
        call.transfer(random.bytes(32), TSR),
      ),
      "batches of small puts": batches(800, () => call.put(some(33), some(8))),
      "puts of 64 KiB": from(bench.senders.slice(0, 32), () =>
        call.put(some(MAX_VALUE_BYTES), some(8)),
      ),
      "batches of empty clears": batches(800, () => call.clearFrom(Buffer.alloc(9, 0xff), 1)),
      loops: fromAll(() => call.compute({ loops: 40_000, fuel: 1e6 })),
      "batches of recursions": batches(Infinity, () => call.compute({ depth: 390, fuel: 1e5 })),
      "16 MiB of memory each": from(bench.senders.slice(0, 250), () =>
        call.compute({ memory: 2 ** 24, fuel: 1e7 }),
      ),
    };
    for (const [name, offers] of Object.entries(workloads)) await bench.compare(name, offers);

    // A key's proof is a second signature in one transaction.
    for (const senders of [bench.senders, odd, unreduced])
      await bench.addCalls(from(senders, () => call.bond(TSR))());
    await bench.compare(
      "batches of keys with odd proofs",
      batches(260, ({ id }) => call.register(bench.genesis, id, new OddSigner(random.bytes(32)))),
    );
    await bench.compare(
      "bad proofs, under odd signatures",
      from(odd, () => call.register(bench.genesis, random.bytes(32), new Signer(random.bytes(32)))),
      Outcome.Failed,
    );
    await bench.compare(
      "bad unreduced proofs, under unreduced signatures",
      from(unreduced, () => call.register(bench.genesis, random.bytes(32), random.pick(unreduced))),
      Outcome.Failed,
    );
  },
};
