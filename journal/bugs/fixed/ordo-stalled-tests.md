# Finding the races in Ordo's tests before they fail

*2027-01-08*

**Problem.** Two tests had each failed once in a full run, after passing many times. Running a test again finds such a race only by luck, so every test of Ordo that uses real time, sockets or processes was read against the node's code.
The question for each assertion was what a stall of under a second, at any point, could make a correct node do.

**Stalls at random found little.** A script stopped one of a test's processes, or all of them, for 50 to 900 ms, on average after each 0.5 or 1.5 s of running. 34 files passed so, the suspect `fast.test.ts` seven times.
Two further runs, on crowded cores, showed one real race: the test of passing claims on, which a first mend had left half open. One other failure was put down to the script, which woke a process that the test had frozen.
The other races below each need a stall in a window of a few milliseconds, so they are by reading, and none was seen to fail.

| Test | The race | Now |
|---|---|---|
| A transfer's notices of storage | An author has 50 ms for a block. Past that it leaves the second transfer for the next, and there are two notices | The notices must be exactly those of the blocks that hold the transfers |
| A payment through a late node, and through an ignored one | Each may have no peer for a moment, and must then answer 1016 | They send the same bytes again, on that answer or 4006 and no other |
| A half that ran a bug | Rival blocks at number 11 leave F at 10, and the test waited for 11 | It waits for the fork, and asserts that F is at most 11 |
| Passing claims on | A value is forgotten after 2U, and was sent once | It is sent again, as N12.1 says |
| A damaged database | The node may come upon the damage and end, before it first answers | It is asked until it ends, and must never answer |
| An export after finality, and a loss of data after it | Both counted blocks, which catching up also supplies | They first wait for the payment's own finality |
| A peer that waits for its turn; a share that rests | The rests were 30 and 200 ms of real time | The test holds the clock |
| Every call over HTTP | The node closes an idle connection just as `fetch` uses it again | Each call has its own |

One test had stopped testing anything. Since members that call have places of their own, its stranger left only by falling silent. The strangers now keep talking, before genesis, so only the rule for newcomers can free the place.

**Left.** A twin that hears t heartbeats and then no vote for 2T may rightly take the key, and `a second process with a key gives way` would then fail. That takes a stall of the first node between two messages about a millisecond apart.
