# One RPC connection wrote 200 MB to a Kestrel's log

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** A client pipelined requests with an unknown `Expect` header, and read nothing. The log grew by 200 MB of stack traces in 9 s.

**The cause.** Netty answers each `Expect` itself, so answers piled up. When the client was dropped, each failed write was logged from the end of the pipeline.

**The fix.** Requests are [taken one at a time](http-answers-swapped.md), so no answers pile up, whether to `100-continue` or to anything else. An unknown expectation is refused, which [ends the connection](upgrade-hang.md).

**The cost.** None beyond those two.

**The tests.** `HttpTurnsTest.nothingIsTakenAfterARefusal` and `aClientThatExpectsLeaveToSendItsBodyGetsIt`.

**A second reader** read the fix, found no fault in it, and staged no new attack on it.
