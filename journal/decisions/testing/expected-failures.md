# An expected failure names its assertion

**Found by** a reader of the tests, at `5d4a5efb`.

**The problem.** A case in `checks/bugs` that crashed, stalled or ran out of time was skipped, even if its bug was mended. Any failed assertion counted as a test's known bug, and in Node any exception did. So three simulated replays would have reported a second signature as "failed as expected".

**Choice.** Each mark has words of the one assertion that it excuses: `failsWith` in JUnit and in a case, and the text after the colon in Node's `todo`. All else fails the run, for open bugs too. There is no longer a state of "not staged".

A marked test that passes is listed, and does not fail the run. Some open bugs depend on a race, so that would be a test that fails now and then.

**Tests.** `KnownBugTest`, and three in `runner/test/run.test.ts`.

**What a case does not look at.** A node's crash failed a case only if that later asked the node for its status, and only one open case listened for signatures.
Now any process that ends unasked fails its case, and each open case has a peer that listens for second votes and seals. Mended cases have no such peer, since several count a node's peers.
