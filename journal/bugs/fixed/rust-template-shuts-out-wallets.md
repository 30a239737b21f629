# `rust-template-shuts-out-wallets`: five of nine stock wallets could not pay

**Found by** a tester of the program, at `5d4a5efb`.

**How it showed.** Under the template, polkadot-api could send nothing, and an ECDSA account could not spend with any library.

**The cause.** That library asks the program for a nonce and a verdict through `state_call`, and the template had no queries. It also read every signature as 64 bytes, and the build made no stub for the ECDSA check (H7).

**The fix.** The template has both queries and the third scheme, and the build makes the stub. It needs no `Tessera_identify`, since its transactions have the usual layout (X7).

With only that, all nine payments ran, but polkadot-api threw after each, since it found no event. A wallet might have paid again. So the template also writes each transaction's outcome.

**What it cost.** A node of `25bae47e` knows no stubs, so it falls out at the first ECDSA payment, as under the shipped program.

**The test.** In `checks/clients/rust.test.ts`, polkadot-api pays from an ECDSA account, and is told that it succeeded.
