# `halt-drops-accepted-payments`: a halt let accepted payments go

**Found by** a tester of the operator's tools, at `5d4a5efb`.

**How it showed.** Under a program whose `validate` aborts, a payment behind a gap was told `dropped`, and Ordo lost it.

**Cause.** An abort counted as a final refusal.

**Fix and test.** Those of [`invalid-payment-runs-after-substitute`](invalid-payment-runs-after-substitute.md). This variant's own case was not run again on Kestrel.
