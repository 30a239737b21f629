# `rehearse-refuses-same-version-substitute`: the best substitutes could not be rehearsed

**Found by** a tester of the operator's tools, at `c66272a4`. Rank 3.

**How it showed.** In a halt, the guide's `rehearse` refused the earlier program, and one with the running version. Only the second [changes no answer about a final block](../open/substitute-changes-final-answer.md).

**Cause.** It took every program for an upgrade, whose version must rise.

**Fix.** The guide's command says `--substitute`. Any version is then rehearsed, but for the running one with other metadata, which clients would misread.

**Not chosen.** Allowing that always. An upgrade whose version was not raised would then pass, though the chain refuses it.

**Test.** `ProposedProgramTest.onlyASubstituteMayKeepTheRunningVersionAndOnlyWithItsMetadata`.
