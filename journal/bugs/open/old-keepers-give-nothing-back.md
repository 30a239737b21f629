# `old-keepers-give-nothing-back`: peers of `25bae47e` cannot give copies back (open)

**Found by** reading, when keepers were designed.

**How it shows.** A node whose peers all run `25bae47e` accepts a payment, and loses its data. It can then give that nonce out again, though the peer still keeps and offers the payment.

**Cause.** That release has no message for giving copies back, and does not save whose they are.

**Why it is left.** No new code can make an old peer answer. Refusing payments until a newer peer is there would make the first node of a rolling upgrade useless to its clients. The node copies everything again as soon as it has a newer peer (N15.1).

**Test.** `ordo/test/copies.test.ts`, "a payment is accepted only once its node could get it back", is expected to fail.
