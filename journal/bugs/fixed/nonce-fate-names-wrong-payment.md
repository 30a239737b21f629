# `nonce-fate-names-wrong-payment`: the index named another payment for a nonce

**Found by** a tester of agreement, at `5d4a5efb`.

**How it showed.** An ECDSA account paid six times, and the council then enacted a program with no `Tessera_identify`. A Kestrel that replayed the chain named payment 2 for nonce 0, on which the guide's recipe pays again.

**Cause.** The index named an old block's transactions with F's program. And X7's usual layout skipped 65 bytes for every signature, where ECDSA has 66.

**Fix.** A block is named by its parent's program. If that state is gone, the oldest state serves, but only if the block has an inherent, and no upgrade mark or substitute lies between. Otherwise it gets no entries, and the answer is 4002.
The index has new keys, so what earlier versions stored is deleted and built again.

**Not chosen.** Checking the name at each question needs no rebuild. But a pruned node could then not answer for blocks that it had indexed rightly, once an upgrade was 256 blocks old.

**Cost.** One rebuild after the upgrade, during which old nonces get 4005. It was not timed on an archive. A node that has pruned, or joined, answers 4002 for blocks that it indexes from before an upgrade whose states it lacks.

**Test.** `NonceIndexTest`: all five cases fail with the old naming.
