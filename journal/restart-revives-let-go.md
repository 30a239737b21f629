# `restart-revives-let-go`: a restart brought back payments that had been replaced or had expired

**How it showed.** A payment was cancelled by a replacement, and told `usurped`. After a restart it was finalized, and the cancellation was lost. Expired payments came back too, and held their nonces.

**Cause.** The journal recorded only acceptances, and was rewritten only when it had grown.

**Fix.** The journal now records each transaction that is let go with its nonce unused, and each one's last block. The pool collects both kinds of change under its lock, so a replacement and what it replaced share one sync, before the client is answered.
`accepted export` reads the same records.

**Cost.** A record of 54 bytes for each, and a sync after a block at which some expire. A replaced transaction can be accepted again only once in ten blocks, or a client could have it written without end.

**Test.** `TransactionJournalTest.aRestartDoesNotBringBackWhatWasReplaced` and `aRestartDoesNotBringBackWhatHasExpired`.
