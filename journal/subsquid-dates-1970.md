# `subsquid-dates-1970`: Subsquid dates every block 1970 (open)

**Found by** the review that listed the bugs of `eb5758e0`.

**How it shows.** The first review of what clients are told found it. A stock processor gives every block the timestamp 0, although `Timestamp.Now` in the state is right. polkadot-api also keeps the old metadata after an upgrade, and a tester of clients found that dedot does too.

**Cause.** Subsquid reads the time only from an extrinsic named `Timestamp.set`, and our blocks have none. The two libraries wait for an item in the header, which ours do not have either.

**Nothing short of a change to every block can work.** Subsquid's `getBlockTimestamp` looks at the decoded body alone, and otherwise returns 0. So neither the state, the metadata nor another RPC method can give it a time.
A node that added a made-up extrinsic to its answers would serve bodies that do not match their headers. And no outside sender can be sure of a place in each block, or know its slot beforehand.

**Left to try.** A free, unsigned `Timestamp.set` that authors put first. It touches the program, both builders, pairs' drafts and every count of a block's transactions, and has not been built. Until then, a processor can read `Timestamp.Now` from each block's state.

**Tests.** `checks/bugs/cases/subsquid-dates-1970.ts` is expected to fail. So is "reads what the upgrade added", for both libraries, in `checks/clients/libraries.test.ts`.
