# `unread-large-answers`: clients that never read delayed others' large answers (partly open)

**Found by** reading. Rank 2.

**How it showed.** In the server's tests, one address asked for different large answers until they filled the 64 MiB that all share. Another's then had to wait, for up to 5 s.

**Cause.** That room had no shares.

**Fix.** An address may hold one answer, or no more than it leaves free. Beyond that it waits, and only the slow readers of its own answers are dropped for it.

**Cost.** An address that is alone has half of the room.

**Still open.** Each address must be allowed one answer, so 32 that each leave 2 MiB unread still cause the wait. Dropping them sooner than 5 s would drop honest readers on slow links.

**Test.** `SharedAnswersTest.addressesThatNeverReadLeaveRoomForAnother`. The one after it is expected to fail.
