# `false-1010-after-upgrade`: a valid call was refused for good

**Found by** reading, and then shown on real nodes at `5d4a5efb`.

**How it showed.** A node whose link stalled just before an upgrade answered 1010 `malformed` for the new program's call. The same bytes were then finalized.

**Cause.** R3.1 spared `malformed` and `fuel` its rule 1, since only an upgrade could change them.

**Fix.** They too need a finalized block of the request's slot. Since they nearly always last, the answer waits up to 2U for that block, on every preset.

**Cost.** Such a refusal can take a slot. A node whose wall clock is slow can still give it too soon.

**Test.** `LateRefusalTest.whatIsMalformedIsRefusedForGoodOnlyByANodeThatKeepsUp`.
