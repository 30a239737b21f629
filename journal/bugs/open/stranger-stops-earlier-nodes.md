# `stranger-stops-earlier-nodes`: after an upload, anybody can stop the nodes of 0.2.0 (open)

**Found by** a tester of the program, at 4ade88f4.

**How it showed.** One member had uploaded a chunk. A stranger's `upgrade.scheduleUploaded` failed as `NotAuthorized`, and both clients of 0.2.0 rejected its block and stopped, in 2 runs of 2. The member could not take the chunk back.

**Cause.** `admit` calls `stopEarlierNodes` for any sender while a chunk is stored.

**A cure to try.** Do that only for a member, and let `cancel` clear the chunks.
