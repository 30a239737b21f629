# `outage-drops-accepted-payments`: one node's outage made others drop payments that they had accepted

**How it showed.** A sender gave its first payment to a node that then went down for 256 blocks. Other nodes dropped its later ones, though they were nearly empty.

**Cause.** R5 let a transaction go after 256 blocks behind a gap, or 64 of refusal, whether or not the room was needed.

**Fix.** Both cases now apply only while room is short: a quarter of it is in use, or the address could add no more. No address is refused before then, so those who fill the table gain at most that quarter.

**Cost.** Transactions that never run can hold a quarter of the room for 8,192 blocks, and each sender's first is validated at every head.
A payment is still let go after 8,192 blocks, or after 256 in a flood. Only refusing all that is behind a gap would close that, and wallets' payments do arrive out of order.

**Test.** `KeptTest.whatWaitsForAnotherNodesTransactionIsKeptWhileThereIsRoom` and `whatCannotPayIsKeptWhileThereIsRoom`.

**A second reader** showed what is still open, with strangers who hold a quarter of the room. The expected failure is `KeptTest.whatWaitsForAnotherNodesTransactionIsKeptHoweverShortRoomIs`. No fix was tried: keeping them longer would let strangers hold that room for free.

## In Ordo

Ordo let one go after 256 blocks behind a gap, or 64 of refusals, however much room it had. It now does so only when room is short (R5). That costs a look at each such transaction at each head, for up to 8,192 blocks.
The test is "while there is room, one behind a gap outlasts another node's outage" in `ordo/test/accepted.test.ts`.

Since R5 was amended again, it lets none go for want of room. The test is "one that is refused, or follows a gap, is kept however short room is".
It replaces the test of those two counts, and the test that they start again is now about the count of 8,192 blocks.
