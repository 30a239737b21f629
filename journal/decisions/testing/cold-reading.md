# What a cold reading of Kestrel found

Someone who had written none of it read codec, crypto, sandbox, consensus, signer, network, rpc and node against the spec.
They found no way to a wrong root or a second signature. They found ways for one peer, member or client to take
unbounded time, memory or disk. All were Kestrel's, and neither the simulator nor the hostile scenario had tried them.

| Fault | Shown by | Fix |
|---|---|---|
| A node far behind kept asking the peer whose last answer had 256 items. A liar padded its answers, and went back and forth between one true header and an orphan | `HeaderSyncTest`: the honest peer was not asked in 50 turns | A peer is preferred only if its answer raised the tip by 256 |
| Peers were asked for a nearby head in a fixed order, so two silent ones that echoed it could take turns | `HeaderSyncTest`: the third was not asked in a slot | The order is random |
| Before voting, a node persists the headers that held votes name (S3). A faulty member could name new made-up ones every round, numbered so high that F never passed them | `SigningOrderTest`: all 200 were written | Waiting and dead headers are persisted within 4 MiB, and only up to 4,096 above the head |
| Evidence is one file for each offender, but a block that is never executed can announce any keys, and have them equivocate | `BlocksTest` | Only against members, or keys that a valid block announced |
| Forged votes were tabled by a `hashCode` that the forger chose, so each was compared with all the others, on the consensus thread | `UncheckedTest` | They are tabled by BLAKE2b hash. Addresses had the same weakness, and are now ordered |
| Clients that kept asking for status kept the loop's queue from emptying, so timers fired only when a peer spoke | `LoopTest`: under 20 ticks in 1,000 slots | The time is checked after each question |
| A whole message that waited to be decoded or handled counted toward no limit: 32 MiB for each connection | `TransportTest` | It counts toward the 64 MiB, and is not decoded once its connection has closed |
| A batch of 1,000 subscriptions held all their first notifications, of up to 32 MiB each | `RpcServerTest` | They count toward the batch's limit |
| Pongs queued without limit for a client that did not read | `RpcServerTest` | Such a client is dropped when it next sends |
| Storage subscribers each kept their last values, subscriptions were limited only for each connection, and a read proof had no limit on its values | Reading | Budgets for the whole node, and for a proof the limit of a query |
| Requests were worked on after their peer had gone, so asking for witnesses and reconnecting grew the queue that relays blocks | Reading | They are skipped, and witnesses wait apart from blocks |

Each test failed before its fix. The last two rows were not reproduced; their fixes have tests, except the proof's limit.

**Left.** RPC has no quota of processor time: it is for trusted clients, or behind a proxy.

## Two gaps closed

**The address book** was lost at a restart, so a node whose boot nodes were down had to wait to be dialled. The best 128 addresses are now saved as a
Peers message, which needs no new format and brings its own bound. They could all be dead and take 4 s each to fail, so boot nodes are still dialled at once.

**The archive had no start-up cache.** Making one at first run needs a writable folder, which the systemd unit does not give, so `bin/package`
rehearses with the archive's own runtime. It adds 59 MB unpacked. Launch to listening, five tries each on 4 cores of a shared machine at a load of 50:
1.6 to 2.7 s with it, and 3.0 to 4.7 s without. Java refused the first one on a machine with 125 GB, since a default heap above 32 GB changes the size of references.
`-XX:ErgoHeapSizeLimit` did not help; asking for compressed references does, and caps the default heap at 30 GB.
