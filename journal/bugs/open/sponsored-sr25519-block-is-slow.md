# `sponsored-sr25519-block-is-slow`: a block of sponsored sr25519 calls is slow in Ordo (open)

**Found by** a tester of the program, at 4ade88f4.

**How it showed.** A full block with 4,000 such signatures, none of them pooled, took Ordo about 1.9 s, against 0.25 s for transfers. The bound is five times. Kestrel took 0.3 s.

**Cause.** Version 6 doubles the signatures that a block can hold, and each takes Ordo nearly half a millisecond.

**A cure to try.** Check them on several threads, and add such blocks to `bin/attack costly-blocks`.
