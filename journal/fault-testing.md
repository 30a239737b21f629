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
the packaged archive has none. On idle VMs the scenario passes with or without it. With it, on the shared machine at a load of 130, starts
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
