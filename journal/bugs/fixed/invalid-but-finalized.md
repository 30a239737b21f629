# `invalid-but-finalized`: the watch of a finalized payment ended as invalid

Seen in Ordo. It breaks P37, and a wallet that believed it would pay twice.

**Found by** a tester of the clients and connectors.

**How it showed.** A node with 6,000 kept payments was killed just after F had moved by over 32 blocks, or was given a copy of a newer chain. Wallets sent the same bytes again with a watch. 20 of 20 were told `ready` and then `invalid`, and all were in the finalized chain.

**Cause.** A start looks for kept transactions in only 32 blocks below F. One that was deeper was loaded as waiting. The review then saw that its nonce was used, and took that for a rival's doing.

**Fix.** When a kept transaction is sent again, the node first asks whether its nonce is used at F, or it has expired there. If so it lets it go, and answers as for one that it does not keep, which is 1010.
So every watch begins while its transaction is in no finalized block, and the node sees each block that is finalized afterwards.

**Cost.** One call of `nonce` for each kept transaction that is sent again.

**Test.** "a record that is older than F gets no watch, since its own block may be final" in `ordo/test/accepted.test.ts`.

**A later tester** ran the script again on a real Ordo with 6,000 payments, once with the kill and once with the copied chain. Each time all 20 wallets got 1010, and none got a watch.
