# What a full pool keeps

**Problem.** A transaction pays only when a block holds it, and the first pool ranked by a tip that might never be paid.
134 large transactions behind a nonce gap made it refuse a transfer that tipped 5,000 fees, and cost nothing. One account
that emptied itself, with 4,100 transactions behind that, left three blocks in a row with no honest transfer.

**What a tip proves.** Behind a gap it proves nothing. In a run of ready transactions only the first is sure to be paid,
since it may empty the account. The program is opaque, so the pool cannot add up what a sender spends.

| Option | Why not, or why |
|---|---|
| Execute each run in order as it arrives | Replacing the first transaction voids the work, and the attacker chooses when. Not built |
| Cap each sender's bytes | Accounts are nearly free, so eight senders do what one did. Not built |
| Equal shares, ignoring tips | In a real overload nobody could pay to get in. Not built |
| Tips decide, but only among senders that hold about the mean or more | Chosen. To squeeze a wallet, an attacker must lower the mean with many ready senders, and each of those pays a fee |

**The rules.** A transaction weighs its length, but at least an equal part of the pool, so one figure bounds count and bytes.

1. What is behind a gap may fill a quarter of the pool, and goes first. Tips are ignored there: a gap that has stood for
   three checks goes first, then a sender that has had nothing ready, and among equals the sender that holds most. A sender
   that has had something ready, and so pays a fee, may wait ten checks, because a nonce that went astray is offered again
   only after five slots. Without that rank, ever new small senders pushed out the accepted end of a wallet's run.
2. A ready run is worth its lowest priority. The cheapest run loses its last transaction, and the largest among equals.
   A sender that holds less than the mean, rounded down to a power of two, is spared and is let in at any priority.
3. The n-th replacement for a nonce must add n tenths.
4. The builder passes over a sender after one refusal, unless the nonce was merely used, which happens when the pool is a
   block behind. After each block the pool checks the next transaction of every sender in it, and drops the run if
   that cannot pay. Every node does so, and not only the author.

**Measured** on three local Kestrels with 6 s slots and default settings, on a busy machine. A wallet sent 4,000 untipped
nonces, shuffled and through all three nodes, and each slot sent what was missing again, in order. Two blocks are the least
that can hold them. The old pool had one run of each spam, and the new one two.

| Spam | Old pool | New pool |
|---|---|---|
| None | Not run | 2 slots, no refusal (one run) |
| 320 funded senders offer 16,500 small and 140 large transactions behind gaps | 4 slots; 3,999 refused at first | 2 slots, no refusal |
| Each slot, 8 accounts tip 50 fees to empty themselves, with 33 MB behind that | 3,447 in blocks after 8 slots | 4 slots; 2,456 and 5,011 refusals |

The last row is a miss. While the pool is full of ready transactions, a nonce that arrives early is refused, with the
nonce to send first.

**A wrong first try.** The builder was first handed the whole pool in order, so that no number of refusals could leave a block
short. Ordering 65,536 transactions took 110 to 212 ms under the pool's lock. It now draws a block's worth at a time, and the
first draw took 24 to 41 ms. Both are first calls, before the JIT, on a machine with more work than cores.

**Ending a watch.** "invalid" used to mean that the head refused a transaction, and some were finalized after it. Now, when
the head's chain has used a nonce for a rival, the pool notes the head's number. It says "invalid" when that block is
finalized, and tries the transaction again if the block is retracted. This reads no old state, so it does not matter how many
blocks are finalized at once. Everything else that the pool lets go is "dropped": what expires or cannot pay, what has waited
256 blocks behind a gap or 1,024 in all, and what does not fit the bounded room for such notes.
