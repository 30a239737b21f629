# `liars-stop-a-join`: strangers could end a join, or hold it up

**Found by** reading, in the reviews of [joining](../../decisions/node/joining.md).

**How it showed.** Strangers that answered nothing four times running ended the search for justifications. If most peers then claimed another set, `join` refused a sound checkpoint.
Each stranger could also take 20 s over every answer, and a minute when it was compared, and there are up to 1,024.

**Cause.** Peers were counted, and given time, one by one. Anyone can be many.

**Fix.**

- The peers that the operator named are always asked for justifications, and only their word on the current set can end a join.
- All strangers share 60 s in which the join waits for them alone. After that, state comes from the named peers while any is connected. A stranger is asked only for history that those lack, and gets 3 s to show a rival chain.

Strangers earn that time back with the state that they bring. [At first they did not](join-drops-serving-strangers.md).

**Cost.** A join that strangers have slowed finishes at the speed of the named peers. If those have themselves joined, strangers can still be slow over the old headers.

**Tests.** `StateSyncTest.strangersThatProveNothingAndClaimLaterSetsDoNotStopAJoin` and `SyncLinksTest.strangersTogetherMayKeepTheJoinWaitingForAMinute`. Neither attack was staged on real nodes.
