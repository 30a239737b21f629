# An Ordo that could not refuse as fast as it was asked accepted almost nothing

One address offered 5,000 payments a second to an Ordo that served wallets, on a crowded machine. For 20 s each block held 16 payments, 31 a second, and a refusal's p99 was 4.4 s.
Nothing was lost, and it carried 790 a second again 5 s after the flood.

**Causes.**

1. R5.1 lets a node refuse a request that has waited unbegun for over T/4. That drains the queue only while refusing is quicker than requests come. Once it is not, every request is late.
2. A refusal grew dearer with the queue. Requests waited in a `Set`, and V8 finds its first member by passing over all the deleted ones. That was a tenth of the clients' time.
3. Each refusal made an `Error` with its trace, and searched sixteen blocks for the payment.

**Fix.** Late requests get a quarter of the time, whatever taking and refusing cost. The queues are arrays, and a refusal is a plain object.

| Not chosen | Why |
|---|---|
| Letting one late request in six pass | Taking costs ten times a refusal, so the queue would stop draining at a rate that it can drain today |
| Serving the newest first | Once the sockets are full, the newest that has been read is old too |

**A wrong answer beside it.** A payment that was final over sixteen blocks ago could be refused as busy, which a wallet reads as "not accepted". The door now lets pass any whose nonce is used. That needs no memory, so it has no age.

The tests are in `ordo/test/door.test.ts`.
