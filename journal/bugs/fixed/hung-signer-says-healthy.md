# `hung-signer-says-healthy`: a signer whose disk hung said that it was healthy

**Found by** a tester of the operator's tools, on real processes. Rank 3; it breaks P57.

**How it showed.** The mirror's file system was frozen. For 40 s the signer signed nothing, and `/health` was 200.

**Cause.** The page served the last status, however old.

**Fix.** After 5 s with no step it is `stuck`, with 503. Its gauges still show the last status; its nodes' `no_signer` raises the alert.

**Cost.** A signer that is only slow for 5 s gives 503 too.

**Test.** `KestrelNodeTest.aSignerOutlivesADamagedChoiceAndSaysWhenAReadHangs`.

**A later tester** froze a real signer's mirror for 40 s. It gave 503 and `stuck`, and was healthy and signing 20 s after the thaw.
