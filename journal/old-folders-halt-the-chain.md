# `old-folders-halt-the-chain`: old data folders on over a third stopped finality for good

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** Two of four validators came back with an old `data` folder, beside intact mirrors. Blocks went on, and nothing was finalized again.

**Cause.** A log that was behind its mirror became untrusted. Only a newly finalized block restores trust (S5), and that needed those very keys.

**Fix.** The mirror is a whole copy of the log (see `mirror-ignored`), so the log that takes it up is the one that a plain restart would find, and stays trusted (S10).
Raising only its floors would not do: a key that had prevoted could then neither repeat that vote nor precommit. An old mirror beside a still older log is now trusted too, which passes make safe (see `restored-machine`).

**Cost.** None beyond those two.

**What is left.** A log that is missing altogether stays untrusted, so over a third of those in one stall still need `history trust`, which is now safe beside an intact mirror.
A vote for a block that only the lost folders held still needs `history skip`.

**Test.** `OutageStoriesTest.oldDataFoldersBesideIntactMirrorsDoNotHaltTheChain`, and `SignerTest`. Four tests that expected an old log to be untrusted now expect it to equal the latest.

A second reader tried old folders and old mirrors in the runs of `restored-machine`, with no halt and no second vote, and found those four tests as strict as before.

**It is back in part.** A folder from before its key's last admission is untrusted again, since [it cannot be told from a replaced machine's](shared-mirror-seals-twice.md).
`TermsTest.aDataFolderFromBeforeTheLastAdmissionStaysTrusted` is expected to fail.

## In Ordo

An old log now takes up its mirror and stays trusted, unless the two have different votes in one place. `ordo/test/folder.test.ts` shows both. Two tests that expected such a log to be untrusted now expect all that it had signed to be back.
`ordo/test/network.test.ts` ends a stall with such a log. Its older test, in which a rolled-back log must not end one, now loses the mirror too.
