# `indexer-misses-second-event-page`: stock clients miss events past 2 MiB

**Found by** a tester of applications, at `5d4a5efb`.

**How it showed.** On the fast preset, one chosen block stopped Subsquid for good, and hid 288 transfers from polkadot.js.

**Cause.** The program puts the rest in `System.MoreEvents`. The fast preset doubles a block, and not the page.

**It is open,** with no attempt and no test. It needs a change to the program.
