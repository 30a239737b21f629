# `stock-nonce-replaces`: polkadot.js was given a nonce that the node had accepted

**Found by** a tester of clients, in plain use. Rank 2; it breaks P33 and P34.

**How it showed.** Two calls of `signAndSend` with `nonce: -1` came within one block. Both succeeded, but a transfer took the place of a put, and of two equal payments one was paid.

**Cause.** That library asks the query `AccountNonceApi_account_nonce` where a program has it, and not `system_accountNextIndex`. A program knows of no pool.

**Fix.** When that query names no block, Kestrel answers with the next nonce of R1.1. Ordo serves no queries.

**Cost.** For that one query, naming no block is no longer the same as naming the head. A library that reads the nonce from a block still counts nothing that waits, as on any chain, and the guide now says so.

**Test.** `RpcMethodsTest.theQueryThatAWalletAsksForItsNextNonceCountsWhatWasAccepted`.

**A later tester** ran the script again on real nodes, and all six transactions were finalized. That query also gave 4005 while the nonce was contested.
