# Pinned peers, and dials that say why they failed, in Ordo

*2027-01-08*

Three faults showed when a validator was put behind full nodes of its own. A full sentry had no place for it, the sentry listed its address to others, and a node with no peers never said why.

## What Ordo does

| Rule | How | Instead of |
|---|---|---|
| A pinned peer always has a place | It is left out of the list that every count and every eviction works on | An exception in each of the five places that close a peer. One would be forgotten |
| It is dialled for good | The count of "insistence" that keepers already use | A second dialling loop |
| It is never listed | Its Hello's address is not learnt, and a pinned or reached address is marked hidden | Hiding whatever its Hello names: a pinned peer could then hide any other node |
| A barred address does not shut it out | With pins, the bar applies after the handshake | Barring at `accept`, where the identity is not yet known. The cost is a handshake for each barred caller, in the strangers' share of the thread |

## A name with two addresses

Node tries each address of a name by itself, but not when the socket has a source address, and Ordo gives one whenever it listens on a single address. So such a node dialled the first for ever.
Each dial now takes the next address of the sorted answer. That costs one back-off, at most 4.5 s, for each dead address, and the rule on private addresses is applied before any connection.

## The log line

Only boot nodes, pins and keepers are reported, each reason once until that address has led to a peer. Anyone can tell a node of addresses, so reporting those would let a stranger fill the log.

## A keeper's address that leads back to the node

The recall used to end there, which could give out a nonce twice. Making it wait was not enough: the dialler never called an address again once it had led to the node itself, so the wait would not have ended when the keeper came back.
