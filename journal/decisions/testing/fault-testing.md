# What the scenarios found

## How the runner is built

**A run only records; a judge concludes.** One machine and a hundred then take the same path, and a record can be judged
again when the judge is wrong. Pass criteria are bounds on any figure of the report, so a new figure needs no new syntax.

**Partitions go through a relay in the lab.** Firewall rules or network namespaces need root, which CI may lack. The relay
holds bytes rather than closing, since a reset tells a node what a real cut would not. It cannot lose single packets.

**Bodies are split among hosts.** Compressed, a transaction costs 269 bytes with its events, a vote 116 and a receipt 46
(one minute at 300 a second, 600 keys). Twelve minutes of bodies would be 58 MB, so four hosts each keep every fourth block.

## Kestrel was slow to start (Kestrel's fault; eased, not cured)

The first `crash-loop` missed its 13 s by a second. The record showed Ordo answering 1 to 3 s after its launch, and Kestrel
after 8 to 17 s, on a machine with a load of 100. Kestrel's start loads 6,900 classes, and seven nodes were doing so at once.
Launch to listening, one node, on that machine, one to three tries each:

| | Wall | CPU |
|---|---|---|
| As it was | 2.7 to 3.6 s | 5.6 to 6.0 s |
| Jars unsigned (a wrong guess: that checking BouncyCastle's signatures was the cost) | 3.1 s | 5.4 s |
| Only the quick compiler | 3.0 s | 3.1 s |
| **The JVM's ahead-of-time cache** | 1.9 to 2.2 s | 3.6 to 4.0 s |
| Both of those | 1.8 s | 1.8 s |

The quick compiler alone would slow every later block, so we took the cache. It needs a training run, which is `bin/rehearse`;
the packaged archive [got one later](cold-reading.md). On idle VMs the scenario passes with or without it. With it, on the shared machine at a load of 130, starts
still took 6 to 20 s, and that run was stopped to free the machine before it was judged.

## A dying node's last notice (the judge's fault)

`upgrade-during-restarts` failed on three seeds with no violation: only four or five of its six nodes counted as down at the upgrade.
They are stopped when a head arrives, so their own notice of that head can come a few milliseconds after the signal, and the judge
took that for their return. A node is now back only with a head after its next start. The scenario, its bounds and its seeds stayed as they were.

## A transaction finalized before it was sent (the load's fault)

One wait of 26 s came back on the same seed on two machines. The transaction had been drawn both to be held back and to be duplicated, so
the duplicate was in a block before the wallet began to watch. The two kinds of noise now exclude each other.

## A watch lost with its node (the load's fault)

Found by reading, before any run: if a wallet saw a transaction in a finalized block, and the node that watched it then died
before saying so, no node might ever report it, and it would count as lost. The wallet now remembers where it saw it.

## A patch that did not end the stall (the spec's fault, and so both clients')

In the first `divergence-stall`, finality never came back. D1 had a node forget its rejections at a restart, and said nothing of what it
had accepted. So the patched Ordo took its own bad fork from its database as valid, and went on building on it: a minute later the two
heads were #88 and #71, with #19 final. Kestrel would have done the same, had the bug been its own. D1 now covers both verdicts.
Executing everything above F at every start would make each restart in a long stall slow, so Kestrel does it only when its jars or its
Java runtime have changed. Kestrel has no planted bugs, so only a test of the store shows its side of this.

## Slow RPC clients stopped the node's networking (both clients' fault)

Each client was dropped at 16 MB of unread answers, but nothing bounded them together. A hundred clients with 12 MB each filled Kestrel's
512 MB of direct memory in 20 s. Its peer connections draw on the same memory, so it missed 22% of its votes. Ordo grew from 80 to 1,416 MB.
Both now have one bound for all clients, unfinished requests included, and drop whoever holds the most.

Our first attack asked for 1.6 MB a client, and showed nothing: the kernel's buffers took it all.

That fix was half of it: Kestrel still peaked at 1,300 to 1,350 MB on two seeds, with a heap of 512 MB. We blamed the C library's
allocator, since a trim gave 500 MB back afterwards. That was a wrong guess. With the buffers moved to the heap, 476 MB survived full collections,
and a histogram showed 51 connections alive after 48 had been "dropped". Netty closes a WebSocket by sending a farewell frame, which waited behind the
unread answers, for about 10 s. No unit test is timed, so only the scenario shows this. Without the farewell, the two attacks on RPC peak at 705 MB.

## Every attack at once made Ordo's votes late (Ordo's fault; eased, not cured)

Each attack alone left its votes on time, but all together filled its one thread: on one seed only 89% of a victim's votes were on time over
the whole run. Strangers, RPC and the pool now share half of the thread, and the worst of three seeds is 96.4%. That is an average over 200 slots.
In a run of little but that step, with 1 s slots on a shared machine, a quarter of its votes were still late (Kestrel's: 4%), and some transactions waited 13 s.

## Damage that nobody mentioned (both clients' fault)

`bad-disk` flips three bits in a file of recent writes, or 200 in a table.

- **Ordo used what it read unchecked.** It failed on a program with flipped bits, as it might have served a flipped balance or rejected a
  valid block. It now checks every entry. It also answered a full disk and a damaged log with stack traces.
- **Kestrel came back at an earlier finalized block, and said nothing.** RocksDB drops its log from the first bad record on, which is right after
  a power cut. The store now opens strictly first, and warns when it has to give something up.
- **Kestrel took damage anywhere in a signing log or mirror for a torn last write.** A damaged mirror then read as an older one, which could vouch
  for an old log. Now a bad record with anything after it is damage: the log is refused, and the mirror counts as unreadable.

At first the scenario missed Kestrel's silence: it looked for the word "damaged" in the log of a node named `damaged-0`.

Faults are injected by a preloaded library. A small file system would need root, and cannot fail a sync. A limit on file size would also cut off the node's own log.

## A diverged node kept its clients waiting (Kestrel's fault)

Reading the pool after a stake in `divergence-halt` seemed stuck, we saw that a diverged node refused new transactions, but left those it had
taken watched for ever. It now ends each watch with `dropped`, so that a wallet tries another node.

## A traitor started the clock (the judge's fault)

In the first `hostile-peers` a quarter of all votes were late, the bystanders' as much as the victims'. A vote was due 4T after its round's first,
and the attacker's keys vote in rounds that have not begun. The clock now starts at the first honest vote. The bounds stayed as they were.

A second reader checked that change, by reading it. With no `byzantine` group it drops no vote, so the measure is exactly what it was. With one,
a deadline can only move later, and a round counts only once an honest key has voted in the next. That is the honest run's measure, applied to the
honest keys. In both it is relative: a delay that hits every honest voter alike shows in latency, not here.

## An `old-disk` that a careless node could pass (the scenario's fault)

It passed at once, so we gave four of its nodes Ordo's `no-silence` bug, and still none was caught. Peers hand a returning node its own
votes within moments, and S6 then silences it whatever it did at start. Now the nodes that return during the stall are cut off at first,
and the two of those four that have an old disk fail the step that demands silence. Even so the checker saw no double vote from them.

## One short block costs a minute (the margin's fault; open)

`local-600-keys` missed 9 s by far, with a p99 of 16.4 s, on a machine whose load from all jobs was 70 to 190. Three blocks, all Ordo's, took 1.2 to 2.3 s
to build and held 76, 992 and 709 of some 1,800 waiting transactions. At 300 a second a block has only 200 places to spare, so 11 and
then 10 full blocks followed, and the wait for a block reached 11.7 s at p99. No block after the 17th was short. On a quiet machine it later passed, with 6.98 s (`1fb2378`).

The first `steady` run (seed 4101, commit not recorded) also shared that machine. It passed with 360,361 transactions in 201 blocks and none lost:
p50 4.37 s, p99 8.03 s, max 9.50 s.
