# Putting a price on Ordo's inputs

An outside review closed Ordo's pool for nothing, and got "invalid" for a transaction that was then finalized.
The spec was amended (R2, R4, X11, N4, N5, D4). This is how Ordo came to follow it.

## One key for every limit

Limits belonged to a connection, so reconnecting renewed them. Now they belong to an **origin**: the member's
key that a peer proved, or else its address. Turns on the thread, the queue for validation, the pace of
answers (8 MiB a second for each type of request), new short ids and places are all counted by origin.

Test networks put many honest nodes on one address, so most limits are shares and not caps: whoever holds most
gives way when room runs out. For places that was not enough. With shares alone, `bin/attack take-places` kept
24 places from one address, and then shut a newcomer out from the rest of that subnet. So an origin now gets
four places, unless it is this machine, and the largest subnet gives way too. That still left one /24 with 16 places of 25,
so a /24 now gets eight. Trimming it only when others call was rejected: it would redial into the room that this made.

## The pool

Each sender has one run, sorted by nonce. A transaction's **rank** is the lowest priority on the way to it, or below all
priorities if it is not ready: a tip that cannot be reached is never paid, so it buys nothing. Eviction takes
the end of the run with the lowest rank, and building takes the highest ranks. One sender gets a quarter of
the pool, because each transaction is validated alone, and a `transferAll` makes all behind it worthless.

The pool no longer says "invalid" at all. The watch asks for the sender's nonce, at the head and then at F.

## Tips that were passed over

The first guess was the pool's order, or the cap on a peer's refused transactions, which honest relays also used up.
Neither was shown to matter. One Kestrel took untipped transfers and five tipped ones a second, for two Ordo
authors with slots of 2 s. A chance is a block whose slot began a second or more after a tipped transfer was accepted.
These are single runs of 30 s, on a shared machine with a load average of 60 to 130.

| Untipped, a second | Code | Passed over |
|---|---|---|
| 2,000 | Before | 0 of 86 chances |
| 2,000 | New pool, origins in turn | 1 of 89 |
| 5,000 | Before | 635 of 673 |
| 5,000 | New pool, and a second queue for higher tips | 0 of 66 |

So the fault appears when a flood outruns validation: the tip waits in line, and only `validate` can tell its priority.
Turns by origin cannot help when one honest peer relays both. Ordo now peeks at the bytes where today's program
keeps the tip, and gives a higher one a second queue. A wrong guess changes only the order of validation.

## Headers

Ordo used to hunt for the parent of every waiting header, and to drop all of them when there were too many.
Now it seeks and keeps only the ancestors of what a held vote or a connected peer names, so junk costs nothing
once its sender has gone.

Two blocks are taken for each author, slot and rank. A hard cap was rejected: a node that held two wrong rivals
could never have followed the third, which the network chose. So each origin may bring two more a slot, when asked.
Ten addresses turned that into about 110 rivals of 200 during a stall (`bin/attack rival-blocks`). Past 16, a rival is now taken only on
the way to a block that a vote, a heartbeat or a justification names, and the attack gets 16.

## Left

- Two kinds of spam still slowed a wallet, until [the pool was changed again](ordo-overload.md).
- A private address is never barred for an offence, and pays only in turns.
- Callers from many addresses can fill the places that a node would have used for dialling out.
- V8 could check the types in function bodies, and save over 100 lines. It was not tried, since it
  follows a later WebAssembly whose rules for unreachable code may differ.
