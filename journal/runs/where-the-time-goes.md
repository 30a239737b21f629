# Where the time goes, on 600 validators

*2027-01-10*

**The question.** One machine holds a dozen loaded validators, each a peer of every other, so it cannot show the hops, the slow hosts or the 600 separate voters.
How long does a payment wait at the target's size, beside the least that these links and cores allow? Which phase has the long tail, and who is in it? Where does the network break as the load rises to 8,000 a second?

The runs are of `lab/scenarios/many/limits.toml`: 600 validators of one key, 35% of them Kestrel, and 24 wallets' nodes, on 213 VMs of 8 cores. There are no other full nodes, and the state has 100,000 accounts.
Three validators share a host and 300 Mbit/s. Regions are 80, 140 and 200 ms apart, with 1,500-byte packets and 0.1% loss. TCP is `cubic`, with no slow start after idling. Clocks were set to within a few ms.
The wallets' nodes got hosts a little quicker than the median in a first timing, and no slow host was replaced. Each figure is from one run.

## The limit

A quorum is 401 of 600, so it needs all three regions. With direct links and no work, a block is final 210 to 300 ms after it is sealed, depending on the author's region and the observer's: one way for the block, one for prevotes, one for precommits.
With the payment's own way to the author, the nine pairs of regions give 210 to 400 ms, and 280 at the median.
We allow 15 ms for work on that path: three syncs, 401 signatures twice, and executing 1,000 payments at 6 µs. Then the payment waits for the next slot.

| The least that a payment could wait | Median | p99 |
|---|---|---|
| With slots of 500 ms | 0.56 s | 0.89 s |
| With slots of 400 ms | 0.51 s | 0.80 s |
| With slots of 300 ms | 0.46 s | 0.70 s |
| With no slots at all | 0.30 s | 0.42 s |

Bandwidth is no limit: 4,000 payments and 2,400 votes a second are 6.5 Mbit/s, if each comes once. Nor are cores: at 17 µs a payment, a validator would need 0.07 of one.

## Before: `9325c9d4`, seed 7502, slots of 500 ms

Each cell gives the median and the p99: over payments in the first part, and over blocks in the second. Blocks' times are from the slot's start.

| Offered a second | 1,000 | 2,000 | 4,000 | Limit |
|---|---|---|---|---|
| Finalized a second | 1,005 | 1,979 | **2,263** | |
| **A payment's wait, s** | **0.96; 1.42** | **1.34; 2.49** | 69% were refused. The accepted: 5.8; 43 | 0.56; 0.89 |
| Of that, until its block is begun | 0.43; 0.86 | 0.54; 1.31 | 3.6; 40 | 0.29; 0.59 |
| Building | 0.05; 0.11 | 0.09; 0.23 | 0.12; 0.46 | 0.005 |
| Reaching the wallet's node, and importing there | 0.11; 0.33 | 0.17; 0.51 | 0.30; 1.46 | 0.05; 0.11 |
| Waiting there for votes | 0.37; 0.45 | 0.53; 1.09 | 1.33; 3.31 | 0.21 |
| Slots with a finalized block | 40 of 40 | 61 of 66 | 36 of 56 | |
| Built by a Kestrel, ms | 24; 64 | 42; 367 | 106; 486 | 5 |
| Built by an Ordo | 54; 211 | 134; 497 | 355; 467 | 5 |
| **Received** by half | 160; 332 | 263; 638 | 470; 837 | 45; 75 |
| By 90% | 227; 382 | 400; 709 | 853; 1,715 | 105 |
| By the last | 1,952; 4,267 | 2,210; 4,214 | 3,810; 7,995 | 105 |
| **Imported** by half | 220; 377 | 388; 790 | 744; 1,321 | 50; 80 |
| By two thirds | 253; 400 | 453; 855 | 883; 1,662 | 110 |
| By 90% | 363; 473 | 906; 1,424 | 2,173; 3,447 | 110 |
| By the last | 4,189; 6,759 | 17,036; 23,764 | 28,279; 32,624 | 110 |
| **Prevote heard** from half | 368; 509 | 592; 979 | 1,218; 2,686 | |
| From 90% | 717; 858 | 1,597; 3,496 | 3,338; 5,476 | |
| **Precommit heard** from half | 529; 662 | 777; 1,284 | 1,608; 3,891 | |
| From 90% | 795; 949 | 2,229; 6,713 | 4,132; 10,885 | |
| **Finalized** by half | 544; 700 | 806; 1,333 | 1,673; 3,930 | 255; 285 |
| By 90% | 633; 844 | 1,161; 1,686 | 2,457; 4,746 | 315 |
| By the last | 5,191; 9,453 | 22,208; 30,981 | 32,306; 40,806 | 315 |

The row that joins two stages adds their figures. For every block, some key's vote was never heard.

**What the machines did,** at 2,000 a second. Until 90% had finalized, at 1,161 ms, a median validator waited 88 ms for the author, 175 for the block to reach it, and 418 for votes. It was done at 806.
It executed for 29 ms if it was a Kestrel, and 180 if an Ordo. So on a block's path a Kestrel computes for 4% of the time and an Ordo for 22%, and the rest is waiting, mostly for other Ordos.

| At 2,000 a second | Kestrel | Ordo |
|---|---|---|
| Cores running | 1.05 | 1.60 |
| Threads ready, but waiting for a core | 1.37 | 1.48 |
| The busiest threads, in cores | `consensus` 0.24, `admit` 0.23, `network` 0.16, `verify` 0.14 | The main one 0.59, the others 1.01 |
| Sending, as a share of 100 Mbit/s | 12%, in 2,070 packets a second | 9%, in 1,730 |

The median host gave 46% of its cores to programs and 15% to the kernel. It waited on its disk for 0.8%, lost 9% to other tenants, and idled for 27%. The tunnels and the lab are in those figures.

**Why the last were last.** Of the last tenth to import a block, 98% were Ordos and 99% were on slow hosts. For 84% the import itself was slow, and 16% got the block late.
We call a host slow if it loses a tenth of its cores, or takes half as long again as the median for a fixed piece of work. That was 98 of 213, and the worst lost over half of their cores.
An Ordo's import took 145 ms at the median on a steady host, and 277 on a slow one, where the p99 was 8 s. A slow host under a wallet's node hardly mattered: its payments had a p99 of 2.57 s, against 2.45.

**Past the limit.** From 4,000 a second the network never recovered, though the load fell to 2,000: 57% were still refused, and the accepted had a p99 of 34 s. Blocks swung between 99 and 4,000 payments, and each large one cost the Ordos two slots.
The burst of 8,000 changed nothing. The crash came on top of that, so its p99 of 31 s says little. No accepted payment was lost, and every check of safety held.
**The checker failed the run** for two restarted validators that finalized nothing within their deadline.

**What follows.**

- The machines that matter were busy, so give them less to do. A parent's spreading, Ordo's import and Ordo's building come in series, and at 2,260 a second they fill the slot. More threads would not help, since its workers already wait longer than they run.
- The tail is slow hosts. A quorum does not need them, unless one is the author, so let those who keep up author first.
- Within a region, where a round trip is 3 ms, a block needs 61 ms at 1,000 a second and 100 ms at 2,000. That is hops through busy nodes. Votes and messages cost either client over half a core at any load.

## With Ready, near peers and a quicker Ordo: `14313fd6`, seed 7503, slots of 400 ms

**The second question.** Both clients now import in less time, authors say whether they keep up, and requests go to near peers. Does that lift the ceiling on these hosts, and what is the limit then?

**The hosts were not the same kind,** so the two tables do not isolate the changes. The first run's had AVX-512. These were a generation older and had none, but only 21 were slow, where 98 had been.

| Offered a second | 1,000 | 2,000 | 4,000 | Limit |
|---|---|---|---|---|
| Finalized a second | 1,001 | 2,019 | 2,663 | |
| Refused at least once | 0% | 0% | 67% | |
| **An accepted payment's wait, s** | 0.78; 1.09 | 0.97; 3.33 | 2.05; 10.62 | 0.51; 0.80 |
| Of that, until its block is begun | 0.35; 0.61 | 0.42; 0.98 | 1.29; 9.85 | 0.24; 0.49 |
| Building | 0.03; 0.11 | 0.06; 0.21 | 0.09; 0.24 | 0.005 |
| Reaching the wallet's node | 0.09; 0.18 | 0.12; 1.59 | 0.14; 0.28 | 0.04; 0.10 |
| Importing there | 0.01; 0.04 | 0.02; 0.41 | 0.03; 0.11 | 0.005 |
| Waiting there for votes | 0.29; 0.39 | 0.35; 0.56 | 0.48; 0.69 | 0.21 |
| Slots with a finalized block | 50 of 50 | 81 of 82 | 59 of 70 | |
| Built by a Kestrel, ms | 8; 19 | 11; 57 | 60; 180 | 5 |
| Built by an Ordo | 41; 138 | 87; 295 | 180; 386 | 5 |
| **Received** by half | 121; 298 | 184; 423 | 279; 543 | 45; 75 |
| By 90% | 171; 333 | 235; 450 | 333; 583 | 105 |
| By the last | 252; 510 | 994; 3,311 | 1,145; 2,795 | 105 |
| **Imported** by half | 149; 317 | 239; 465 | 388; 601 | 50; 80 |
| By two thirds | 175; 335 | 266; 482 | 453; 635 | 110 |
| By 90% | 203; 356 | 316; 532 | 587; 799 | 110 |
| By the last | 465; 942 | 3,566; 5,304 | 3,168; 6,103 | 110 |
| **Prevote heard** from half | 281; 436 | 388; 621 | 592; 776 | |
| From 90% | 387; 539 | 518; 794 | 886; 1,173 | |
| From the last | 1,138; 4,811 | 38,005; 47,507 | 41,835; 59,805 | |
| **Precommit heard** from half | 408; 571 | 531; 812 | 781; 980 | |
| From 90% | 491; 669 | 630; 929 | 943; 1,216 | |
| From the last | 1,520; 5,857 | 42,717; 57,625 | 50,132; 60,027 | |
| **Finalized** by half | 421; 603 | 545; 829 | 811; 1,010 | 255; 285 |
| By 90% | 443; 632 | 595; 876 | 892; 1,117 | 315 |
| By the last | 719; 1,265 | 4,047; 6,992 | 3,704; 7,662 | 315 |

**The history checker passed,** which no run of this size had done.

**What the machines did,** at 2,000 a second. Until 90% had finalized, at 595 ms, a median validator waited about 60 ms for the author, 125 for the block to reach it, and 305 for votes. It was done at 545.
It executed for 24 ms if it was a Kestrel, and 70 if an Ordo. The tail from half to 90% fell from 355 ms to 50.

| At 2,000 a second | Kestrel | Ordo |
|---|---|---|
| Cores running | 1.17 | 1.74 |
| Threads ready, but waiting for a core | 1.39 | 1.19 |
| The busiest threads, in cores | `consensus` 0.25, `verify` 0.25, `admit` 0.22, `network` 0.17 | The main one 0.46, the others 1.28 |
| Sending, as a share of 100 Mbit/s | 14%, in 2,460 packets a second | 11%, in 2,260 |

The median host gave 51% of its cores to programs and 19% to the kernel. It waited on its disk for 0.8%, lost 1% to other tenants, and idled for 26%. At 4,000 offered it idled for 20%, so three validators on eight cores is itself near a limit.

**Why the last were last.** Of the last tenth to import, 96% were Ordos and 35% were on slow hosts. For 72% the import itself was slow.
The slowest 1% of payments had another cause. One host, with two of the 24 wallets' nodes, lost 41% of its cores for a while, and those nodes got blocks seconds late. Without them the p99 at 2,000 was 1.54 s, and not 3.33.

**The ceiling is now Ordo's authoring.** At 4,000 offered, its blocks were sealed 180 ms into the slot with 1,184 payments, against Kestrel's 60 ms and 1,863. A sixth of the slots were lost.
Its blocks are also stale. At 2,000 a second it left out 56% of other regions' payments that were 300 to 350 ms old at the seal, and Kestrel 12%.

**Past the limit.** The network now recovers: 8 to 18 s after the load fell to 2,000, 6% were refused and the p99 was 2.1 s. In the overload accepted payments had a p99 of 11 s and a median of 2. We first took that for starvation, wrongly: see the next run.

**The crash.** While 30% were down the p99 was 1.24 s, better than before, since their hosts had more room. Their return is the hard part. For the 25 s after it the p99 was about 9 s, while 180 cold processes caught up on the same hosts as the live ones.

A guess that failed: on the benchmark machine a woken thread seemed to be put on its waker's core, which would explain threads that wait while cores idle. On 11 of these hosts, at rest, that happened in none of 2,200 wakings.

## With Ordo's head start: `b4b70d368`, seed 7504, slots of 400 ms

**The third question.** An Ordo author now makes most of its state before its slot. Does the ceiling rise, and do wallets that wait for receipts fare as those that watch?

**The hosts were a third kind,** the newest, with AVX-512. Some 73 were slow. A Kestrel validator took 0.85 cores here and 1.17 in the run before, so much of the gain is the hosts'. We have not run two builds on one set of hosts.
The stream `everyday`, of 1,000 a second, waited for receipts (`--set 'streams.everyday.wallet="till"'`).

| Offered a second | 1,000 | 2,000 | 4,000 | Limit |
|---|---|---|---|---|
| Finalized a second | 986 | 1,984 | 3,695 | |
| Refused at least once | 0% | 0% | 12% | |
| **An accepted payment's wait, s** | 0.77; 1.09 | 0.84; 1.29 | 2.07; 14.23 | 0.51; 0.80 |
| Of that, until its block is begun | 0.34; 0.62 | 0.37; 0.68 | 1.03; 13.27 | 0.24; 0.49 |
| Building | 0.02; 0.08 | 0.03; 0.11 | 0.13; 0.29 | 0.005 |
| Reaching the wallet's node | 0.09; 0.19 | 0.10; 0.22 | 0.16; 0.44 | 0.04; 0.10 |
| Importing there | 0.01; 0.09 | 0.01; 0.15 | 0.04; 0.29 | 0.005 |
| Waiting there for votes | 0.29; 0.39 | 0.31; 0.45 | 0.71; 1.35 | 0.21 |
| Slots with a finalized block | 50 of 50 | 82 of 82 | 49 of 70 | |
| Built by a Kestrel, ms | 8; 139 | 8; 167 | 79; 334 | 5 |
| Built by an Ordo | 28; 67 | 45; 195 | 235; 389 | 5 |
| **Received** by half | 113; 265 | 141; 315 | 365; 563 | 45; 75 |
| By 90% | 162; 324 | 185; 350 | 499; 679 | 105 |
| By the last | 314; 1,347 | 1,126; 2,681 | 1,726; 3,226 | 105 |
| **Imported** by half | 135; 289 | 179; 334 | 512; 715 | 50; 80 |
| By two thirds | 162; 327 | 204; 352 | 617; 803 | 110 |
| By 90% | 190; 356 | 245; 379 | 1,033; 1,399 | 110 |
| By the last | 479; 1,491 | 2,840; 4,339 | 11,445; 13,132 | 110 |
| **Prevote heard** from half | 253; 413 | 314; 460 | 819; 1,148 | |
| From 90% | 371; 544 | 448; 583 | 1,566; 2,171 | |
| From the last | 1,257; 16,232 | 74,690; 152,838 | 114,038; 127,638 | |
| **Precommit heard** from half | 387; 564 | 449; 589 | 1,083; 1,565 | |
| From 90% | 471; 635 | 534; 681 | 1,662; 3,268 | |
| From the last | 2,154; 16,535 | 77,807; 155,638 | 114,038; 127,638 | |
| **Finalized** by half | 407; 585 | 465; 613 | 1,135; 1,622 | 255; 285 |
| By 90% | 442; 633 | 504; 660 | 1,389; 1,843 | 315 |
| By the last | 871; 1,677 | 3,360; 5,373 | 14,248; 16,836 | 315 |

The history checker passed. At 2,000 a second the p99 was 1.295 s, which is 1.6 times the limit. Tills had 1.296, and wallets that watch 1.294. Wallets' nodes on steady hosts had 1.13 s, and those on slow ones 1.36.

**What the machines did,** at 2,000 a second. Until 90% had finalized, at 504 ms, a median validator waited about 35 ms for the author, 105 for the block to reach it, and 285 for votes. It was done at 465.
It executed for 18 ms if it was a Kestrel, and 45 if an Ordo. So machines now mostly wait, and for the network: the links need 255 of those 465 ms.

| At 2,000 a second | Kestrel | Ordo |
|---|---|---|
| Cores running | 0.85 | 1.40 |
| Threads ready, but waiting for a core | 0.88 | 0.83 |
| The busiest threads, in cores | `consensus` 0.23, `network` 0.16, `verify` 0.13, `admit` 0.12 | The main one 0.41, the others 0.99 |
| Sending, as a share of 100 Mbit/s | 14%, in 2,450 packets a second | 11%, in 2,310 |

The median host gave 39% of its cores to programs and 17% to the kernel. It waited on its disk for 1%, lost 6% to other tenants, and idled for 36%.

**Why the last were last.** Of the last tenth to import, 90% were Ordos and 74% were on slow hosts. For 59% the import was slow, and 41% got the block late. At least one key was not heard to vote for over a minute.
The slowest 1% of payments were slow in every stage, and mostly in waiting for a block: 0.69 s, against 0.37.

**Past the limit.** Of 4,000 offered, 3,695 were finalized a second. Three slots in ten were lost, so most blocks were near the cap of 2,400, and an Ordo on a steady host needed 187 ms to import one and 258 to seal its own. That loses the next slot in turn.
In the burst the rate fell to 2,959. From 8 s after the load fell to 2,000 nothing was refused, and the p99 was 1.19 s.
The accepted payments' p99 in an overload counts from the first try, so it includes wallets that were refused and tried again. In the run before, those accepted at once had a p99 of 4.0 s and a longest wait of 6.6, so none starved in a pool.

**The crash** had a p99 of 2.51 s: about 1.55 while the 30% were down, and 2.5 to 2.6 in the 25 s after their return.

**What stood in the way then.**

| Gap, in the last run | Measured | Limit | What might close it |
|---|---|---|---|
| Ordo's import and building, in series, at 4,000 offered | 445 ms, beside 160 of spreading, in a slot of 400 | About 20 | Less work for each payment. A lost slot doubles the next block, so the loss feeds itself |
| A payment's way to an author in another region | About 225 ms to a Kestrel's seal, and 265 to an Ordo's | 40 to 100 | [Fewer hops](../decisions/speed/way-to-the-author.md) |
| From the seal until half hold the block | 105 ms | 40 to 70 | Fewer hops |
| From two thirds importing to finality | 260 ms | 145 | Fewer hops, and checking only a quorum |
| Three validators on a host | 19% idle at 4,000 offered, in bursts that coincide | | One to a host, which the largest cluster cannot give at eight cores each |

## Trees beside the mesh, on one set of hosts: `ec684f290`, seed 7604

**The fourth question.** [Trees](../../spec/network/trees.md) should take hops and messages away, but one machine holds too few nodes for them to form as they would among 600. Do they form, and which of the two is quicker, calm, past the limit and around a crash?
One build runs twice on the same hosts, with trees first.

The hosts were of the newest kind again, and 36 to 62 were slow at a time. Both records passed the history checker. With trees:

| Offered a second | 1,000 | 2,000 | 4,000 | Limit |
|---|---|---|---|---|
| Finalized a second | 996 | 2,024 | 3,497 | |
| Refused at least once | 0% | 0% | 36% | |
| **An accepted payment's wait, s** | 0.67; 0.99 | 0.71; 1.03 | 1.42; 6.78 | 0.51; 0.80 |
| Of that, until its block is begun | 0.30; 0.61 | 0.31; 0.62 | 0.63; 5.79 | 0.24; 0.49 |
| Building | 0.01; 0.07 | 0.03; 0.07 | 0.06; 0.19 | 0.005 |
| Reaching the wallet's node | 0.07; 0.17 | 0.07; 0.17 | 0.12; 0.33 | 0.04; 0.10 |
| Importing there | 0.01; 0.06 | 0.01; 0.07 | 0.03; 0.22 | 0.005 |
| Waiting there for votes | 0.26; 0.33 | 0.28; 0.36 | 0.46; 0.88 | 0.21 |
| Slots with a finalized block | 50 of 50 | 82 of 82 | 59 of 70 | |
| Built by a Kestrel, ms | 5; 12 | 7; 27 | 23; 177 | 5 |
| Built by an Ordo | 22; 87 | 40; 101 | 188; 344 | 5 |
| **Received** by half | 106; 195 | 124; 234 | 230; 484 | 45; 75 |
| By 90% | 156; 251 | 176; 282 | 343; 593 | 105 |
| By the last | 212; 1,384 | 578; 2,278 | 2,298; 6,505 | 105 |
| **Imported** by half | 125; 211 | 151; 260 | 334; 620 | 50; 80 |
| By two thirds | 145; 230 | 174; 283 | 379; 694 | 110 |
| By 90% | 186; 272 | 215; 321 | 522; 981 | 110 |
| By the last | 358; 1,933 | 2,431; 5,455 | 5,874; 7,542 | 110 |
| **Prevote heard** from half | 220; 313 | 255; 347 | 513; 931 | |
| From 90% | 356; 436 | 392; 519 | 897; 1,891 | |
| From the last | 766; 5,556 | 8,649; 21,648 | 45,930; 58,431 | |
| **Precommit heard** from half | 344; 453 | 381; 481 | 691; 1,145 | |
| From 90% | 423; 525 | 464; 556 | 987; 2,396 | |
| From the last | 1,213; 5,689 | 12,157; 23,102 | 106,964; 122,564 | |
| **Finalized** by half | 378; 468 | 415; 526 | 735; 1,220 | 255; 285 |
| By 90% | 415; 506 | 451; 575 | 828; 1,620 | 315 |
| By the last | 679; 2,312 | 2,810; 7,289 | 6,889; 9,109 | 315 |

**The trees' own gain,** from one run of each. The second run had `network.trees = false`.

| | Trees | The mesh |
|---|---|---|
| At 1,000 a second: median; p99, s | 0.67; 0.99 | 0.74; 1.06 |
| At 2,000 | 0.71; **1.03** | 0.81; 1.14 |
| Of that, until its block is begun | 0.31; 0.62 | 0.38; 0.66 |
| A block is finalized by half, ms | 415; 526 | 447; 560 |
| An Ordo's cores; the packets that it sends a second | 1.10; 830 | 1.31; 2,370 |
| A Kestrel's | 0.88; 2,850 | 0.87; 2,420 |
| Slow hosts meanwhile | 40 | 57 |
| At 4,000: finalized a second; refused at least once | 3,497; 36% | 3,567; 22% |
| In the burst of 8,000 | 3,048; 44% | 4,007; 49% |
| At 2,000 again, 8 to 18 s later: p99; refused | 2.39; 12% | 1.10; none |
| Around the crash: median; p99 | 0.84; **1.70** | 0.95; 2.59 |

So trees take about 0.1 s off a calm wait, most of it on the way to the author, and 0.9 s off the crash's p99. They free a fifth of a core on each Ordo. The mesh had more slow hosts at 2,000, which may be part of that.
**Past the limit the mesh did better.** Hubs step down when they are busy, so the trees come apart just when they are needed: Ordos with a first parent fell from about 375 of 390 to 123 in the burst. The logs have some 8,000 losses of a parent.
We keep trees, for the calm and the crash, with the mesh as their fallback. Neither is removed.

The mesh's 1.14 s against the run before's 1.295, on the same kind of host, suggests what the clients' own changes gained. It does not isolate them.

**What the machines did,** with trees at 2,000 a second. Until 90% had finalized, at 451 ms, a median validator waited about 25 ms for the author, 100 for the block to reach it, and 265 for votes. It was done at 415, of which the links need 255.
It executed for 13 ms if it was a Kestrel, and 38 if an Ordo. The median host gave 33% of its cores to programs and 13% to the kernel. It waited on its disk for 1%, lost 4% to other tenants, and idled for 49%.
A Kestrel sent 20 Mbit/s on average. The busiest sent 89 at 2,000 a second, 107 at 4,000 and 168 in the burst. Our cap was on each host, so a link of 100 Mbit/s for each node would have held it back above 2,000.

**Why the last were last.** Of the last tenth to import at 2,000 a second, 93% were Ordos and 40% were on slow hosts. For 65% the block came late, and for 35% the import was slow. At 4,000 the import was slow for 78%.
The slowest 1% of payments missed a slot: they waited 0.69 s for a block, and were otherwise like the rest.

### What stood in the way then

| Gap, with trees | Measured | Limit | What might close it |
|---|---|---|---|
| Ordo's import and building, in series, at 4,000 offered | 103 and 147 ms, beside 130 of spreading, in a slot of 400. One slot in six is lost | About 20 | Less work for each payment. A lost slot doubles the next block, so the loss feeds itself |
| Hubs that step down under load | 2,079 of an Ordo's losses of a parent | None | Keeping a role unless a quicker node can take it |
| The wait for a block, p99 at 2,000 | 0.62 s | 0.49 | Shorter slots, which need the first row |
| From the seal until half hold the block | 100 ms | 40 to 70 | Blocks still go by the mesh |
| From two thirds importing to finality | 240 ms | 145 | Hops up and down the trees, and checking only a quorum |
| Three validators on a host | At 4,000 offered, threads wait for a core as long as they run | | One to a host, which the largest cluster cannot give at eight cores each |

## The release: `afa24df7`, seed 7703

Since the last run a laden author gives way, hubs keep their children, Ordo announces before it stores, and both doors have changed. [54 validators](fast-preset-on-many-machines.md#before-the-releases-run) then carried 4,000 a second.

**It was worse than the last run at every rate, and on worse hosts.** They were a generation older, 79 to 117 were slow at a time against 36 to 62, and the median host lost 10% of its cores to other tenants against 4%.
So this run cannot tell the changes from the hosts. We had no room to run the old build on them, and a regression at 600 is not ruled out.

| Offered a second | 1,000 | 2,000 | 4,000 | Limit |
|---|---|---|---|---|
| Finalized a second | 984 | 2,011 | 2,607 | |
| Refused at least once | 0% | 0% | 53% | |
| **An accepted payment's wait, s** | 0.75; 1.15 | 0.86; 1.42 | 4.11; 12.45 | 0.51; 0.80 |
| Of that, until its block is begun | 0.31; 0.67 | 0.34; 0.78 | 2.64; 11.08 | 0.24; 0.49 |
| Building | 0.02; 0.09 | 0.03; 0.15 | 0.07; 0.32 | 0.005 |
| Reaching the wallet's node | 0.08; 0.18 | 0.10; 0.20 | 0.17; 0.60 | 0.04; 0.10 |
| Importing there | 0.01; 0.06 | 0.01; 0.07 | 0.03; 0.42 | 0.005 |
| Waiting there for votes | 0.32; 0.48 | 0.36; 0.54 | 1.17; 1.96 | 0.21 |
| Slots with a finalized block | 50 of 50 | 82 of 82 | 52 of 70 | |
| Built by a Kestrel, ms | 12; 24 | 9; 209 | 78; 261 | 5 |
| Built by an Ordo | 26; 180 | 49; 254 | 250; 365 | 5 |
| **Received** by half | 112; 273 | 143; 371 | 319; 573 | 45; 75 |
| By 90% | 168; 347 | 202; 414 | 620; 915 | 105 |
| By the last | 5,278; never | 6,948; 17,222 | never; never | 105 |
| **Imported** by half | 138; 292 | 187; 402 | 433; 727 | 50; 80 |
| By two thirds | 163; 337 | 217; 425 | 571; 858 | 110 |
| By 90% | 226; 368 | 302; 503 | 1,316; 2,107 | 110 |
| By the last | 14,396; never | 51,112; 81,752 | never; never | 110 |
| **Prevote heard** from half | 287; 450 | 345; 556 | 1,048; 1,427 | |
| From 90% | 557; 696 | 642; 1,174 | 2,249; 3,080 | |
| From the last | 191,571; 201,571 | 155,171; 171,571 | 108,371; 121,571 | |
| **Precommit heard** from half | 436; 623 | 504; 1,057 | 1,463; 2,214 | |
| From 90% | 669; 881 | 770; 1,382 | 2,744; 5,900 | |
| From the last | 191,947; 201,947 | 155,547; 171,947 | 108,747; 121,947 | |
| **Finalized** by half | 448; 633 | 525; 1,108 | 1,591; 2,352 | 255; 285 |
| By 90% | 542; 747 | 626; 1,223 | 2,195; 2,943 | 315 |
| By the last | 16,791; never | 56,307; 85,326 | never; never | 315 |

In the burst 3,026 were finalized a second, and 82% were refused. At 2,000 again, 8 to 18 s later, the p99 was 1.12 s and none was refused, where the last run had 2.39 s and 12%. Around the crash the median was 1.59 s and the p99 3.44.

**What the machines did** at 2,000 a second. The median host gave 37% of its cores to programs and 14% to the kernel, waited on its disk for 1%, lost 10%, and idled for 34%. A Kestrel used 0.99 cores and an Ordo 1.28, and each one's threads waited for a core about as long as they ran.
At 4,000 they used 1.23 and 1.79, and waited for 1.75 and 1.85. The busiest node sent 87 Mbit/s at 2,000, and 90 at 4,000.

**Why the last were last.** Of the last tenth to import at 2,000, 88% were Ordos and 93% were on slow hosts. For 81% the import itself was slow.

**The checker found three violations, all on one host,** which lost 64% of its cores and gave its three validators 1.7. Its two Ordos took 1 to 2 ms to import a payment, which is slower than the chain. Neither was ever heard to vote, and one finalized nothing for 69 s around its restart.
That is [`starved-node-falls-behind`](../bugs/open/starved-node-falls-behind.md). Nothing was lost, and every check of safety held.

### What stood in the way of that release

| Gap | Measured | Limit | What might close it |
|---|---|---|---|
| An Ordo's import at 4,000 offered, and the time until it seals its own block | 180 and 250 ms, in a slot of 400. 18 of 70 slots are lost | About 20 each | Less work for each payment, or a host to itself. Giving way moved authoring to the Kestrels, which built 36 of 52 blocks with 35% of the keys, but a quorum still needs half of the Ordos |
| From two thirds importing until their prevotes are heard, at 4,000 | 620 ms, against 170 at 2,000 | About 70 | Not traced. A round that begins late may be most of it |
| With 30% down | Votes take 1.04 s at the median, against 0.36 | | A quorum then needs 401 of 420, so it waits for nodes on nearly the slowest hosts. No change to the network mends that |
| The wait for a block, p99 at 2,000 | 0.78 s | 0.49 | Shorter slots, which need the first row |

## Batches, and members that give up pooling: `2e48de4d0` beside `4ade88f4`, seed 8502

Both builds ran on one set of hosts, the new one first, under the same lab. Its payments now have eras and payouts, and a thousand a second waited for receipts.

**Up to 4,000 a second, this run shows no gain in the wait.** Ordo took 18% less CPU there, and the tail of its imports and votes was shorter. But the median and the p99 were a little worse, while more hosts were slow: 90 against 55 at 2,000, and 80 against 59 at 4,000.
Of the wallets' twelve hosts, 8 and 10 were slow, against 3 and 6. One run of each cannot part that from the changes. `4ade88f4` carried 4,000 here, so its 2,607 of the run before was owed to the hosts.

| Offered a second | 1,000 | 2,000 | 4,000 | 4,000, with `4ade88f4` | Limit |
|---|---|---|---|---|---|
| Finalized a second | 1,001 | 1,999 | 3,882 | 4,026 | |
| Refused at least once, % | 0.0 | 0.0 | 0.0 | 0.0 | |
| **An accepted payment's wait, s** | 0.71; 1.26 | 0.79; 1.77 | 1.08; 2.90 | 1.01; 2.65 | 0.51; 0.80 |
| Of that, until its block is begun | 0.31; 0.77 | 0.32; 0.78 | 0.40; 1.91 | 0.35; 1.80 | 0.24; 0.49 |
| Building | 0.02; 0.06 | 0.03; 0.13 | 0.06; 0.27 | 0.03; 0.21 | 0.005 |
| Reaching the wallet's node | 0.08; 0.19 | 0.10; 0.34 | 0.14; 0.45 | 0.13; 0.35 | 0.04; 0.10 |
| Importing there | 0.01; 0.12 | 0.02; 0.29 | 0.04; 0.41 | 0.03; 0.27 | 0.005 |
| Waiting there for votes | 0.27; 0.42 | 0.30; 0.64 | 0.41; 0.70 | 0.43; 0.77 | 0.21 |
| Slots with a finalized block | 49 of 50 | 82 of 82 | 66 of 70 | 68 of 70 | |
| Built by a Kestrel, ms (blocks) | 5; 153 (18) | 8; 128 (32) | 31; 362 (39) | 16; 359 (51) | 5 |
| Built by an Ordo | 22; 42 (31) | 39; 191 (50) | 99; 301 (27) | 92; 284 (17) | 5 |
| A Kestrel's import | 9; 80 | 15; 117 | 34; 232 | 37; 233 | |
| An Ordo's import | 21; 168 | 38; 359 | 96; 4,217 | 104; 5,372 | |
| **Received** by half | 102; 286 | 132; 287 | 207; 488 | 192; 683 | 45; 75 |
| By 90% | 147; 346 | 175; 360 | 270; 543 | 263; 737 | 105 |
| By the last | 394; 1,188 | 462; 1,491 | 756; 2,166 | 1,396; 4,802 | 105 |
| **Imported** by half | 121; 308 | 167; 323 | 283; 554 | 274; 778 | 50; 80 |
| By 90% | 177; 376 | 234; 405 | 465; 1,009 | 716; 1,168 | 110 |
| By the last | 771; 5,148 | 1,010; 3,915 | 12,346; 22,590 | 9,004; 9,611 | 110 |
| **Prevote heard** from half | 234; 424 | 288; 460 | 450; 768 | 440; 939 | |
| From 90% | 372; 591 | 454; 614 | 771; 1,421 | 1,245; 2,346 | |
| From the last | 1,952; 6,438 | 3,096; 12,200 | 117,930; never | 70,815; 115,131 | |
| **Precommit heard** from half | 360; 575 | 422; 613 | 616; 982 | 614; 1,149 | |
| From 90% | 463; 672 | 538; 748 | 865; 1,528 | 1,716; 4,809 | |
| From the last | 2,416; 6,438 | 5,083; 12,847 | 121,443; never | 96,658; 115,874 | |
| **Finalized** by half | 385; 589 | 442; 636 | 643; 1,010 | 659; 1,187 | 255; 285 |
| By 90% | 422; 634 | 484; 697 | 755; 1,244 | 918; 1,352 | 315 |
| By the last | 1,010; 5,591 | 1,256; 6,011 | 14,855; 24,845 | 10,372; 13,006 | 315 |
| A round's length | 397; 868 | 397; 594 | 401; 780 | 397; 962 | 400 |
| A block waits for its round | 0; 80 | 0; 72 | 0; 106 | 0; 166 | 0 |
| A round's voting | 238; 303 | 258; 301 | 312; 420 | 317; 440 | |
| A Kestrel's cores: running; waiting for one | 0.84; 0.39 | 0.96; 0.65 | 1.23; 1.27 | 1.17; 1.46 | |
| An Ordo's | 0.73; 0.25 | 0.97; 0.47 | 1.44; 0.97 | 1.76; 1.53 | |
| Slow hosts, of 213 | 63 | 90 | 80 | 59 | |

At 1,000 and 2,000 a second, `4ade88f4` gave 0.69; 1.45 and 0.73; 1.27 s.

**Past the limit the new build held, and the old did not.**

| | `2e48de4d0` | `4ade88f4` |
|---|---|---|
| In the burst of 8,000: finalized a second; refused | 4,673; 30% | 2,674; 38% |
| At 2,000 again, 8 to 18 s later: p99; refused | 1.24 s; none | 7.82 s; 44% |
| Around the crash: median; p99; refused | 1.16; 5.03 s; 5.8% | 17; 42 s; 82% |
| Nodes that exited by themselves | None | 84 Ordos, from the burst on |
| The history checker | **Failed:** two violations | **Failed,** and void |

The three of those logs that we read end in one `TypeError`, so most of that difference is probably the mend of Ordo's exit under load, and not speed. With 84 gone, the crash of 180 more left the old build no quorum. Neither run lost a payment.

**What the machines did,** at 4,000 a second. Until 90% had finalized, at 755 ms, a median validator waited about 60 ms for the author, 145 for the block to reach it, and 360 for votes. It executed for 34 ms if it was a Kestrel, and 96 if an Ordo.
The median host gave 44% of its cores to programs and 15% to the kernel, waited on its disk for 1%, lost 5%, and idled for 31%. A Kestrel sent 30 Mbit/s, and the busiest 131. 208 Ordos gave up pooling at some time.

**Why the last were last.** Of the last tenth to import at 4,000, 94% were Ordos and 93% were on slow hosts. For 90% the import itself was slow. The slowest 1% of payments waited 2.35 s for a block, and were otherwise like the rest.

**Rounds kept within a slot,** with either build: their voting took 312 ms at the median and 420 at the p99, and 1% of blocks waited 106 ms for a round. Only in the burst did blocks queue for rounds, for 84 ms at the median.

**The two violations** were restarted validators that finalized nothing within their deadline.

- An Ordo on a slow host came back 61 blocks behind, and took 39 s to catch up. That is [`starved-node-falls-behind`](../bugs/open/starved-node-falls-behind.md).
- One import of a Kestrel's took 8 s, and the next 34, with no thread at work. The two Ordos on its host stopped importing at the same moment. On one more host all three nodes stopped so, and its Kestrel said that a disk hung.
  So we take it for those hosts' disks. But both stalls ended just as the run stopped the nodes, which we cannot explain. We kept the reports, all logs, and the records of the two violations' hosts.

### What stands in the way now

| Gap, at 4,000 a second | Measured | Must | What might close it |
|---|---|---|---|
| Finalized a second | 3,882, with none refused | 3,900 | A block holds 2,400, so each lost slot takes two more to make up. Four of 70 were lost, and the window closed on a backlog |
| The p99 | 2.90 s, of which 1.91 is the wait for a block | 1.6 | The same lost slots. Seals came after up to 362 ms, and Ordos built 27 of 66 blocks, against 17 of 68 before. "Not able" now needs half of the members ahead, where it needed a third, which may leave slots to mildly slow hosts. That is a guess |
| The p99 around the crash | 5.03 s. Votes took 3.6 s at the p99 | 2.5 | A quorum needs 401 of 420, and so waits for Ordos on the slowest hosts, of which some were still in arrears from the burst: their imports' p99 was 8 s just before |
| An Ordo's import | 96 ms at the median, and 4.2 s at the p99 | About 20 is the limit | One thread executes it, and a member that does not pool has rehearsed none of it |

The two runs took 491 core-hours.

## The rehearsal, and what went wrong

It had 21 hosts. We gathered its records before the largest had arrived, and lost the wallets' figures. It did show the hosts: nine were slow, and a timing before the run hardly predicted which. One that had been quicker than the median then lost 60% of its cores throughout.
So we did not try to replace slow hosts. The rehearsal took 34 core-hours, and each large run about 290. The two runs on one set of hosts took 440 together.
