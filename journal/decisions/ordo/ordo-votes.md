# What votes and messages cost Ordo among 599 others

This page describes Ordo's source. Kestrel's developers should not read it.

## The problem

On 600 real machines an Ordo validator's own thread took 0.55 cores at only 1,000 payments a second, and every hop through it delays the network's votes.
`bin/lab bench member` gave the same. A profile of it, at 1,000 a second and slots of 300 ms on a crowded machine, had no large function. By kind of work:

| The node's thread, ms in each second | | Floor |
|---|---|---|
| Writing to sockets, with TLS: 990 writes | 120 | 0, on another thread |
| Reading them: 965 reads, with the wakings | 55 | 10 |
| Votes: holding 4,000, and handing their signatures to other threads | 90 | 10 |
| Decoding 1,350 messages | 30 | 5 |
| Firing the rules, and saving the rounds | 60 | 15 |
| Relaying votes, ticks and sync | 35 | 10 |
| Payments, the block and the collector | 110 | 20 |

In the whole process, at 2,000 a second, libsodium's Ed25519 had 27% of 1.36 cores. Two thirds of those checks were of votes.

## What was measured

`bin/lab bench member --client ordo --slot-millis 300`, for 15 s after 18, on a quiet 32-core AMD EPYC VM with other runs beside it. Each figure is one run, and the builds took turns.
A first set of four runs at 2,000 ended at its time limit with no report, whatever the build.

At 2,000 a second, with two cores for the node:

| Build | All, cores | The node's thread | A vote's hop: median; p99, ms |
|---|---|---|---|
| Before (`bac93167`) | 1.52, 1.51 | 0.54, 0.54 | 20, 20; 72, 75 |
| Tables, in the node's thread | 1.24 | 0.60 | 12; 49 |
| **Tables, on one thread** | 1.25, 1.36 | 0.45, 0.48 | 13, 16; 42, 48 |
| Later: with words, pings, cheaper offers and faster imports | 1.32 | 0.46 | 15; 48 |
| **And the wire's thread** | 1.31 | 0.33 | 15; 48 |
| The same, gathering reads for 2 ms | 1.39 | 0.34 | 17; 49 |

At 4,000 a second, with five cores:

| Build | All, cores | The node's thread | Prevote: median, ms | A vote's hop; a block's |
|---|---|---|---|---|
| Tables, words and faster imports | 1.95 | 0.57 | 72 | 14; 12 |
| And pings and cheaper offers | 2.14, 1.97 | 0.60, 0.57 | 95, 71 | 15, 15; 13, 13 |
| **And the wire's thread** | 2.23, 2.09 | 0.48, 0.47 | 87, 76 | 16, 14; 14, 15 |
| The same, gathering reads for 2 ms | 2.04 | 0.44 | 75 | 14; 15 |

In the first run of each pair the host was short of CPU.

## Signatures

A member signs thousands of votes, so `core/curve/` keeps a table of each key's multiples. On a crowded machine a check took 23 µs in batches of 32, 34 in batches of 8 and 43 alone, against libsodium's 55.

| Option | Products in the field | |
|---|---|---|
| libsodium | About 3,100 | |
| One equation for a batch, with random weights | About 720 | Not built. It must decode each R, needs randomness, and a forgery spoils the batch |
| **Signed combs, and comparing the encoding with R** | 450, and one inversion for a batch | 64 kB and 0.9 ms for each key |
| The same with half the table | 560 | Not built |
| A library | | We know of none that is well kept, and checks batches or takes tables |

- **It is our own arithmetic,** which we would rather not have. So it can only accept, and only on an equation that implies E7's. Whatever it refuses goes to libsodium as before.
- **V8's code is the limit.** A product takes 30 ns, in 540 instructions of which half touch the stack. That is two thirds of a check, and waiting for the tables another sixth. Two products side by side in vector registers might halve it. That was not tried.
- **We first checked in the node's thread,** expecting 15 µs. Among other work it was 38, and the thread got busier than before, though the hop was shortest.
- **The thread that replaced it answers by a message.** The old ring was looked at every 2 ms, and its threads had the lowest priority, so the node's thread often did the check itself after 12 ms.
- **Learning was first unconditional.** A starved node that only imported then spent 3.8% of its CPU on tables, and 2% on using them. Now a thread learns only while it checks 1,000 a second.

The same commits made the rules fire only for votes that can decide something, relayed a quorum at once, and stopped cutting out signatures that are held already. Those were not timed apart.

## The wire's thread

| Option | |
|---|---|
| TLS directly on the socket | An earlier trial gained nothing, and TLS could no longer be charged to its sender (N4) |
| Our own record layer | Not built: the system calls would stay |
| **A thread with the sockets and TLS, which knows no message** | Chosen |
| That thread also frames, decodes and checks votes | Not built. It would check what the node does not want, and a starved node could not drop old rounds |
| Gathering its reads for 2 ms (`WIRE_GAP`, in `78fa0f2c`) | No gain beyond the noise, and a longer hop |

**It is a trade.** The node's thread has 0.11 to 0.13 cores less to do. The process has up to 0.12 more, and a block's hop is about 1.5 ms longer. On a quiet host no wait got shorter.
We took it because we expect the node's thread to fill first on a host that is half as fast, which no run has shown, and because handshakes and records from strangers no longer touch that thread at all.

## Offers

Ids that are asked for together share one inquiry, a repeated id is not turned into text again, and offers enter the peers' queues in batches. **That showed no gain** in the second table, where it came together with pings and with sorting a block's entries by age.
The emulated peers are all near, so the bench cannot show what asking near peers gains.

## A block's hop

Making the entries of 1,200 transactions as text, and encoding that, took 2.1 ms at each hop. As bytes it takes 0.8 (CPU time, on a crowded machine).
Passing on the entries that came would take none, but Ordo does not look at their checks once the root is right, so a stranger could have it spread wrong ones.

## On 600 machines

The first run was of `9325c9d4`, and the second of `84cd552d`, with all of the above, other changes, slots of 400 ms in place of 500, and other hosts. So they are no comparison of these changes.

| An Ordo validator's cores: all; the node's thread | First | Second |
|---|---|---|
| 1,000 a second | 1.23; 0.55 | 1.30; 0.41 |
| 2,000 a second | 1.60; 0.59 | 1.74; 0.46 |

## A slow host

**It is not mended.** With `--slowdown 3`, on three crowded cores that it shared with the lab, the node missed most votes at 1,000 to 2,000 a second. It fell up to 15 s behind.
With three cores of its own, but cold, and on a host that was short of CPU, it missed all 38 and was 4 to 8 s behind, with the wire's thread or without (one run of each, at 1,000 and 2,000).
The emulation is harsher than its factor, and we do not know why: a block of 400 that took 46 ms at full speed took about 420.

- **It first falls behind in reading.** A trace showed answers taking 0.3 to 2 s from every peer, with up to 256 kB unread from each source. So a body was asked for three to five times, and came after 2 s.
- **It then rests,** and catches up only if importing alone is quicker than the chain. Every signature is then unseen. In a profile of that catching up, executing had 30% of the process, the two threads that check signatures 24%, the node's thread 16%, and LevelDB's compaction 12%. Over a quarter of that last is its CRC, which the build computes in software.
- **The laggards of the first large run were of that kind.** One host had lost 38% of its cores to other tenants, and had 8% idle. Its two Ordos took 0.2 to 1.5 s for each block, one after another.

| Tried | Result |
|---|---|
| Wanting no payments once the thread is 90% busy and the head a U old (`5ae7b4fc`) | Every vote was still missed, in three runs |
| Passing over a peer's offers while its bytes have waited T/2 (`df1f43ec`) | Every vote was still missed, in two runs. Those cores could hardly import, so this says little |

A cure needs less work for each payment, or a way to leap to a recent state (N11), which Ordo lacks. One equation for a batch of payers' signatures would take about 38 µs each by our count, against 55 to 60. It was not built.

## What stands in the way

The aim for the node's thread is 0.27 cores at 4,000 a second, and the floor by the first table about 0.13. It takes 0.47.

- **Payments are now most of it:** the thread takes 0.14 more for 2,000 more a second, so about 70 µs each, and all else about 0.19.
- **A vote's hop is mostly the relay's pause** of 20 ms, which adds 10 on average. Halving it would add about 270 writes a second to 990.
- **A third of the votes come after the quorum,** and are checked and held only for B8's `heard` and for evidence. F2 would have to let a node pass over them.
