# `archive-denies-payment-from-block-one`: a search denied what it had yet to read

**Found by** a tester of reads, at `5d4a5efb`.

**How it showed.** An archive that had just joined gave `{"searchedFrom":1,"searchedTo":0,"found":null}` for a finalized payment.

**Cause.** `tessera_findTransaction` passed on whatever range its index had.

**Fix.** It answers 4005 while it has found nothing and its index ends below F.

**Cost.** An error in place of an answer, for as long as indexing lags by over 16 blocks.

**Test.** `SendingAgainTest.nothingIsRefusedForGoodOrDeniedWhileTheSearchLagsBehindFinality`, which fails without the fix.
