# `subsquid-dates-1970`: Subsquid dates every block 1970 (open)

**How it shows.** A stock processor gives every block the timestamp 0, although `Timestamp.Now` in the state is right. polkadot-api also keeps the old metadata after an upgrade.

**Cause.** Subsquid reads the time only from an extrinsic named `Timestamp.set`, and our blocks have none.

**Not tried yet.** A free, unsigned `Timestamp.set` that authors put first. It touches the program, both builders, pairs' drafts and every count of a block's transactions.

**Test.** `checks/bugs/cases/subsquid-dates-1970.ts` is expected to fail. Nothing tests polkadot-api's metadata.
