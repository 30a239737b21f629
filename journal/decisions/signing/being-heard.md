# A key resumes only once it has been heard

## The problem

A key took 2T of silence for proof that it had no twin. [Twins behind sentries](../../bugs/fixed/hidden-twins-sign-twice.md) heard nothing because nothing of theirs got out.
They still resumed, since a Challenge takes another way than a heartbeat, and its fold made the head fresh. Delivery is now mended, but an older or a faulty sentry can still do the same.

## The options

Only the last was built.

| Option | Against it |
|---|---|
| A resumed key seals only on a chain that counts its claim | After a restart of all, nobody could seal the first block |
| The same, unless the head is older than `LEASE` | A faulty author keeps the head recent and echoes no claim. No honest key would ever seal again |
| The same, or by a roll that lists its claim | Rolls would have to go on for keys that vote, and nodes of 0.2.0 suffer from rolls. It leaves votes alone |
| **A key resumes only if a value of its own heartbeat is in the head's echo, or in a roll** | Chosen. It stays silent until then, which is just what makes a maker list it. So no author can withhold the evidence, and it covers votes too |

A roll of the node's own proves nothing of its other keys, and a hidden validator with 180 of 600 keys is the maker three times in ten. So such a roll counts only for its maker. A node with over f members is exempt, since it might otherwise wait long for another maker.

Two twins that have both been heard may still fail to hear each other. That remains [`twin-heard-too-late`](../../bugs/open/twins-out-of-earshot.md).

## What it costs

A node with several keys, and at most f, may wait for the next maker. A key that only a fold had made fresh waits for the next block or roll.

The wait to seal [now also counts from the start](../../bugs/fixed/restored-machine-seals-again.md). Tests that demanded an earlier seal allow that wait, and `ComingBackTest` and S5's vectors assert that none comes sooner.

## How it was checked

`SiteStoriesTest` loses the twins' heartbeats at their sentries. Without the rule both voted in 4 of 4 tellings, and with it in none.
