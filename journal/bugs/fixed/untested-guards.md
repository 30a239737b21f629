# `untested-guards`: checks that no test would have missed

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** 80 mutants survived the tests. Two more were made by hand, and survived too: a proposal's signature went unchecked, and votes of two different sets counted as an offence.

**Cause.** The code was right, and nothing tested it.

**Fix.** The lists of survivors, `kestrel/mutations.txt` and `runtime/mutations.txt`, no longer have an open one: each has gained a test, or a reason why it changes nothing.
`FetchingTest.aForgedVoteOfAnyKindCostsItsSenderTheConnection` and the case "two sets" in `runtime/test/slashing.test.ts` cover the other two.

**Not done.** `bin/mutate` has not been run since this round's fixes, so their code may have survivors of its own.
