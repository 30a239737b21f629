# `subscription-ids-reused`: a wallet's balance went stale after a reconnection

**Found by** a tester of the clients and connectors. Rank 2; it breaks P20.

**How it showed.** After a node restarted, polkadot.js stopped watching one account, and so cancelled its subscription to another. After two restarts, dedot's subscriptions fell silent by themselves. Each showed an old balance, and no error.

**Cause.** Both nodes numbered each connection's subscriptions from 1. Both libraries keep ids across a reconnection, since Polkadot's are random. The spec was silent.

**Fix.** R2 now says that an id never comes twice. Each node begins a connection's ids with 64 random bits.

**Cost.** Each notification is about 16 bytes longer.

**Tests.** `RpcServerTest.aSubscriptionsIdDoesNotComeAgainOnAnotherConnection`, and "no two connections are given the same subscription id" in `ordo/test/rpc.test.ts`. Each failed without the fix.

**A later tester** restarted a real node of each client under polkadot.js, and dropped dedot's connection to a Kestrel twice. Every balance stayed right.

**A later tester** ran the polkadot.js wallet that first showed this against a real Ordo that was restarted. Its other subscription went on.
