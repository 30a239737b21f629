# `join-drops-serving-strangers`: a join gave up beside a peer that was serving it

**Found by** a tester of the mend for [`liars-stop-a-join`](liars-stop-a-join.md) (`745a332a`), which had caused it.

**How it showed.** The peer that the operator had named lost its folder. The join gave up, though another, sound peer was there.

**Cause.** That mend gave all strangers together 60 s of the join's time. The time ran out even while they brought state.

**Fix** (`524e191c`). Each 4 KiB of state that a stranger brings earns a second back. The tester's script then passed.

**Cost.** A stranger that pads its proofs can buy time at that price.

**Test.** `SyncLinksTest.aStrangerThatBringsStateIsStillAskedAfterAMinute`.

This entry was written later, from those commits. They do not say whether the test was seen to fail without the fix.
