# `flaky-tests`: tests that failed by chance

**Found by** the review that listed the bugs of `eb5758e0`.

Each fix is to a test or a check, so none costs a node anything.

**The checker's `same-fork-choice`** raised a false alarm once, in `clock-faults.toml`: three nodes "left #175 for the worse #173".
Their clocks had been set right some seconds before. They sat the step out, as B1.1 says, then took the new time, and found their heads to be of the future.
The checker excused a head that falls back only during the fault itself.

It now also excuses one for 100 slots after a wrong clock, and only if the slot of that head is not yet over by the true time, and it or its parent was heard before its slot began. A record's `fault` line names its `action` for that.
`doctored.test.ts` has both sides: "a head of the future is given up some slots after its node's clock was set right" passes, and "a node whose clock has been wrong" is still caught preferring a worse head.

**`KestrelNodeTest`** took ports from the system, closed them and bound them again, while any other test's connection could be given one. It now takes them from below the system's range.

**`tiny-frames`' short form** was void once, on a crowded machine: a starved Ordo finished none of 240 handshakes that one address began together, as it may. One more connection now goes ahead of the crowd, there and in `buffer-squat`. The load and the bounds are as they were.

**Left as it is.** Tests of real nodes still have deadlines in wall time, since what they test is a deadline. `RunnerTest` gives a relay half a second to see a byte. We have seen neither fail for that reason on a machine that ran only the tests.

**A second reader** traced the "starved rotation" of the elections' fuzzer, on seed 2032, to its own world. A candidate had run out of money, so its bond failed, and undid the new key in the same batch. Candidates are now richer, and that seed is a test.

## In Ordo

The test of millions of items already encodes its answer before it dials, on a network whose slots last an hour, so nothing drops its peer as silent.
Test networks drew one of 65,536 loopback addresses at random, and all used the same ports. Each test process now has the address that its process id gives, and uses no port twice.
Two tests slept for a fixed time, and now wait for what they needed. A wait on a node that has exited fails at once, with the end of its log. No limit or load of any test changed.

**"Carries a transaction from a late joiner"** once gave up waiting for its transfer to be final, on a machine with a load above 100. The nodes' logs were not kept, so the cause is inferred.
The test looked for the transfer from block 1, with two calls for each block. With five nodes on one core a call takes 200 to 400 ms, since clients give way to blocks, and a slot lasts 300 ms.
There every node had the transfer's block long before the search reached it. The search also skipped a block for good if a call for it failed.

It now begins above the block that was final before the transfer was submitted, and asks again after a failed call. It accepts nothing that it did not before, and its deadline and load are the same.
On one core, with 170 blocks made first, the test took 169 s before and 103 s after. We did not get the old one to fail again.
A call on such a core took about 130 ms at `eb5758e0` and 230 ms now, in one run of each. We did not trace that; requests are now parsed in their client's turn, which is the likely cause.

**"Redials a boot node that comes back"** once waited in vain for Wants. Its four hand-driven peers share a process with tests that run commands and block it meanwhile.
Holding that process for 5.8 s during a handshake gives the same picture: the peer thinks that it is connected, and the node has rightly closed it after 5 s. Without a hold, 1,320 of 1,320 such peers got Wants.
Each of the four now dials again if it is closed. They only tell the test when the boot node has sent its Wants, and what it then checks is unchanged.

**`RandomFaultsTest` could end before any recovery.** A developer's run of the node's tests found it. The test waited for eight blocks past the last final one, and a round from before the healing finalized those at once.
The pool was then rightly ahead of finality. It now waits for eight blocks past the highest head, with the same seeds and patience.

**The guides' test could join before any block was final.** A developer's run found it: `kestrel join` rightly said "Ready to run from #0", two seconds before block 1. `bin/lab up` is up before its first slot, and the test did not wait.
It now waits for a finalized block, and asks the same of the join.

**"A key whose signer was long away is not steady"** failed once in CI, and in 2 of 24 crowded copies. Ordo was right. A node may wish for another target in the same round (G2), and the test's signer signed both, which no true signer does.
In both copies the key was reported for signing twice, and the set changed. The partner's Steady named the old set, so the node rightly ignored it (G8.2). The CI kept no log of the node.
The test's signer now signs one vote or pass of each stage in a round and one seal in a slot, and repeats that if asked again. No assertion, limit or load changed.
That signer would hide a node that wishes too much, so `ordo/test/wishes.test.ts` checks that a wish changes only until the node is told of a vote.

**"A block that only a stalled minority voted for"** failed once in CI, and in 4 of 48 crowded copies. Ordo was right. The test took the key's last vote to be for a block above F.
But the other node may prevote for a rival block just before it is killed. The ghost is then F, and the last vote is a precommit for F (F9).
The test now takes the last prevote, once the node has no peer. That block must still be above F and below the head, and what is asked of it after the loss is unchanged.
Votes that the node already holds could still move F after it has lost its peer. We never saw that, but the test now reads F only once the node has made five more blocks.

## A pause that had not begun

`TransportTest.aPausedPeerIsNotHeardUntilThePauseIsLifted` failed once, on a crowded machine. A pause is only queued for the transport's thread, and the test sent at once, so by reading the message could be taken first.
It now sends only after a message that was queued behind the pause has arrived. Its limits are the same.
A second reader ran both forms 200 times on one crowded core: the old failed 79 times, and the new never. With the pause left out, the new failed 15 times of 15.

## Two more, found by repeating one test

Three runs of the whole suite each failed one test, a different one each time. A rare failure is cheapest to find by running that one test many times side by side.

| Test | How often | Cause | Mend |
|---|---|---|---|
| `failover`, where the old process may also hear its standby | 3 of 30, on a Kestrel | The node looked at its keys once a second. On waking it drew a claim on the same block as the standby had, and won the tie. So it was overtaken for only 0.8 s, and never told its operator (S15) | It also looks when a write or a move of F has just overtaken a key |
| `rival-blocks` | 1 of about 15 | We believe, but did not see again: the attack freezes a node for 8.1 s, and a payment may wait 8 s for its copy. One that was in flight got 4006 on waking | The wait passes in steps of a second, so a freeze uses up one step |

**Wrong guesses.** A lag of 9 slots and nine relayed rivals looked like the breach of `rival-blocks`, but every sound run has them.
For `failover` we first blamed a vote of the standby, which takes the log's trust before the claim can. That silenced the warning too, and is mended, but it was not what had happened.
