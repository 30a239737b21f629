# `overdue-requests-keep-drafts`: silent strangers could pin half-built bodies in a Kestrel's heap

**Found by** a tester of Kestrel's fix for [`slow-link-never-catches-up`](slow-link-never-catches-up.md), in two of two runs on real nodes. Rank 3.

**How it showed.** A faulty author sealed headers with no body. Eleven strangers announced each with 1.9 MB of made-up transactions and one gap, and never answered for the gap. They pinned 200 MB of heap in four minutes.

**Cause.** That fix kept the last 16 requests that were given up at each peer, for as long as the peer stayed. Each request for a block's missing transactions held a half-built body.

**Fix.** Those requests are forgotten after 20 s, as before that fix.

**Cost.** Missing transactions that come later than that are dropped, and the body is fetched whole.

**Test.** `FetchingTest.aHalfBuiltBodyIsNotKeptOnceItsRequestIsGivenUp`.

**A later tester** saw the 11 strangers leave the heap level at under 60 MB, in one run of 90 s.
