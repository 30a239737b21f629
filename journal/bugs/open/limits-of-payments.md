# The limits of payments, and why no node can cure them

Each was listed as a limit, and was looked at again for a cure. These are arguments, and no code was tried, unless a line says so.

## `accepted-payment-lost`

With both disks gone, and the payment offered to no pool, its bytes exist nowhere, and only the sender can sign them again. More copies only raise the number of disks that it takes.

A keeper that lies answers Kept just as an honest one does. No later challenge helps, since it can keep the bytes for as long as it is challenged, and withhold them at the recall. Only a choice of keepers that the operator trusts cures that, and `rpc.keepers` is that choice.
The cases in which an honest keeper had the copy, and was not asked, are mended: see [`keeper-list-rolled-back`](../fixed/keeper-list-rolled-back.md).

## `sufficient-node-one-copy`

A node with a quorum's keys and no peer sees the same whether it is the network's only node, or is cut off. In the first case there is no second disk, so it must accept on one or never.
Answering only at finality gains nothing, since the finalized block is on that same disk alone. A node with `rpc.keepers` is never sufficient.

## `invalid-after-rival-final`

`invalid` says that these bytes can never run, and that is true. It cannot say that the nonce is unused elsewhere: a rival may be finalized while the notice is on its way, however fresh the node's F is. A wallet that keeps the nonce, as the recipe does, is safe either way.

## Equal payments that run once

Two payments with one sender, nonce, era and call are one signed message. On separate connections the node sees just what it sees when one is sent again after a lost answer, which must succeed. Only the sender knows which was meant.

## `dedot-nonce-zero`

dedot replaces a nonce of 0 by the account's next before it signs. The node gets a valid transaction with that nonce, and never sees the 0. The guide's signer checks what was signed, and `paying-once.test.ts` runs it.

## polkadot-api's early `Stale`

The library decides that from its own reads of a finalized block, whose answers may not be changed or told apart by who asks. It opens no watch that a node could delay. `Stale` is true: the nonce is used.

## Peers that all run `25bae47e`

That version keeps a copy, but has no message by which to give it back, and no later node can add one to it. Refusing to accept without a newer peer would shut the first node of an upgrade out. The payment still runs, since the old peer offers it.
