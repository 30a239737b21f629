# `restart-revives-let-go`: a restart brought back payments that had been replaced or had expired

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** A payment was cancelled by a replacement, and told `usurped`. After a restart it was finalized, and the cancellation was lost. Expired payments came back too, and held their nonces.

**Cause.** The journal recorded only acceptances, and was rewritten only when it had grown.

**Fix.** The journal now records each transaction that is let go with its nonce unused, and each one's last block. The pool collects both kinds of change under its lock, so a replacement and what it replaced share one sync, before the client is answered.
`accepted export` reads the same records.

**Cost.** A record of 54 bytes for each, and a sync after a block at which some expire. A replaced transaction can be accepted again only once in ten blocks, or a client could have it written without end.

**Test.** `TransactionJournalTest.aRestartDoesNotBringBackWhatWasReplaced` and `aRestartDoesNotBringBackWhatHasExpired`.

**A second reader** broke it in three ways, all now mended. Only the pool knew what a transaction had replaced, so after a restart or a flood a peer could send the cancelled payment again, at its higher priority of that day, and oust the cancellation.
A kept payment that the pool lacked was not replaced at all, and later ousted its replacement in the same way. And one flipped bit in the record of a letting go brought the payment back.

A kept transaction now has a `Bid`: its priority and what it replaced. That is saved, and rivals are held to it whether or not the pool has it. Each letting go is written twice.
That costs about 12 bytes more in each record, 43 for each transaction that it replaced, and 54 for each that is let go.
The tests are `TransactionJournalTest.afterARestartNoPeerCanBringBackWhatWasReplaced` and `noFlippedBitBringsBackWhatWasReplaced`, and `KeptTest.whatWasReplacedCannotComeBack…` and the two `aKeptTransactionThatThePoolLacks…`.

## In Ordo

Ordo did save what it let go. But it noticed a replacement only in its pool, so a kept payment that the pool lacked, as after a restart, outlived its replacement and could be finalized instead.
A client's transaction is now held to X11 against kept rivals too, and their end is saved before it is answered. The test is "a kept one that the pool lacks is replaced only by a better, and then for good" in `ordo/test/accepted.test.ts`.

A second reader's [power cuts](journal-damage.md#in-ordo) in Ordo's journal brought back no record whose replacement had been confirmed.

Only its pool remembered which transactions one had replaced. So after a restart, or once the replacement had been pushed out of the pool, a peer could send the replaced one again, and it took the place back if it ranked higher by then (X11).
A kept record now ends with the hashes of the last 64 that it replaced, directly or through others. The pool refuses those whether or not it has the replacement, and hands them on to the next.
That costs a byte in each record, and 32 for each that it replaced. Earlier records are still read, but an earlier Ordo cannot read the new ones. `accepted export` does not carry the hashes to another node.
The tests are "one that was replaced before a restart does not come back when it ranks higher" and the two after it, in `ordo/test/accepted.test.ts`.

A second reader saw those three tests fail without the fix, and tried 299 replacements across restarts (the record stays at 64 hashes) and an expired replacement (the first is accepted again once that expiry is final).
A submission threw if a program admitted a used nonce, which is mended: "a program that admits a used nonce makes no submission throw".

That fix left a hole. A peer's rival that reached the pool before the kept one was back paid no price, and yet took over the doubled one. It then kept out a kept one that was better by less than that.
The pool now holds every rival to the kept one's price, pooled or not, and one that pays it replaces the kept one for good. A kept one that comes back need only be better than what it finds.
That costs one validation of a kept transaction at each head at which a rival comes. The tests are "after a restart, a peer's worse rival does not keep out the one that was accepted" and the two after it.

**A later tester** replaced payments on four real Ordo nodes while they were killed, paused and cut off, in two runs of 70 s. No node kept a payment beside a replacement that it had accepted, and no replaced one was finalized in its place.
