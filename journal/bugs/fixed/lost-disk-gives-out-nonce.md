# `lost-disk-gives-out-nonce`: keepers give a node's copies back

**Found by** a tester of clients, on real nodes of both. It broke P33 and P34.

**How it showed.** A wallet had 2,570 accepted transactions waiting when its node lost its data folder. Once that had caught up, it gave 52 as the next nonce. A transfer took it, and the accepted put of that nonce never ran.
It needs no backlog: one payment that waits for funds is offered by no pool, so gossip never brings it back.

**Cause.** A peer kept the second copy ([`one-copy`](../open/one-copy.md)), but it could be any peer, and it never handed the copy back. Nor was a copy made again when the peer lost it.

## The design

It is in [spec/interfaces/copies.md](../../../spec/interfaces/copies.md). Each transaction still has one keeper. Before the answer, the node writes that keeper's name in a list outside its data folder, with a new random stamp that it has first saved beside the journal.
Data that lacks the list's stamp is old, and only then does the node ask its listed keepers, all of them. A keeper leaves the list when nothing open relies on it. When a keeper's connection ends, all that it held is sent to a keeper again, which covers a restart, a lost disk and a keeper that is gone for good with one rule.

## What else was considered

Only the first was built. The shares are arithmetic, for 30% of nodes down at random.

| Option | For | Against |
|---|---|---|
| Answer 4005 for five slots after a start | No new message. The tester's case passed, in one run | It only gives gossip time, so it misses a payment that waits for funds. Every new node refuses wallets at first |
| Three fixed keepers. Write to two, and read from two at every start | No stamp. It also covers a machine that is rolled back whole | Three times the copies. Two of three are down for 22% of nodes, which then answer only at finality, and give no nonce after a plain restart. Replacing a keeper means moving the whole backlog first, and one refused transaction blocks that. A node whose keepers left while it was off needs an operator, though its disk is sound |
| Write to all of three, read from any | A restart is blocked for only 2.7% | Each answer waits for the slowest, and the same backlog must be moved before a keeper counts |
| Keepers chosen by the sender's address | Any node could answer for any account | Dials to every validator, and a handover at each election |
| A second journal outside the data folder, and no messages | By far the simplest, and it waits for nobody | Clients' bytes, without a small bound, on the disk of the signing mirror. Nothing is left if the machine is lost, and a keeper's lost copy is not made again |
| One keeper for each, read from all listed, and only if the data is old (chosen) | Still two copies. A plain restart asks nobody, and any peer can take over at once | Two more syncs for each batch of answers. A node that loses its data while a listed keeper is away waits for it, as it must: that holds the only copy |

Wrong turns, before any code:

- **A counter in place of the stamp.** A crash between the two writes, and then two restores, can make different histories reach the same count. A random stamp, saved with the one before it, cannot be mistaken.
- **A stamp that changes only each second, or is not synced.** That misses a backup taken just before the last payment, which is the very case that a test stages.
- **Asking a keeper for all that it keeps,** so that no name is needed. Transactions that wait for ever would spread to one more node at each loss.
- **Pages by sender and nonce, with each claim attached.** Once a record kept all its rivals, nothing vanished between two pages, so hashes and bare bytes do. A keeper is then trusted for nothing but completeness.

The author of Ordo's side found two holes in the first text. A recall with no list left nobody listed, so a second loss asked nobody. And damage to the journal was forgotten if the node restarted during the recall, so the stamps are now erased when it is found.

## Smaller decisions

- **A keeper is its identity or its address.** One that loses its data folder has a new identity, and would otherwise be awaited for ever.
- **The node's name is not its identity,** for the same reason. With named keepers it comes from the settings, so that a new machine needs nothing else.
- **A keeper takes a payment that waits for funds,** which it would refuse from a client. Otherwise the one case that needs a copy most could never get a second. Such a copy costs its sender nothing, so it gets only the room for nonce gaps.
- **Full nodes come first,** so that validators do not journal others' payments beside their signing logs, nor boot nodes the whole network's. The cost is that a dialled stranger is likelier to lie than a member. Named keepers are the cure.
- **The list lives in the mirror's folder.** The packaged service cannot write in its home, but already names a mirror, so it needs no new setting. A list that cannot be written stops nothing: clients are then answered at finality.
- **Older peers** get the plain Keep, and only while no newer peer is connected. If their word counted beside a silent keeper, the promise would lapse unseen.
- **What nobody waits for backs off as a whole.** A keeper stops reading a peer that it refuses 500 times a second, so a backlog that it has no room for would have kept new payments from their copies.
- **The recall has no deadline.** Noting the highest `last_block` would end it once all had expired, but not for a transaction with no era, so an operator's way out is needed anyway.

## Cost

`node checks/dist/bench/acceptance.js 1000`, on 32 cores of an AMD EPYC that other tenants also used, three runs of each in turn. Before is `f91039d7`, which has the new records and the old copies. After is `6a3ea399`.

| | Before | After |
|---|---|---|
| Time to the answer, median | 12.5, 33.3, 8.5 ms | 26.1, 18.6, 15.4 ms |
| The same, p99 | 82, 130, 68 ms | 119, 72, 81 ms |
| The node's CPU for each payment | 1,541, 1,557, 1,420 µs | 1,523, 1,583, 1,449 µs |
| The keeper's | 959, 913, 966 µs | 991, 1,004, 995 µs |

So the answer probably comes about 7 ms later, which is inside the noise of these runs, and the keeper's CPU rose by about 4%. Gossip does not wait for the answer. A slow disk was not measured: a batch now takes four syncs where it took two.

## Where the stamps are

Kestrel first kept them in a file of their own, and erased that if it found both files of the journal damaged. That missed a cut of both between the same two entries: they looked whole, so the node asked nobody and gave out a nonce that it had accepted.
Saving the journal's length beside the stamp would have shown the cut, but a rewrite changes the length, and a power cut between the two writes would have begun a needless recall.
So a stamp is now an entry of the journal, the last of the write that it stands for, and counts only if its file is intact up to there. Nothing is erased, and a batch takes three syncs.

## Tests

`LostDiskNonceTest` and `KeepersTest` have a case for each rule. With no recall, 9 of the first one's 12 cases failed; with no new copy after a keeper left, 2; and with a stamp that never changed, 1. `KeepersUnderFaultsTest` runs whole nodes, one task at a time, under cuts of power and links, with old and lost data. `checks/bugs/cases/lost-disk-gives-out-nonce.ts` plays a lost disk and a lost copy on both clients, each with the other as keeper.

## Three holes that a second reader found

| Hole | Options | Chosen |
|---|---|---|
| A page did not say whose it was, so one that came twice could answer for a second name at the same keeper | One name for each connection, which needs a reconnection; or the name in the page | The name. It also deletes the rule that read one name at a time |
| A caller's Hello may give `127.0.0.1:30333`, which at this node means this node, and that ended the recall | Believe only dialled addresses, so that every caller that lost its identity needs an operator; or never take the node itself for a keeper whose identity is listed | The second |
| A keeper took an outbid payment only beside another of the same node. So one that was replaced through another node was never copied again | Take it if the rival has a higher tip; or always | Always. The condition guarded nothing, since anyone could first put its name on the pooled rival. The room still bounds it |
