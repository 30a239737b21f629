# `rust-template-spoils-total-issuance`: the Rust template leaves the total issuance wrong (open)

**Found by** a tester of the program, at 4ade88f4.

**How it showed.** Under the template fees were burned, and the total stood still. Back on the shipped program it stayed 0.01 TSR too high, in 2 runs of 2.

**Cause.** The template writes neither the total nor `LastBlock`, and a census begins only if that names a version below 6.

**A cure to try.** Have the template remove the total, and begin a census whenever `System.Number` is not the parent's.
