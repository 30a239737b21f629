# Why the spec was amended

The older cases, as they were written at the time. The rules have moved on since. The spec once listed every case in a line, which `git show 4c4be946:spec/amendments.md` prints.

| Rule | Case | Found by | Decision |
|---|---|---|---|
| Many | Before any node was written, three cold readings found 42 gaps or double readings | Reading | Each was pinned. The next four changed behaviour |
| N5 | After a long partition both sides were full of their own peers, and nobody dialled across | Reading | A stalled node dials and makes room each slot |
| N7 | Votes dropped by a receiver were never sent again | Reading | Senders periodically forget what a peer has |
| E8 | A heartbeat from another chain with the same keys counted toward S8 | Reading | Heartbeats sign the genesis hash |
| S5 | An anchor outlived S8, so Rejoin could fire forever | Reading | Voting clears the anchor |
| T5 | A proof gave by hash a node or value that T2 and T3 write in place | Writing Ordo | An error, when it is fetched |
| C4 | `init` on another chain's folder | Writing Ordo | An error, which leaves no chain |
| P11 | A block of calls that each grew to 16 MiB took Ordo 4.7 times as long as 2,000 transfers | Measuring | An added page costs 32,000, not 8,000 |
| S7 | With slots under a second, a node with a slow clock ignored every heartbeat as too early, and never resumed | Simulation, 4 runs in 300 | The limit allows for 1,000 ms of clock error |
| N2 | A Hello of another version | Writing Ordo | It does not decode |
| S10 | The operator trusts a log whose mirror is ahead: one node lowered the mirror, the other raised the floor | Writing both | Either; no peer can tell them apart, and the operator has accepted the risk |
| N5 | A restarted boot node with no boot nodes of its own was never dialled again | Simulation | Its former peers redial it once |
| D1 | A patched node kept the bad blocks that it had *accepted* above F, and the stall never ended. Both nodes did | The `divergence-stall` scenario | A changed node forgets those verdicts too |
| F10 | A node dropped a logged but unsent vote of a round far ahead, and could neither send nor sign it on getting there. Both nodes did | A test of switching clients | Own logged votes are never dropped |
| R3 | A node that had joined by state answered null for finalized blocks that it had skipped | The audit | It answers "pruned" |
| N5 | A member whose validator peers all withheld votes went on finalizing by justifications, so it never looked for others, and never voted | Simulation, 1 run in 120,000 | A position that stands still counts as a stall |
| F11 | Kestrel's peers kept only the last 256 justifications, so a node catching up finalized nothing until it neared the tip, and kept every state on the way | The import benchmark | One is kept in every 128 blocks |
| F10 | S3 let one faulty member fill a disk with made-up headers | Reading | Such headers may be dropped past a bound |
| N4, R1 | A peer's many proofs, or a client's one large query, had no bound | Reading | A node may skip the first and refuse the second |
| R2 | "invalid" was sent, by both nodes, for a transaction that was then finalized | Outside review | Only a finalized rival makes one invalid |
| X11 | Free transactions behind a nonce gap closed the pool, and one account emptied blocks | Outside review | An order of eviction and of building |
| N4, N5, R4, D4 | Strangers, members and web pages could cause work or read secrets at no price; conflicting finality passed unseen | Outside review | Bounds by address, checks before work, and an alarm |
| S2, S4 to S9, N12 | A slow clock at start made both nodes sign twice and take back finalized answers; one key on two nodes sealed twice | Outside review | Freshness is a challenge echoed in the chain; launch is the operator's word; silent keys do not author |
| B1, B4, S1, S4 | Clocks an hour ahead for 2 s stopped finality, and authoring, for that hour | Outside review | Votes for early blocks count; the log keeps each sealed slot; a finalized slot leads the clock |
| B7 | A backup that sent its block early kept the first author from signing | Reading | An early block holds nobody back |
| N12 | A node whose only fresh block lost to a fork never asked again, nor did one whose keys had resumed | Reading | Any node asks while its head is not fresh |
| F9, S2, S6, S7 | When heartbeats move the clock or contest a key, and whether a waiting header is fresh | Reading | In rule 1, after the whole input; it is not |
| B1, S7 | Wrong clocks' heartbeats could pull a slow node ahead for hours, and hide their senders' later ones | Reading | A finalized slot in the past resets the chain clock; heartbeats expire |
| S7 | A key that resumed on a fork that then lost never had its challenge echoed again | Reading | It beats until its head is fresh |
| S10 | An old log that lacked only a seal stayed trusted, and could seal that slot again | Reading | The mirror keeps the highest sealed slot |
| B1 | In a stall, nodes that had been led stayed an hour ahead of the rest, and no quorum of heartbeats formed | Simulator | A node is led only while F is ahead of its wall clock |
| B1 | On a chain in the future, wrong clocks' heartbeats left one node an hour ahead of the rest | Simulator | A new head far behind sets the chain clock back |
| C5 | After a divergence, a tick moved one node's head to a block that had been early | Generated scripts | The head stays |
| X11 | A high tip behind a transaction that empties its account held room, and was never paid | Attacking the pool | A run has its lowest priority, and small senders may be spared |
| G, N11 | One client's bug halted the chain; disks grew for ever | The brief | Pairs; history may expire |
| B7, B8 | A dead author cost a third of a slot | A model | Six ranks; voters go first |
| B1, B8 | Who is heard after a clock jumps; an earlier slot's window had no opening time | Writing Ordo | All are; it goes by rank |
| B2, E4, X12, H5, H6 | Seats and slots could be bought for nothing, and a cheap block took two slots | Outside review | Seeds, reports, a toll on depth, dearer signatures |
| H5 | The last toll of `next_key` needed a free scan of cleared keys | Writing Ordo | The first key not skipped pays it |
| X1, H1 | Outputs minted fuel for `end`; sr25519 was cheap | Timing Ordo | A cap; a higher price |
| N6 to N9, N13 | Being late made more work, and 600 validators collapsed | Outside review | Receivers say what they want; retries back off |
| N6, N13 | WantEntries had no stated answer, and a tip behind a gap outranked what could be paid | Writing Ordo | Announce answers; a run's priority may count |
| X11 | A wallet that pipelined nonces held most behind a gap, so it gave way to old spam | Attacking the pool | The oldest gap may go first |
| G1 to G5 | A ban crossed a wish or was lost, a far wish made the partner absent, the mirror missed late votes | Attack on paper | Each is closed |
| G1, G3, R1 | "Waits for Keys" could mean not starting; nobody checked a draft's body root; a dispute had no field | Writing Ordo | It only stays quiet; it checks; `alarm` |
| G3 | A node that executed nothing stayed present, by consenting to F | The simulator | An answer must keep up |
| F10 | One vote had any number of early blocks relayed | Attack | More than f must back them |
| R3 | Wallets waited a slot or two for a restarted node to prove its head fresh | Tracing a restart | It may accept sooner, but not refuse |
| X11 | After one lost slot, the busiest senders waited until the whole queue had drained | Measuring outages | Turns only in a flood |
| S7 | A led node far ahead of the rest never beat or came back, so restarted keys stayed silent | The simulator | It beats in a stall, and follows a quorum back |
| S6 | Twins that had used up the slot's heartbeat both rejoined | Attack | A fresh heartbeat comes first |
