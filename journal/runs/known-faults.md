# The known faults in detail

What was seen of each fault up to `4c4be946`, with its figures and our guesses. [The known issues](../../docs/known-issues.md) say which are still open.

## Signing and clocks

- [Four ways to sign twice](../../docs/security.md#the-ways-to-sign-twice) remain.
- **A standby can seal beside the old process,** if dishonest members beat for that while they vote with the standby, or if a copy of its log is started in a stall and the two cannot hear each other ([`failover`](../bugs/open/failover.md)). To see: `FailoverTest`.
- **Finality waits for `history trust`** if it stalls during a takeover, for want of that key, and the standby is then lost ([why](../decisions/signing/terms.md)). It does too if machines of over a third of the keys are restored, with their mirrors, to before their last votes.
- A node that restarts between finalizing a withdrawn claim and hearing the withdrawal stays untrusted. If a stall needs its key, that takes `history trust`. [The security page](../../docs/limits.md#signing) has the cases that no design can close.
- A pair with an empty signer voted after 6 slots, where we want 5, in 1 of 40 simulated failovers. No test has a signer in fail-over mode beside a standby.
- In one simulated stall of 700 slots, a sound node never took up the others' chain again, so finality did not resume. We suspect F10's limits. To see: `bin/lab sim --seed 7101 --replay 2566`, at `f2df74b1`.
- A machine that has lost its chain and all record of it can seal an orphan, if those that it hears are as far behind, or lie. No node could tell that from a restart of all ([why](../bugs/open/lost-chain-signs-and-accepts.md)). To see: `ComingBackTest`.
- A clock that steps ahead by more than the lock pauses its node until it is set right, however brief the step ([why](../bugs/open/clock-step-past-lock.md)). To see: `ExpiryTest`.
- A side of a split makes no blocks if none of its keys had begun to vote since its node started.
- If a launch is split before block 1 is final, a side without a quorum makes no blocks after slot 6 ([`early-split`](../bugs/open/early-split.md)).
- If every running validator has lost its log within 20 slots, nobody authors until the first of them may again.
- A clock glitch on a quorum still takes the chain into the future if finality stalls meanwhile and some member restarts (`lab/scenarios/led-restart.toml`). The chain then runs a fifteenth slow until true time catches up.
- **Finality once took 10.7 slots to return after clocks were set right,** where the bound is 10. To see: `bin/lab sim --seed 42003 --replay 3753`, at `5e603f76`.
  Blocks from a time of fast clocks filled the three slots after F, so no fresh block could be made, and a restarted key could not resume. True time then reached F's slot, so the nodes ceased to be led, went back four slots, and lived through them again.
  Staying led would part them from nodes that restart. We know of no safe cure.
- Another run with wrong clocks took 43 s where 33 are allowed: the new set's only member built nothing for 14 slots, on a led clock. [A rule that has since gone](../bugs/open/chain-in-the-future.md) was the cause. To see: `bin/lab sim --seed 914404 --replay 243`, at `84d9bf92`.
- **A machine that is restored with its mirror can seal a slot again in a stall,** if its clock had been fast or is now behind, and the chain shows no seal that it has forgotten ([why](../bugs/open/other-ways-to-sign-twice.md)). Both clients did, with clocks 8 to 11 s behind. To see: `WrongClocksTest`.
- The slot after a change of set could split a healthy network, as it did in 3 of 28 such slots. All authors now count as heard in that slot (B8), which has been simulated, but not measured on real nodes.

## Lost data and wrong answers

- **A node that has lost its chain needs an operator once its peers have pruned theirs,** which by default a Kestrel does only when it joins, or when its disk runs short. A Kestrel then says so, and must `join`. An Ordo cannot join, and [needs a peer with every block, or a copy of a chain](../../docs/operating.md#when-finality-stops).
  If its keys are needed, finality waits. To see: run one Ordo with a third of the keys beside Kestrels for longer than a `kept_bodies` that you set, and delete its `data/chain`.
- **No command cures the loss of a change block on every node,** if over a third of the keys have voted in the next set. They cannot vote in the old one again, so the network would need a new genesis. Keep a backup of one node's chain.
- **A node can still give out a nonce that it had accepted** if its list of keepers was lost or rolled back with its data, if its keeper lied or lost the copy too, or if it had only peers of `25bae47e` ([the promise](../../spec/interfaces/copies.md#what-this-promises)).
- **A node that has lost its data while a listed keeper is gone for good** answers 4005 until its operator deletes the list. Only the log and the error show that it waits.
- polkadot-api can report a rival that lost as `Stale` just before it reports the winner. It did for 30 of 40 pairs, on both clients. It opens no watch, so no node can delay that.
- Equal payments with one nonce both succeed, and run once, if they come in separate HTTP requests or through polkadot-api, which hides error 1013. [The recipe](../../docs/applications.md#paying-exactly-once) is safe.
- A replacement whose tip its sender cannot pay holds back its rivals until it is funded or expires. With only keepers of `25bae47e`, one with a small tip gets 4006.
- On a chain whose program returns no inherent, as that of `eb5758e0`, a faulty author can make a block that today's nodes accept and those of `25bae47e` reject. So upgrade the nodes before the program.

## Attacks by peers and clients

- **Many faulty members can slow finality with made-up headers,** since every node must count the same votes, and save what it counted ([why](../decisions/finality/reach.md)).
  By arithmetic each can make a node hold about 2.4 MB. In a run, 31 of them had each node sync 20 MB a slot. With 130 of 601, on one machine and before the saved rounds were mended, finality had gaps of 15 s. No attack in `bin/attack` stages it.
- **A crowded tree does not report a double seal** unless a vote or a child brings the second block in, since it takes only one of each author and slot. This is by reading.
- **After a cut, votes for blocks that do not exist delay the search for a real one.** With 199 of 601 members casting them, and round trips of 140 ms, finality took 80 to 90 s to return. Ordo took 70 s with 331 of 1,000.
- **An author that seals many blocks for its slot can split two rounds running,** so that finality lags by three slots for a moment, where the bound is two. It did so once in about 400,000 simulated runs.
  To see: `bin/lab sim --seed 8094 --replay 4867`, at `e5abf1a1`. Each node admits only four of the blocks, so nodes differ on the best until the votes name them.
- **Strangers with more addresses than a node has places can take them all, and slow it down.** Members keep places for one another, so this strikes other nodes.
  After 5 slots such a node [hands its transactions to one new address each slot](../decisions/testing/liars-in-the-simulator.md#a-node-that-is-ignored), so they are late, and not lost. It cannot tell while blocks are full.
  This has been simulated, with `bin/lab sim --only few-places,strangers,crash`, but no attack stages it on real nodes.
- **An Ordo that is short of CPU is slow to read one stranger while others flood it,** since strangers take turns in a quarter of its thread. With a whole network on two cores, it asked for every real offer, but for some only after 1.7 s.
  To see: `taskset -c 0,1 bin/attack --short made-up-offers`. That attack counts within a few tenths of a second of its last offer, so it may report a breach on a crowded machine. It reported none in four such runs.
- **A member can slow its own slots.** By releasing its block just as the first backup's window opens, it splits the prevotes, and that slot is final about 4 s late. With over 1% of the seats that breaks the p99 of 9 s. No attack stages it.
- **A crowd's answers to a roll call can delay payments by three blocks.** In one run, 18,000 answers and 300 payments a block went through a Kestrel's and an Ordo's full node. The two blocks after the crowd's first held 0 and 2 payments, and the third held all 900.
  The cause is not traced. When all were sent straight to five Ordo authors, no payment missed its first block.
- **Ordo can tell a subscriber late while others watch 320,000 keys:** in five runs of `bin/attack watch-flood --deep --client ordo`, whose limit is 120 ms, the worst waits were 98, 100, 105, 137 and 179 ms. Twelve nodes shared four cores of a crowded machine, and no run was made on a quiet one.
- A stranger can fill a keeper's room for nonce gaps with signed transactions of unfunded accounts, at no cost (spec N15.2). This is by reading.
- **Peers in many subnets can fill the buffers of their own kind,** strangers' or vetted peers', and so have an honest one closed that holds more than any of them ([why](../bugs/open/buffer-squat.md)). This is by reading.
- **A record that is [packed with key updates](../bugs/fixed/packed-key-updates.md) can delay a Kestrel's callers by a third of a second,** once in about two minutes for each subnet. Its votes and its own dials go on.
- **Strangers in more than 256 subnets can still keep callers from finishing a handshake** with a Kestrel, if they connect faster than that many in one handshake's time. For a signer it is 64. The node's own dialling is not affected. This is by reading; no attack stages it.
- **Slow strangers can delay `kestrel join`.** It compares its peers' chains one after another, before the fetch and again after it, and each may take 80 s. By arithmetic eleven can add half an hour.
  Before that limit, eleven that answered after 18 s had kept a join from starting for 240 s, when the run was ended. Turning `network.discovery` off, and naming trusted boot nodes, avoids it.
- **RPC's shares are by address.** Clients behind one proxy share one, and can still hold each other up.
- **Many addresses can make a node take fewer transactions from each wallet.** About 130 can fill its ordinary room with ones that never pay, for 8,192 blocks at a time (`bin/attack table-squat`).
  It then accepts one of over 512 bytes only if it is its sender's next to run. From an address that has had none finalized yet, it accepts at most 16 of a sender, and perhaps one at a time (spec R5.1).
  If such transactions have no era they are kept for good, and once they would fill every room, other wallets' payments with no era are taken only when next to run. [An operator can clear them](../bugs/open/outage-drops-accepted-payments.md).
  With 1,100 funded accounts, and 8,200 transactions finalized through their addresses in each such period, they can cut that to one a block from each sender. The rest get error 1016, and nothing is lost.

## Elections

- **Members that stop in the last seconds before a handover count against the new set,** since they have answered the roll call. That window is 9 blocks in the full preset.
- **Cheap offenders can keep an incident open,** so that members' slips count as made together however far apart they are ([how](../bugs/open/cheap-heads.md)).
- **At most 32 seats an epoch are evicted, and as many retire, rotate or are admitted.** So 200 offenders keep some seats for eight epochs.

## Pairs

[The guide](../../docs/pairs.md#outside-the-promise) lists what pairs do not promise. These are the misses within it:

- **A false refusal can slow a pair,** by up to a slot each time. That cannot be cured while [every true refusal is obeyed](../../docs/pairs.md#outside-the-promise). One bug once cost 2 slots of 15, and [later ones cost none](../../docs/results/pairs.md#floods-false-refusals-and-the-alarm).
- **A false refusal of a precommit, followed by that node's crash, stalls the pair** until the node returns or the operator chooses the other, since bans outlast their node. The alarm says so for as long as it lasts. [No rule can tell that from a true refusal](../bugs/open/pair-misses.md#what-cannot-be-mended).
- **A node's share of its signer counts messages, and not bytes.** A flood of messages of 4 MB took the p99 from 2.1 s to between 3.1 and 3.8 s, with slots of 2 s, until the flooder was absent for being late. All six processes shared four cores, which it saturated, so we do not know how much of that a signer on its own machine would cost.
- **No round of 100,000 simulated runs with pairs has been clean.** [The last](../../docs/results/pairs.md#the-latest-round) had 9 failures in 97,793, over ten commits, and the last mend has had only 17,965 runs. A run with strangers for 700 slots can take minutes.
- **A pair's node that is alone must be chosen** if it has joined or pruned past the last set that the signer knows, and over two thirds of that set have left. A liar could show all that it can ([why](../bugs/open/lone-node-held-back.md)). To see: `PairSignerTest`.
- A faulty author's 2,000 echoes in a block count towards a pair's node flooding its signer (spec G13). This is by reading.
- A pair's alarm came 0.6 s after its two slots, counted from the bug's strike, in 1 of 294 calm runs. To see: `bin/lab sim --pairs --seed 1 --replay 2088`, at `0eb8a903`.
- Three of 3,700 simulated runs with pairs were late: `--seed 7202`, runs 279, 405 and 1119. In the first, a pair that had just been admitted was its set's only member. The others' alarms were late, which is not traced.
- In 5 of 900 simulated storms a pair raised its alarm with no bug, four of them with clocks up to 1 s apart. It is [not traced](../bugs/fixed/false-alarm-after-heal.md).
- **A pair's untrusted log does not come back in a stall that needs its key,** as when a restarted pair sees its standby's last vote while another validator is down. That breaks P40. Neither stopping a node nor `signer --choose` helps: bring back other validators ([why](../bugs/open/untrusted-pair-stalls.md)). To see: `PairSignerTest`.
- **Kestrels that start together starve the nodes that share their cores.** With all 15 processes on 8 cores, five starts take the p99 to between 10.4 and 15.3 s, where the bound is 9. To see: `lab/scenarios/pairs-crash.toml`, seed 82631 ([results](../../docs/results/pairs.md#on-one-machine)).
- **Patching every node of one client at once, during a dispute, makes payments wait** for up to 27 s. We think that this is because the cold nodes are waited for. To see: `lab/scenarios/pairs-disagree-many.toml`, slots 33 to 39.
- **The aims for waiting are missed in 6 of 33 figures,** by at most 1.2 s. [The table](../../docs/results/pairs.md#waiting) was measured at `7992527c`, before the signer's last dozen mends.

## Fees and floods

[The results](../../docs/results/floods.md) have the figures, and the scenarios are in `lab/scenarios/floods/`.

- **A flood of transfers shuts out busy wallets' payments** ([`transfer-flood`](../bugs/open/transfer-flood.md)), so three scenarios fail. Nothing tells the two apart. At 1.5 times what blocks hold, for 0.4 TSR a block, it left 11% of ordinary payments unfinished a minute after its end (`tipping-transfers.toml`), and when it tipped 15%, half.
  One whose senders each pool a single transfer looks like so many wallets: in an attack with blocks of 256, none of 320 payments got in once the price had moved.
  If it signs again at each price, their p99 is 342 s, since one that misses its first block ranks behind all that is signed at later prices (`transfers.toml`). A tip gets a payment in.
  An application's puts fare the same in a flood of puts (`signing-again.toml`), and everyone does under a flood that outbids them (`any-price.toml`).
- **A few senders of transfers can take half of every block,** since every second place goes to the oldest. In the model, 20 of them made a fifth of payments late when wallets needed nine tenths of each block. To see: `node runtime/dist/tools/floods/main.js 1 shipped`.
- **A flood of transfers leaves heavier calls only 31 places a block,** or five a second. A second flood of 31 tipped puts a block would take those, and transfers crafted to pay tolls could use up a block's fuel before they begin. This is by the rules; no attack stages it.
- **A flood from many addresses delays Ordo's clients if its validation takes over three quarters of a core.** That of `many-addresses.toml` does not.
- **A crowd's answers to a roll call can delay payments once an epoch.** A block takes only 32, but until then they are valid, free, and go before payments in gossip.
  With 18,000, payments waited up to three blocks ([why the queue has 32 places](../decisions/execution/roll-call.md#free-answers)). That takes 18,000 stakes, so a genesis should set `MinStake` far above its default of 1 TSR.
- **After ten lost slots at 90% load, the price reaches 1.75 for a moment,** where we aimed for no change (`lost-slots.toml`). The first blocks after the outage are not full, and each uses up 8 of the credit for lost slots, which then ends before the queue does.
  Letting such a block use only 1 should mend it, but changes the state, and has not been tried.
- **Behind a flood of puts, ordinary payments take up to 9.6 s, and those that outbid it 8.6 s,** where we aimed for 9 and 8 (`signing-again.toml`, `many-addresses.toml`).
- **Three attacks on the pool break their bounds on a shared machine:** `ghost-tips`, `table-squat` and `journal-flood` had a p99 of 9.0 to 10.2 s, where the bound is 9, and up to 3% of Kestrel's votes late.
  On a quiet one they take 6.2 to 8.6 s ([results](past-floods.md#attacks)). We have not traced which resource was short. To see: run four attacks' networks at once on 28 cores and one disk.
- **A flood of puts can keep the price at its base.** A block is busy only if nearly all of it was signed at today's price, so a backlog, or 32 transactions with no expiry, makes the price fall. Ordinary wallets that set no expiry are enough. Payments still go first, but the flood is cheap (`untipped.toml`). It can also make `all-faults.toml` miss its bound on the price, as seed 91701 did.
- **The bound of twice the quote needs a fresh quote.** A wallet that signs more than eight blocks after it, while the price rises, can pay more. So can one that signs that late across the upgrade, since version 2's base fee is 1.4 to 2 times version 1's. A transaction with no expiry pays the new base fee whenever it was signed.
- **A single costly block can take Kestrel over five times the transfers.** The worst of five runs took 5.9 times, which was 0.8 s. We think that it was the first of its kind, which [waits for the JIT](../decisions/execution/fuel-prices.md#slow-signatures).
  An earlier block of bad proofs took 11 times, which we have neither explained nor seen again.
  To see: the times "at worst" of `bin/attack costly-blocks`, which judges the median of three blocks.
- **Ordo's database rewrites far more than a block adds.** When it is reopened after each block, it writes 27 to 100 MB for transfers that add 3. So for Ordo the attacks bound what a block adds, and say little about the compaction that follows.
- **Wallets that share an address with a flood have not been measured** since a first run, in which those that outbid it took 16 s.

## Speed

- **On one machine, the brief's network misses its targets** for the cold start, the warm p99, the time to finality and a validator's cores ([results](../../docs/results/network.md#one-machine)).
- **A restart costs more than it did.** A Kestrel took 15.5 to 20.9 s to vote, where we want 6, since it now also waits for its claim to be final. Wallets whose nodes were all killed waited 32 s, where we want 18: such a node answers 4001 until the next block, which then goes out empty.
- **The fast preset meets none of its targets on every seed,** and misses two of the simulator's bounds on time ([results](../../docs/results/fast.md)). So a long `bin/lab sim` can fail, and `--pairs` draws that preset only when asked.
- With slots of 250 ms and clocks 600 ms apart, two copies of a key both signed a pass in a stall, in one of 1,500 simulated runs. In another, finality came back late after wrong clocks. Neither showed at the preset's 400 ms.
- **Signatures are batched only within one connection, message or block.** A lone one costs what it did. On AVX2 only sr25519 gains, and other processors use the libraries.
- **Import narrowly misses most of its targets, and gains little from 16 cores** ([results](../../docs/results/import.md)). A restart seems about 0.4 s slower than at `25bae47e`, which is not traced.
- **Import has not been run on 40 GB since rows became patches.** A cold row may now take two reads.
- At `c016f4d`, 600 validators on half a core each had a p99 of 11.1 s with 1% offline, and 18.6 s as 30% came back from a power cut. Finality took 17.7 s after a heal. That was one run, of 800 processes. In an overload only 60% of the steady rate was finalized, where we want 80.
- **No network has had 3,000 full nodes, or a large state.**

## The spec

- **It mixes protocol with policy,** and only the rules that changed lately have a purpose, steps and an example. Nobody has yet written a client from it alone.

## Applications and health

These were seen at `c016f4d`, and have not been worked on.

- **Neither Subsquid nor polkadot.js's `derive` finds a block's author.** That needs a change to the block.
- **Wallets miss** `remark`, the total issuance, `system_peers`, `system_dryRun`, `author_pendingExtrinsics` and the query `Core_version`. The hosted Apps page gets 403 from `bin/lab up`.

## Tests

- **`bin/test` has not been run whole on 2 cores,** where it would take about two hours. Five of the short scenarios have passed there.
- No handover has been run between builds of two commits, since a scenario of an earlier commit can have no candidates.
- **The short scenarios have deadlines in wall time,** and miss them on a machine that takes over about 8 s to start a Kestrel ([why](../bugs/fixed/starved-scenarios.md)).
- **The short `accepted-then-killed` cuts off a third of the keys,** so nothing is finalized meanwhile. Only the long `accepted-then-killed-minority` has the others go on.
- The history checker allows any 1013, and 4005 for a nonce after any power cut while a node is out of reach. The promise checker allows neither.
- **A record cannot show all of R1.1,** since it does not say what a node keeps, or each head that it had. Both checkers allow error 4005 for a next nonce if any node may keep a payment that calls for it. The history checker allows it too if the record lacks the bytes of a payment that was not finalized, or follows a power cut.
  The promise checker judges a next nonce beside a payment with an era only once that node has finalized the era's block. Neither judges a nonce that is too high. Unit tests guard the rest.
- **The history checker runs no program,** so it cannot tell whether one of a version other than 1 to 3 should have passed its probation.
- **Naming one attack twice in a run of `bin/attack --short` gives a false breach,** since its recipients follow from its name, and are paid twice.
- **Every attempt to lose data, sign twice or stop finality has found something,** the latest ones included. Each fault is mended or listed here. Many fixes were only read by their second reader, and not attacked: each bug's entry in the journal says which.
- **No round of 100,000 simulated runs has yet been clean.** [The last](../../docs/results/simulation.md#the-latest-round) had 16 violations in 112,532 runs, over many commits. Two are open, and only 5,000 runs have been made since the last mend.
- **Some of the simulator's planted bugs are too rare for it to find** in 30,000 runs: [two, which delay recovery from wrong clocks](../../docs/results/simulation.md#not-caught). A third survived 5,000. One fault of the second review takes it 13,000.
- **Mutation testing leaves out** a node's side of a pair (`engine.pair`), the signer's scheduler, gossip, the pool, RPC, the transport and most of the store, with RocksDB's own syncs. The first two have few unit tests, and rest on the simulator.
- The counts in `kestrel/mutations.txt` are from before the present signing rules, execution and rows of state, and the re-cut planted bugs have not been run.
- **No whole run of `bin/mutate` has yet been judged by its list,** which was put together from several. Expect the first to name a few survivors more, from tests that kill by chance and from code that changed after it was last tried ([results](../../docs/results/mutations.md)).

## Setting up and operating

- **The systemd units have never been started by systemd, and the container's image has never been built,** since our machines run neither.
- An indexer that is running when its node restarts can get 4001, on which Subsquid exits. Run it under a supervisor.
- **The download of JDK 25 has never reached its publisher,** whom our machines cannot reach. It was tested against a local folder, so the address and the file names in `bin/tools.sh` are unproved.
  To see: run `bin/lab up` on a new Debian 12. If it fails, install any JDK 25 and set `JAVA_HOME`. The checksum comes from the same address as the archive, so it guards against damage and not against a dishonest mirror.
- **Installing was tried only as root, on Debian 12 for x86-64.** `sudo` was tested with a stand-in, and the downloads for ARM not at all. Without `apt-get`, you must install Maven, npm and the tests' tools yourself. Maven's version is left to Maven to check.
- **The guides are tested on a smaller and quicker network** than `bin/lab up` starts by default: four validators, with slots of one second. Where the system allows no user namespaces, that test takes the guides' own ports, and so fails while a `bin/lab up` is running.
