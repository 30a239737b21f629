# `unread-log-stops-duties`: a log that nobody read stopped a validator

**Found by** a review of `7cca5b06`. With standard error on an unread pipe, a thread that logged was stuck at line 980. The threads that import and sign both log.

| Cure | Verdict |
|---|---|
| Logback's `AsyncAppender` with `neverBlock`, as the review proposed | It does not count what it drops. And a failing process prints its last words straight to standard error, so it would hang there and never be restarted |
| **A queue in place of `System.err`, in `run` and `signer`** | Chosen. It covers the log, those last words and any library's prints, and keeps their order. Short commands still wait, and lose nothing |

`LogQueue` holds 4 MiB, drops whole lines beyond that, counts them, and logs the count once it is half empty. An exit waits up to 2 s for it.

**Cost.** Lines that are still queued are lost at a SIGKILL, or when the JVM exits for want of heap. The JVM's own messages go to standard output, which is not covered.

**Tests.** `LifetimeTest.aLogThatNobodyReadsStopsNoThreadAndLaterSaysWhatItLost`, and the one after it.
