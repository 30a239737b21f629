# What the simulator found once it had liars, elections and fewer excuses

*2027-01-05*

A review found faults that 100,000 simulated runs had not. The simulator then got [the faults that it lacked](../../../docs/simulation.md), and each of its excuses was held against the spec.
The review's faults had been mended by then, and [it finds them again](../../../docs/results/simulation.md) when they are put back. This entry is about what else it found. Run numbers are those of the day.

## Excuses that the spec did not cover

| The simulator excused | Now | And found |
|---|---|---|
| Every double signature of a twin | Not on a calm network | A late twin that signed unnoticed, in three ways |
| A rolled-back machine, for the rest of the run | Only once its key has gone on without catching up | The mirror that vouched for a backup |
| All transactions but one, submitted after healing | Every one that was accepted | Nothing new |
| Twins' nodes, from making progress | They must follow | Nothing |
| The ten slots after wrong clocks, if there was a traitor; and a slot for each change block that could have been made | Traitors too; only blocks that were made | Two causes of late recovery |

## Signing twice

- **A late twin rejoined without ever holding the other's vote** (1 in 10,000 runs). Finality can outrun one member's vote, and after that both cast the same ones. The process at work now answers a heartbeat that it did not sign.
  Our first version still failed in 4 of 3,000 runs of twins. The answer could be a slot late, so the newcomer now listens again if the other has spent that slot's heartbeat. And folds can make a whole small network beat, which let a key seal before it had listened.
- **A new machine trusted an old log** (1 in 5,000 runs that lose logs). Its first start made an empty mirror, and the backup that was restored next was not behind that. A mirror is now made only for a trusted log.
- **One fast clock sealed far ahead,** if its node started before genesis. The confirmed clock counted from genesis as if a quorum had borne that out. Runs began only 4 s before genesis, which had hidden most of it.

## The ten slots

Earlier rounds had missed this bound about 6 times in 100,000, and we had not found out why. We had taken it for a sum of waits with no slack. It was two faults.

**A led chain that restarted went back to F's slot,** and then had to live through every slot that already had a block.

| Option | Verdict |
|---|---|
| Skip to the best block held, early or not | A faulty member can fill later slots one by one, and each skip costs a slot |
| Go on from the last slot in the signing log | Among 600, too few keys have sealed lately to lead the rest |
| Save the slot with the rounds | A restarted node would overwrite rounds that it has not taken up yet |
| **Keep the head's slot in a file of its own** | Chosen. It is the node's own word, and costs one sync a slot, only while finality lags |

**A heartbeat from far ahead went round for ever.** It hid its member's true ones for four slots, and as one node dropped it, another sent it again. Heartbeats that agree are now held beside it.

## Stalls

- Members that had started with a wrong clock sat out its correction, while the full nodes between them took it, and so dropped their heartbeats. A stalled node that has not caught up now adopts the wall clock.
  The price: a glitch during a stall can now lead the chain ahead if any member has restarted, even with the right time.
- Heartbeats went only to the peers that wanted that member, and on a ring some reached nobody. A node also stopped asking once it held t, although some did not count.
- A node three hops from any member never caught up. Each hop may wait a slot to fold, and the answer was passed back for only two.
- Every heartbeat was dropped at a change of set, so with a change in every block no challenge was echoed.
- A key that started at a launch had never had its challenge echoed. Once seated, it could not listen, and so not vote, for three slots.
- Strangers that answer calls ranked with members, and took turns to sit on a request for a transaction or a body. Members now have turns of their own.
- A traitor's fifth block for a slot waits until an honest one is built on it. With two such in a row, one node never admitted the others' chain, and its key never resumed. Our first mend missed that sync, too, stopped at the second.
- A node that had started with a fast clock sat out the correction while the others finalized. It now goes back when F keeps the new time.
- With short slots, a member whose clock was a second behind never had its challenges echoed.
- An honest node passed on a stranger's made-up folds, which used up its own share at the next node.
- After a change of set, nodes differed on who had been heard, and split two rounds running. All now count as heard in that slot.
- After a long partition, a node fetched the other fork at 8 blocks in 2 slots, hardly faster than the chain grew. Each epoch's bodies came to be wanted only once the last was executed, and then waited their turn among 400 that a traitor withheld. A body now goes first for its first slot.
- A node whose tree a traitor had crowded never took that traitor's second change block for a slot, although the others had built on it. It now takes one such block each slot.
- Strangers soaked up the challenges of a candidate four hops from any member, which then could not listen when it was seated. Two of the three peers asked are now vetted.

## A capture

After the clocks were set forward, no honest key could seal until the new time was borne out (S4). A stall would have done that, by heartbeats. But a traitor kept sealing slots that were six behind,
so finality went on, and it authored every block. A key that may not seal now beats. This showed once in 400,000 runs.

## The last three excuses

| The simulator excused | Now | And found |
|---|---|---|
| Any slot or vote that a rolled-back machine forgot | A slot sealed by a fast clock, and a vote that no reachable peer held | A machine that was back within the slot sealed it again, with a right clock, in about 1 of 800 runs of lost logs and crashes |
| A twin, in any run with other faults | Only if the wires and machines between the two were in fact troubled while it listened | Twins with clocks a second apart both signed, in 1 of 1,500 runs of twins with such clocks |
| Time going back from a node's own seal | From the confirmed clock, worked out apart from the engine | Nothing |

A key now leaves alone any slot that had begun when its process started, give or take the error of two right clocks. That costs a restarted validator at most one slot, which a backup fills.

The slower twin had beaten in its own slot, and answered only in the next, after the other had stopped listening. Our first mend had the faster one listen again on seeing the earlier slot.
Writing it for Ordo showed that this could not work, since a key's later heartbeat hides its earlier ones. So the slower twin now answers at once, in the faster one's slot.

The next 5,000 runs found a third way. After a led clock had gone back, a key's own earlier heartbeat hid those of both twins. One rule now covers all these: a heartbeat that another may hide does not show a key.

Our first stricter check had a hole of its own. It judged a twin by the time after its heartbeat, and so excused one that never listened at all. We saw that only because the plant `seated-unheard` survived.

## A node that is ignored

Strangers took all four places of a full node, served it the chain, and dropped its transactions and its challenge. That failed 9 of 300 runs of `few-places,strangers,crash`.

| Option | Verdict |
|---|---|
| Keep a place for a boot node | 5 of 300, since strangers fill the boot nodes too |
| Win a place by dialling more | Not tried. A node gives one place every 5 slots, and 11 strangers ask for it each slot |
| **Do without a place** | Chosen: none of 300 |

A node that turns a caller away listens to it for a second first, and that is enough for a transaction. So the dial that heals a partition now also runs when blocks with room keep leaving a transaction out,
or do not echo the node's challenge. No peer's claim can cause either. A challenge needs an answer, so its sender is kept for up to a slot more.

At first only a node's own clients' transactions counted. On a ring, 2 of 500 runs then failed: the node knew no member, and the neighbours that it handed them to did not carry them on.

## Rare corners

Two faults of the review were not found in 10,000 runs. One needs a led chain, a member left alone for many slots, and its log lost just then. With faults drawn one by one, we reckoned that at a few runs in a million.
Fewer kinds in a run were not enough: none of 600 runs of just those three found it. It took runs that begin with wrong clocks, and faults that are long and come one at a time. Then 4 of 400 did.

The other, a network with no room, no longer stopped a node at all, now that it can do without a place. So the simulator now asks that each node find one, and gives runs with few places more nodes that are not members.

## Wrong guesses

- We took away the rule that a node with four places meets no strangers. In 1 run of 2,000 they then took all four, served the chain, and dropped its transactions. We first answered that with a new assumption in the spec, which was only an excuse.
  Then we kept a place for a boot node. That took 9 failures in 300 such runs to 5, since strangers fill the boot nodes too, so it was not kept. [The cure](#a-node-that-is-ignored) came later.
- With that many runs, keys that lost their logs did seal again after a quorum's clocks had gone back, which the spec says can happen. The simulator now excuses just those slots.
- The check for sealing far ahead allowed 6 slots. By the spec's own constants it is 6 to 8, by the length of a slot and the error of right clocks, and two runs failed wrongly.
- Our first mend for launched keys covered only candidates. A member that left the set for one block had the same trouble.
- Three more checks asked for more than the spec. One took a network with stuck disks for calm enough that twins must hear each other. One blamed liars for the backlog of a network that had just started. The third expected a node to sit out a drift, although it had finalized only old blocks.
- Our first made-up chains halted nothing in 400 runs: nodes could fetch them after all. It took the real attack's shape, thousands of small headers, to find the halt.
- The last round's two violations were the simulator's. A process that was to die in a crash of many could be spared, with its effects already dropped. And our tighter allowance for change blocks forgot those that traitors seal.
