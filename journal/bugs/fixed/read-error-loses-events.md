# `read-error-loses-events`: one failed read lost a block's events for good

**Found by** a tester of passing faults, at `4ade88f4`.

**How it showed.** One read of a sound table failed with EIO while the pruner saved old events. The node dropped the only state that held them. That block's payments had no receipt, and a feed stopped there for good. `/health` and `db verify` saw nothing.

**Cause.** `EventStore.keep` took every `LocalFault` for damage.

**Fix.** After a failed read the state stays, and the next finalized block brings another try. Only damage that two reads find gives a block's events up. An empty file then stands for them, which `db verify` names. Both set `local_fault`. [The decision](../../decisions/node/failed-reads.md) has the types.

**Tests.** `OldEventsTest`, and `checks/bugs/passing-faults.test.ts`, which fails each open, read, listing and stat of a real node in turn.

**Cost.** While a state stays unreadable, no later one is pruned, so the disk fills until the operator acts.
