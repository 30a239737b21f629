# A paired Ordo could not catch up

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** Behind a signer, an Ordo that had missed a change of set almost stopped importing, and stopped answering RPC. One with no signer caught up in seconds.

**The cause.** A node keeps the blocks that its partner shows it, and takes each in once its parent has come. But it stores no body above a change block until that block is executed.
So at every event it checked the seal and the body of each such block again, and threw the result away. That took 92% of its one thread, and left little for the execution that would have ended it.

**The fix.** A shown block whose header is already placed is taken again only when its body would be stored. It costs nothing.

**The test** is `ordo/test/showing.test.ts`.

A second reader read the change, and found no fault. Nothing was run beyond its test.
