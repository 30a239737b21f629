# `subsquid-dates-1970`: Subsquid dated every block 1970

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** A stock processor gave every block the timestamp 0, although `Timestamp.Now` in the state was right. polkadot-api also kept the old metadata after an upgrade, and a tester of clients found that dedot did too.

**Cause.** Subsquid reads the time only from an extrinsic named `Timestamp.set`, and our blocks had none. The two libraries wait for an item in the header, which ours did not have either.

**Fix.** The header of a block that changes `:code` has that item, the upgrade mark (spec X2). And the program's `begin` returns a `Timestamp.set`, the block's inherent (spec E6). Every node checks both against its own execution.

The inherent is the block's last extrinsic. It counts in `body_root`, so what `chain_getBlock` gives still matches the header. But it travels in the header, and not in the body.
As an ordinary first transaction it would have reached pools, limits, pairs' drafts, the price, every transaction's index, and the rules that keep a stall's blocks empty. This way, none of them sees it.

One root can now stand for two bodies: with the inherent in the header, or with the same bytes at the body's end. So whatever keeps a body by its root must check it against the header again.

**Cost.** A header is 16 bytes longer, and a block has one more event and one more read of the state. Whoever rebuilds a `Block` from RPC must drop the last extrinsic. Genesis has no inherent, and is still dated 1970.

**Tests.** `checks/bugs/cases/subsquid-dates-1970.ts`, and "reads what the upgrade added" in `checks/clients/libraries.test.ts`, which both failed before. Also `ProgramItemsTest`, the vectors, and forged headers in `lab diff`.

**A later tester** reran both cases, and gave both clients over 4,000 blocks with odd inherents and marks, on which they agreed. On real nodes, a faulty member's blocks took the roots of 31 honest empty ones and harmed none, and a pair, a join, an import and a report of two seals all worked with a marked change block. A stall of 2,100 blocks ended with every payment finalized. `PartnerTest` now has a partner's draft with the right root and the wrong body.
