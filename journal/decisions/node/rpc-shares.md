# A share for each address

*2027-01-05*

A review sent batches of a thousand `state_call`s on 120 connections from one address, and another client waited 15 s. [Turns](serving-crowds.md) went to connections, which are free,
and a batch was never interrupted. The same review had 1.5 GB written in 36 s to the disk that votes use, with transactions that pushed each other out and never paid.

## Time

| Option | Why not, or why |
|---|---|
| A limit or a price for each method | Every new method needs one, and the cost of `state_call` is whatever the program does |
| A rate for each address | It slows an honest heavy client on an idle node, and needs tuning for each machine |
| A free worker serves the address that has had least time | Chosen. It measures the work itself, has no setting, and gives an address that is alone everything |

A batch is now answered one call at a time. A half-answered one holds memory, so its address finishes it before beginning another.

## Tables and disk

[Accepted transactions](accepted-means-kept.md) cannot be evicted, and subscriptions should not be, so fairness must come at admission. An address may hold no more than it leaves free,
as ports share a switch's buffer. By that rule alone, 18 addresses that come one after another would leave nothing, so an eighth is kept for addresses that hold very little.

We first planned a rate of bytes for the disk, and found that we needed none. A transaction is written only when it takes room in the table, and gives the room back only
when its nonce is used or many blocks have passed. One that is replaced keeps its room for ten blocks, or replacing would be a way round. (It was 64, until [a flood that signs again](../execution/fees-in-a-flood.md) used up the share.)

A proxy is one address. We do not read `X-Forwarded-For`, which anyone can send.

## What that left open

**Notices.** One thread told all subscribers in a row, so one address could have it read 57,000 keys before the next was told. Giving that work to the RPC workers would have reused their fairness,
but a notice would then wait behind its own address's requests. The thread now serves the address that has had least of its time, and begins again at each head, so whoever watches too much falls behind alone.

**Room.** Addresses are cheap. About 130 could fill the table with transactions behind a transfer of all that an account has, for one fee each.

| Option | Why not, or why |
|---|---|
| Let go of what cannot pay when the table is full | A table's size would again decide what is kept |
| A share for each sender as well | Accounts are as cheap as addresses |
| Check that a sender can pay for its whole run | The host cannot read a transaction, and the first may do anything |
| Reserves for small transactions that are near to running | Chosen. A sender's next transaction is the one claim that is proved: it pays, or a rival does |

A reserve for those alone would hold a wallet to one payment a block, so another comes before it, for runs of up to 16. That one can be filled, with about 1,100 accounts.
We thought 16 enough, until `table-squat` had the busiest honest sender refused, at 19 payments a block. A longer run would only make the reserve cheaper to fill. So there is a third, in which an address earns two places with each fee that it pays.
Writing the test showed a worse fault: a run that turned out unpayable was moved into the room behind nonce gaps whether it fitted or not, so one address could close that room to all.
