# `restart-revives-let-go`: a restart brought back payments that had been replaced or had expired

**How it showed.** A payment was cancelled by a replacement, and told `usurped`. After a restart it was finalized, and the cancellation was lost. Expired payments came back too, and held their nonces.

**Cause.** The journal recorded only acceptances, and was rewritten only when it had grown.

**Fix.** The journal now records each transaction that is let go with its nonce unused, and each one's last block. The pool collects both kinds of change under its lock, so a replacement and what it replaced share one sync, before the client is answered.
`accepted export` reads the same records.

**Cost.** A record of 54 bytes for each, and a sync after a block at which some expire. A replaced transaction can be accepted again only once in ten blocks, or a client could have it written without end.

**Test.** `TransactionJournalTest.aRestartDoesNotBringBackWhatWasReplaced` and `aRestartDoesNotBringBackWhatHasExpired`.

## In Ordo

Ordo did save what it let go. But it noticed a replacement only in its pool, so a kept payment that the pool lacked, as after a restart, outlived its replacement and could be finalized instead.
A client's transaction is now held to X11 against kept rivals too, and their end is saved before it is answered. The test is "a kept one that the pool lacks is replaced only by a better, and then for good" in `ordo/test/accepted.test.ts`.

A second reader's [power cuts](journal-damage.md#in-ordo) in Ordo's journal brought back no record whose replacement had been confirmed.
