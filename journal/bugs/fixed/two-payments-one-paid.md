# `two-payments-one-paid`: two commands said "Done" for one payment

**Found by** a tester of clients.

**How it showed.** The tester ran `kestrel validator transfer` twice with the same words: at once, or the second through a node that was cut off. Both said "Done, in block 5", and one payment was made.

**Cause.** Both runs were given the same nonce, and Ed25519 then gives the same bytes. Each took the one transaction for its own.

**Fix.** A command that sends adds a random tip of under 2^22 units, so the two are rivals. The loser fails, either because the node refuses it or as soon as a finalized block has used its nonce.
With `--offline` the user names the nonce, so signing again still gives the same bytes.

**Cost.** Up to 0.000005 TSR for each command, which is about 2% of a transfer's fee. Two runs that share a nonce pick the same tip once in four million times.
A random signature would cost nothing, but our library has none, and we did not want arithmetic of our own on secret keys.

**Test.** `SubmissionTest.twoEqualPaymentsWithOneNonceAreNotBothCalledDone`.

**A later tester** ran both cases again on real processes, twice each. Each time one command said "Done", the other failed and said why, and one payment was made.
