# The fast preset on 800 nodes, at `49f8d6f2`

The p99 must be 1.8 s at 1,000 transactions a second. The aim is 1 s at 4,000, which was not tried, since 2,000 fails.

| `many/fast.toml` | Offered a second | For | p50 | p99 | Violations |
|---|---|---|---|---|---|
| **The preset** | 1,000 | 90 s | 1.48 s | **3.38 s**, a miss | 22 in the run |
| | 1,250 | 22 s | 2.38 s | 5.47 s | |
| | 1,500 | 22 s | 3.25 s | 7.40 s | |
| | 2,000 | 22 s | 11.2 s | 18.0 s | |
| Slots of 700 ms, with a backup after 500 | 1,000 | 90 s | 1.51 s | 5.27 s | 13 |
| The preset, with Kestrel alone | 1,000 | 60 s | 1.01 s | 3.04 s | 23 in the run |
| | 2,000 | 25 s | 1.19 s | 5.68 s | |

![Seconds from submit to finalized on the preset. The rate rises from 1,000 at 180 s](eight-hundred-fast.svg)

Each violation is a node that finalized nothing for 40 s, or a validator that was never heard to vote. Both clients had them. Two things limit these runs:

- **Ordo's one thread.** A validator already takes 0.9 cores at 500 a second, mostly for votes. At 1,000 a tenth of its imports end over 1.5 s after the slot starts, so it votes late and builds on old heads.
- **Slow hosts.** With Kestrel alone, 52 of the 60 wallets' nodes had a p99 within 1.8 s. The other eight were on hosts that lost 1.6 to 4.6 of their cores to other tenants. That run's p99 reached 22 s while the load rose and the code was being compiled.

Slots were 500 ms. The runs used seed 1, on the 180 hosts of [the whole network](../decisions/speed/whole-network.md), with 4 to 6 nodes on each. The first 90 s are left out, or 70 s with the longer slots. All three failed the history checker.

| At 1,000 a second | Median; p99 |
|---|---|
| Waiting for a block | 0.63; 1.81 s |
| Building it | 0.06; 0.30 s |
| Spreading | 0.12; 0.50 s |
| Importing, at the wallet's node | 0.02; 0.27 s |
| Voting | 0.61; 1.64 s |

A mean Kestrel validator took 0.85 cores and 800 MB, and sent 1,620 kB/s. An Ordo took 1.11 cores and 410 MB, and sent 960 kB/s.

## Before the release's run

*2027-01-10*

**The question.** Since `d0e2cd2a` a laden author gives way, Ordo announces before it stores, and the doors have changed. One machine is too crowded to say whether 4,000 a second now fit.
So `limits-tenth.toml` runs on 21 hosts, at `cc1cc323` and then at `d0e2cd2a`, while the code can still change.

| One run each, seed 7702, 54 validators | `cc1cc323` | `d0e2cd2a` |
|---|---|---|
| p99 at 1,000 and at 2,000 a second | 0.95 and 0.97 s | 1.16 and 1.94 s |
| At 4,000: median; p99. None was refused | 1.02; 2.89 s | 1.12; 2.65 s |
| Finalized a second in the burst | 4,643 | 3,498 |
| p99 around the crash | 1.13 s | Never, and the median was 44 s |
| Slow hosts, of 21; the most that one lost of its cores | 7 to 11; 56% | 9 to 11; 66% |
| The history checker | Passed | **Failed** |

The hosts were slower in the second run, so this does not show the changes' gain alone.
In that run some Ordos on the slowest hosts were over 20 s behind even at 2,000 a second. The crash left 38 validators where a quorum is 37, so finality paused for 21 s, and the backlog outlasted the run.
The checker counted 37,465 payments as never finalized. Its promise that what was accepted is kept held: 4,874 were unfinished and still kept. We kept its report and logs, but not its 500 MB of records.

Three records of 162 MB took up to four minutes to upload over the lossy links, and the first of those overlapped the second run. Lift the delay and loss before gathering. The two runs took 49 core-hours.

## The release's run

**The question.** 54 validators now carry 4,000 a second with none refused. Do 600, with their hops and their 3,000 votes a second, and do the two musts still hold? `limits.toml` runs once, at `afa24df7`.

**They did not, on the hosts that we got:** 1.42 s at 2,000, 2,607 of 4,000 finalized, and 3.44 s around the crash. [Where the time went](where-the-time-goes.md#the-release-afa24df7-seed-7703). The run took 290 core-hours.

## After 0.3.0

**The first question.** The mends since `4ade88f4` changed the door, the heartbeats and the lab's payments, which now have eras and batches, and nobody measured what that costs. One machine cannot show hops or slow hosts.
Is the network slower for them, and where does the time go before any work on speed? `limits-tenth.toml` runs on 21 hosts, with today's nodes and then with those of `4ade88f4`, under the same lab. It also rehearses the large run.

| One run each, seed 8501, 54 validators | `779628a2b` | `4ade88f4` |
|---|---|---|
| p99 at 1,000 and at 2,000 a second | 0.90 and 0.91 s | 0.87 and 0.93 s |
| At 4,000: median; p99. None was refused | 0.71; 1.02 s | 0.73; 1.03 s |
| Cores of a Kestrel and of an Ordo, at 4,000 | 1.13 and 1.67 | 1.13 and 1.68 |
| An Ordo's import at 4,000: median; p99 | 78; 1,635 ms | 77; 1,277 ms |
| Finalized a second in the burst; refused | 5,074; 23% | 5,030; 24% |
| p99 around the crash | 1.56 s | 1.11 s |
| Slow hosts, of 21 | 2 to 4 | 2 to 6 |
| The history checker | Passed | Passed |

So the mends cost nothing that these runs can show, but perhaps around the crash, where a quorum waits for the slowest host. These hosts were quick. On the two slow ones at 4,000, the last vote for a block came 23 s late.
A Kestrel took 0.88 cores at 1,000 a second already, so most of its cost is not for payments.

Two judges at once ran out of 32 GB, and one was run again. The runs took 42 core-hours.

**The second question.** Ordo now checks signatures in batches, a member that is behind stops pooling, votes come from timely peers, and hubs keep their children. 54 validators carried 4,000 a second before that, so only 600 can show whether it lifts their ceiling.
Do they carry 4,000, and does a round stay under a slot? `limits.toml` runs once with today's nodes, and once with those of `4ade88f4` on the same hosts.

**They nearly do, and so did `4ade88f4` on these hosts:** 3,882 and 4,026 a second, with p99s of 2.9 and 2.7 s. Only the new build came through the burst. [Where the time went](where-the-time-goes.md#batches-and-members-that-give-up-pooling-2e48de4d0-beside-4ade88f4-seed-8502).
