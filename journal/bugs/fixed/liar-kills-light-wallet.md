# `liar-kills-light-wallet`: a huge header ended the wallet's process

**Found by** a tester of the light clients, at `5d4a5efb`, on real processes. Rank 2.

**How it showed.** A genesis header with 30 million items made Node.js abort for want of heap.

**Cause.** The library decoded a header before it could check its hash, with no bound but 64 MiB.

**Fix.** An answer has at most 40 MiB and 250,000 values, counted before it is parsed. A header and a justification are measured against E4 and F7 before they are decoded (L6).

**Cost.** `storage` can prove a value of at most 20 MiB, where it was 32.

**Test.** `light-misled.test.ts`.
