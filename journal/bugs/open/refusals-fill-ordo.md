# An Ordo that cannot refuse as fast as it is asked accepts little

One address offered 5,000 payments a second to an Ordo that served wallets, on a crowded machine. For 20 s each block held 16 payments, 31 a second, and a refusal's p99 was 4.4 s.
Nothing was lost, and it carried 790 a second again 5 s after the flood.

**Causes.**

1. R5.1 lets a node refuse a request that has waited unbegun for over T/4. That drains the queue only while refusing is quicker than requests come. Once it is not, every request is late.
2. A refusal grew dearer with the queue. Requests waited in a `Set`, and V8 finds its first member by passing over all the deleted ones. That was a tenth of the clients' time.
3. Each refusal made an `Error` with its trace, and searched sixteen blocks for the payment.

**Eased, and not mended.** Late requests get a quarter of the time, whatever taking and refusing cost. Lateness counts only while about 256 requests wait. The queues are arrays, and a refusal is a plain object.

| Not chosen | Why |
|---|---|
| Letting one late request in six pass | Taking costs ten times a refusal, so the queue would stop draining at a rate that it can drain today |
| Letting any address have 256 waiting, however late, which was the first easing | On a starved node taking those filled the thread, so the queue never drained. See below |
| Serving the newest first | Once the sockets are full, the newest that has been read is old too |

**On real processes.** An Ordo served wallets beside one Kestrel validator, and shared four cores of a crowded machine with that and the lab. Taking a payment cost it about 1 ms there, and refusing one 0.15.
One address flooded it for 14 s, or for 22 s in the first row. Each row is one run, and the machine's load differed.

| Build | Offered a second | Finalized a second | A refusal's p99 | Afterwards | The history checker |
|---|---|---|---|---|---|
| With the quarter, and the 256 too | 7,000 | 351 | 9.9 s, and most had no answer | Still no answers 30 s later | Failed: requests were never read |
| The quarter alone, under a load of 69 | 7,000 | 109 | 11 s | It had not drained when the run ended, 10 s later | Failed likewise |
| The same, under a load of about 50 | 7,000 | 133 | 8.5 s | It drained in 8 s | Passed |
| The same | 3,000 | 205 | 2.4 s | A p99 of 0.6 s, 2 s later | Passed |

No accepted payment was lost in any. So such a node no longer stops taking payments, and recovers. But it carries about a third of what it could, and its refusals are slow, since reading and answering a request costs a sixth as much as taking it.
`excess/mixed.toml` and `excess/several.toml` were not run with this build. The next step is to read, parse and refuse on another thread.

**A wrong answer beside it.** A payment that was final over sixteen blocks ago could be refused as busy, which a wallet reads as "not accepted". The door now lets pass any whose nonce is used. That needs no memory, so it has no age.

The test is the last of `ordo/test/door.test.ts`. At the measured costs about 250 of its 5,000 pass, where it asks for 1,000.
It was once counted as passing, with costs that had been chosen to clear that number. That form stays only as the test of the share of time.

**Where the time goes.** At 3,000 offered a second, with two crowded cores and a profiler on, it finalized 338 a second and a refusal's p99 was 1.5 s (one run, which the checker passed). A refusal took about 0.2 ms of the thread.
The program's two calls, for the name and the nonce, are a quarter of that. The rest is spread over the WebSocket, JSON, the subscription and the collector, and no function of ours has a twentieth. So no shortcut on that thread makes a refusal several times cheaper.

**With [a cheaper intake](../../decisions/ordo/ordo-intake.md#clients).** An Ordo on two cores served wallets beside one Kestrel validator, and one address offered it 7,000 a second for 14 s. The builds took turns on a crowded machine, whose load fell throughout, which favours the later runs.

| Build | Finalized a second | A refusal's p99, s | p99 from 5 s after, s |
|---|---|---|---|
| `d0e2cd2ae` | 467; 686 | 1.3; 1.4 | 0.53; 0.47 |
| `3846237d6` | 1,088; 924 | 1.3; 1.6 | 0.47; 0.48 |

The checker passed the second run of each, and was not run on the first. So it carries more, but **its refusals are no quicker,** and the bug stays open. A warm refusal takes 50 µs of a busy thread.
