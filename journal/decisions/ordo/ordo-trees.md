# Ordo as a leaf of the trees

This page describes Ordo's source. Kestrel's developers should not read it.

## The problem

On 600 machines, votes and messages cost an Ordo over half a core at any load, in 2,300 packets a second, and every hop through its thread delayed the network. N17 lets others carry the traffic.

## Only a leaf

A hub sends eight children all transactions, and must pass each vote on within 10 ms. At 4,000 payments a second Ordo's own thread is half busy, in slices of 8 ms, so it would never have time to spare when that matters.
We did not build the other roles. **A network of Ordos alone therefore has no trees,** and keeps the mesh.

`trees.ts` says whether the node is fed, `parents.ts` chooses, and `samples.ts` judges. All else is a condition in the parts that already sent votes, offers and Wants.

## What the first draft lacked

These came from reading it against Ordo's gossip, and the spec has them now.

| Gap | Mend |
|---|---|
| A validator with no parent has only quiet peers, so its precommits went nowhere | One that is not fed sends its votes to all |
| Votes from behind two relays travel only as bitmaps | A peer whose Route asks is never told to be quiet |
| A stranger could show made-up bits, and have every honest parent dropped as late | A sample counts only once the vote is held |
| While the node is not fed, the mesh races the parent, which then seems to leave out transactions | Only a U counts in which it was fed throughout |
| A leaf that gets its votes from witnesses lags a round, and no sample was of its round | Later rounds count |
| By our estimate, a quarter of the leaves have fewer than two near hubs among their peers | A leaf dials one member in each U, and closes what is of no use |
| Status would be a third of a leaf's packets | To a quiet peer it goes with the prevote |

A leaf is fed only once a parent has been timely. Where a round ends within T/5, as in one data centre, no sample ever comes due. So at a round's end Ordo credits a parent with those that it has sent already.

**A wrong guess.** A test kept a leaf fed while its parents withheld every vote. We blamed fetched justifications, and added a rule. But a justification moves no round: the test's other peer was passing the votes on. The rule was removed.

Two things in Ordo had assumed the mesh. Its bound on one peer's unvalidated transactions was 512, an eighth of a second of the whole network's, so the first parent has eight peers' worth.
And each pass of sync read the disk for every peer whose Status was a block old, which quiet peers' now are. That took 14 ms in each second, until the last finalized hashes were cached.

## What it gains

`npm run feed` plays one validator 24 peers and 600 voters, with and without two hubs. These are single runs on a crowded machine, so only their ratios mean much.

| Payments a second | Mesh: all, cores; the node's thread | Trees |
|---|---|---|
| 100 | 0.83; 0.35 | 0.64; 0.27 |
| 1,000 | 1.21; 0.42 | 0.99; 0.33 |

## On 600 machines

One run each of `many/limits.toml`, on the same hosts, gave an Ordo 1.10 cores and 830 packets a second with trees, and 1.31 and 2,370 on the mesh.
The one with trees was of `ec684f29`, before a parent had to be timely. The logs of its 390 Ordos gave this.

| Offered a second | 1,000 | 2,000 | 4,000 | Just after the burst of 8,000 |
|---|---|---|---|---|
| With a first parent | 379, 383 | 380, 369, 371 | 223, 321 | 123 |
| With both | 326, 339 | 339, 296, 307 | 115, 223 | 29 |

Each figure is of one moment. From 4,000, most losses were of hubs that ceased to give their share. Of the 1,017 drops for lateness, 79% came within 1.5 s of another Ordo's dropping the same parent, and 8% were of both parents at once.
So we take the lateness to be mostly the parents', and not the leaf's own reading.

## What stands in the way

At 100 a second, a profile gave the node's thread 42% of the process, the thread that checks votes 24%, and the wire's 15%. No function had 5% of the node's thread.

- **Checking 3,000 votes a second** is the largest part that trees do not touch. A third come after the quorum, and B8's `heard` needs about half of those. Passing over the rest would save a twentieth of the process by our count, and needs a change to F2. It was not built.
- **The rest is mostly waking.** About 450 messages still come in a second, and each passes through two threads, or three. The second parent sends every vote again.
