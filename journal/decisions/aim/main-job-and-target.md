# The main job, and the size to do it at

A validator node does many things, and each suggests its own benchmark. We wanted one job by which
to settle trade-offs, fixed before there was any code to flatter.

**The job:** take a signed transaction all the way to finality, on a network of both clients, without
any two nodes differing in a byte.

## What we measure

1. The 99th percentile of the time between when a client meant to submit a transaction and when a
   Kestrel node tells it "finalized". Counting from the intended time keeps a stalled node from
   hiding its own delay. If any two nodes disagreed, the run has no figure.
2. The 99th percentile of importing a full block over 40 GB of state, on 4 cores and 8 GB.

The first alone would say little about the node, because most of it is waiting for a 6 s slot. The
second is the part that sets an operator's hardware bill.

## The target

600 validators, 35% of them Kestrel, and 3,000 full nodes, in three regions 80-200 ms apart, carrying
300 transactions a second. At 40 GB each, that network holds 144 TB, which we cannot run. So we test
one dimension at a time, and never present the parts as the whole:

| Dimension | How |
| --- | --- |
| State | one node, 40 GB |
| Voters | 600 validator processes, small state |
| Faults | 20-30 nodes |
| Network size | 3,600 nodes, simulated |

## What looked feasible

- **Model:** 40 GB is about 145 million accounts. A block of 2,000 transfers rewrites some 24,400
  trie nodes, 7.4 MB.
- **Early experiment:** the signatures, reads, hashing and synced write of such a block took 301 ms
  at the median with nodes keyed by hash, and 154 ms keyed by path, on 4 cores. The stores held only
  8-10 GB, and no program ran.
- **Early experiment:** 200 idle JVMs took 46 MiB each, so hundreds of real processes are affordable.

## What a second client cannot do

It cannot keep the chain finalizing through a bug. Of two clients, one must hold more than a third of
the votes; at 35%, neither 390 nor 210 reaches the 401 needed. What it can do is keep the wrong block
from becoming final. That makes noticing a disagreement, explaining it and changing client part of
the product.
