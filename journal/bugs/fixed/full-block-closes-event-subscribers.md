# `full-block-closes-event-subscribers`: a full block closed subscribers to its events

**Found by** a tester of the public service, at `5d4a5efb`.

**How it showed.** One block of 2,000 transfers closed 74 of 150 subscribers to `System.Events`.

**Cause.** Each kept its own copy of the last value, out of a budget of 64 MiB, and was closed when a value outgrew that.

**Fix.** A subscriber keeps only a hash of each value, and pays only for its keys, once. A large notice is encoded once, and counted once however many have yet to read it.

**Cost.** A hash of each watched value at each head. That was not timed.

**Test.** `WatchedValuesTest.aValueThatGrowsEndsNoSubscription`.
