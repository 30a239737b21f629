# `rust-template-spoils-total-issuance`: the Rust template left the total issuance wrong

**Found by** a tester of the program, at 4ade88f4.

**How it showed.** Under the template fees were burned, and the total stood still. Back on the shipped program it stayed 0.01 TSR too high, in 2 runs of 2.

**Cause.** The template writes neither the total nor `LastBlock`, and a census begins only if that names a version below 6.

**Fix.** Its `begin` removes the total and any census, so the shipped program counts again. A program that was made from the earlier template needs the same change.

**Test.** In `checks/clients/rust.test.ts`.
