# An Ordo that cannot refuse as fast as it is asked accepts almost nothing

One address offered 5,000 payments a second to an Ordo that served wallets, on a crowded machine. The validators were an Ordo and a Kestrel. For 20 s each block held 16 payments, 31 a second, and a refusal's p99 was 4.4 s.
Nothing was lost, the checker passed, and it carried 790 a second again 5 s after the flood. At 4,000 a second, in another run, the same kind of node took 1,278. Each is one run.
The run had also begun badly: one validator logged no block between #1 and #8 for 14 s, at 800 a second, and that was not traced.

**The cause, by reading.** R5.1 lets a node refuse a request that has waited unbegun for over T/4, but for an address's short run of 16. That drains the queue only while refusing is quicker than requests come. Once it is not, every request is late, and only the short run passes.

A second run showed it at 50 a second, on a starved node whose answers took 150 to 300 ms for other reasons.

**Eased, and not mended.** Lateness now counts only against an address that has 256 waiting. By arithmetic that lets about 400 a second pass. It has a unit test, and has not been run in a network.

Two mends are in sight: give a fixed part of the clients' time to requests that the backlog would let pass, however late, or serve the newest requests first and refuse the old.

The test is the last of `ordo/test/door.test.ts`.
