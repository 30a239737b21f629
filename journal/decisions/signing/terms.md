# Terms: the chain says which process holds a key

## The problem

Forty-one bugs in this journal are about signing, and each fix brought the next. A process decided whether it might sign from what it had *not* heard, and for how long.
A cut, a pause or a wrong clock fakes any silence, so every fix was another wait. `signing.md` had reached 7,755 words, and [`failover`](../../bugs/open/failover.md) was still open in five forms.

## The options

| Option | Closes | Why not |
|---|---|---|
| A session key in memory, which everyone verifies | Failover and twins | After a restart of all no key is left, and every restart is a change of set |
| A record at t peers, written before each signature | Also snapshots and copied logs | A round trip and a sync for every vote, and no side without a quorum could seal |
| Punishing two seals only on one parent | The harm of a second seal | It narrows a promise. Two seals for a slot stay an offence |
| A signer of three processes | A takeover within a slot | It cannot be the default, nor stop a key from being started elsewhere |
| **Claims** | Failover, and twins while finality goes on | Chosen |

Every start already had a random value finalized, but only the new process looked for it. A claim is that value in a form that any holder of the key can recognise, so the old process looks too.
GRANDPA's own lemma then keeps the two apart, with no clock (S17). Headers and votes keep their formats, and a node that knows nothing of claims echoes them like any challenge.

The design was first tried in a **model**, with liars, splits, wrong clocks, rollbacks and twins. A second look at it found eight attacks, which brought the waits before a draw, a join counting as a start, and claims that travel without a heartbeat.
Those waits protect progress only: without them, backups of over a third of the keys, started by mistake, halted finality in 50 runs of 50.

## What changed on the way to real nodes

| First written | Why it did not stand | Now |
|---|---|---|
| The log keeps every claim drawn | A candidate among older nodes draws one every 64 blocks, for ever. A small cap is no cure: a forgotten claim that the chain counts costs the log its trust, so some restarts of all in one stall would halt the chain | The greatest of each run stands for the run. At most 1,024 |
| Admission raises the slot floor | S4.1 takes a raised floor with no later seal for a key that was yielding, so two restarts in a row would have cost 20 slots of sealing | `barred_to`, in memory. The next process waits by itself |
| Any head will do as a base | After `history trust` or a lost chain the claim could be below the term, and claims between the two would fence nothing | A claim must be above the term |
| A key reports presence once it votes | Older nodes fold a candidate's claim, so it was never admitted, so never present, so never elected. The simulator broke "the greatest stakes are seated" in 1 run of 300 | A candidate with a claim is present |
| A claim goes out when drawn | Our mistake, not the design's. The write failed after the claim had gone, and the next run took it for another process's: 1 stall in 3,000 simulated runs | It waits for the write |
| A claim and a fold take turns | A heartbeat replaces its key's last, so the fold dropped the claim before an author had echoed it. See below | The fold waits for the echo |
| Only members that are not past the node back a key | A member that authors for the next set never sealed after the others had skipped without it, which an old test caught | It counts as no member there (S16) |
| A new format for history files | Older nodes could no longer import them | Two optional fields |

Heartbeats checked by each of 40 simulated validators, in each of the slots 2 to 4 after a launch. `SimulatorTest` allows 13.

| Rule | Checks |
|---|---|
| A fold first, then in turn | 26.7 |
| The same, and no heartbeat for a claim that the head counts | 23.1 |
| The claim first, then in turn | 15.6 |
| No fold until the head counts the claim | 8.1 |

The second was a wrong guess at the cause, and was reverted.

## The takeover's gap

The old process stops once the claim is in an estimate, and the new one starts once it is final. Liars can prevote the claim, precommit below it and fall silent. Neither process then votes, and the chain needs one.
In the model that lasted for ever in 44 runs of 50.

The old process cannot simply vote on: it cannot tell "not final" from "final, and only a liar holds the proof". Passes do not help, since they finalize nothing. Only the new process knows that it was not admitted, so it says so:
after 16 slots of stall it **withdraws** its claims for good, and the old one logs them as its own and resumes (S15.1). In the model the gap then closed in 200 runs of 200, within 16 slots of the heal.
In 6,000 more random runs, a third of them with a wait of 2 slots to force it, some 3,000 withdrawals broke no check.

If the new process is gone, nobody can give that word. The node then reports `handover_stalled`, and names `history trust`.

## What no design can close

[The page of limits](../../../docs/limits.md#signing) has the three cases, each with its proof. `FailoverTest` keeps the third as an expected failure.

## What each part gains

| Part | Closes | Test |
|---|---|---|
| The fence on the estimate | Old rounds given one by one | `TakeoverTest` |
| A final foreign claim costs the log its trust | A suspended machine; a log with a slot far ahead; a log from before the last admission | `GivingWayTest`, `ClaimsTest`; on real nodes, the case `failover` |
| A lease of 6 slots, and as long a wait | A standby with a copy of the log | `TakeoverTest` |
| Withdrawal | The gap | `TakeoverTest` |

## What it costs

- A restarted key votes about a slot later, and makes no blocks for six more. Backups author meanwhile.
- After a quick restart of all, blocks resume seven slots after the head. With two Kestrels and two Ordos on three cores, and slots of 1.5 s, finality resumed within 11.3 s in each of three kills of all. The deadline is 17 s, so S16's wait stays.
- A side with at most f members makes blocks for 6 slots, not 16. Members beat from a lag of 4 slots, not 12.
- A process that was replaced stays away for 16 slots after its standby has stopped.
- Machines of over a third of the keys that are restored to before their last admission now lose their trust when they see that block, and need their operators.

## What came next

The older rules at first stood beside these, and were then [deleted](deleting-the-waits.md). The rules that this entry cites are numbered as they were then.

## Tried by someone who wrote none of it

At `84d9bf92`, 57 networks of real processes of both clients: four or seven keys, or one, slots of 1 s, no payments, and up to ten networks on six shared cores. A cut held a link's bytes, and lost none.
A listening peer on every node heard 32,270 votes and 4,835 seals. **No key signed twice,** and no node wrote evidence. As a control, the listener did report both clients' double votes and seals when a sole validator's copy was started out of earshot.

| Tried | Runs | Seen, in slots |
|---|---|---|
| Failover to an empty machine, with the old one killed, frozen or cut off, and later back. Each client to each, and to and from a pair | 15 | From catching up, the standby voted after 5.7 to 8.0, and sealed after 37.8 to 46.9. The aims are 5 and 21. Finality paused for at most 4.5 |
| The standby is then stopped | the same | An old pair took the key back in 7.9 to 17.9. All 12 single nodes had become contested, and so needed a restart. The 11 that got one voted within 11.8 |
| Twins of one key, or of three of seven, empty or copied, beside a healthy original | 8 | The original kept its keys. The longest pause was 2.9 |
| Such backups of three keys, while the original restarts, freezes or is cut off | 8 | **4 stalled for good.** The 3 whose backup had been running for ten slots did not |
| A failover while, or just before, another member of four is down | 8 | **4 stalled.** Two needed `history trust`, a pair a restart, and one waited for the other member |
| One key of four on an old data folder: with its mirror, an old one, or none | 4, of 4 restores each | It voted after 2.8 to 14, and once, on a starved machine, after 37.9 |
| Two keys of four restored with their mirror to 12 slots before | 2 | **Both stalled,** though that was after their last admission. Peers still hold votes that the log lacks (S6.1) |
| A restart of all, four times running, also of a sole Kestrel, Ordo or pair | 5 | Finality returned 7.6 to 10.7 after the stop, and once after 23.6, of which starting took 15.7 |
| All killed again 2 to 9 slots after starting | 3, of 4 times each | It returned within 7.9 of the second kill |
| A rolling restart, twice round | 2 | The longest pause was 2.3 |
| After a failover all restart, and the old machine too | 2 | It returned within 7.7. Once both processes gave the key up |

The stalls beside a standby have two causes. In both, a process that never votes costs a single node's log its trust, so stopping it and restarting the original does not help. `history trust` ended the first within 6 slots, but `/health` does not name it.

1. **The older rules.** The original comes back in a stall and listens again (S6.2). It hears the standby's heartbeat, and is contested, which marks its log untrusted for good (S6.3). The standby cannot be admitted without finality.
2. **A claim that is final, and dropped.** A copy that catches up by two rounds may draw, though finality has stopped (S13.2). When the cut heals it is contested, and drops and withdraws its claim (S18).
   The original's estimate is not yet fenced, so 0.4 s later it finalizes that claim itself, and loses its trust (S15). Its log held the claim afterwards, so we infer that it took it back too late. Ordo showed this in 2 runs of 2, and Kestrel not in its one.

Both cures [came later](deleting-the-waits.md): that a heartbeat of an untrusted process costs no trust, and that a withdrawal gives back the trust which its claim took.

`pairs-signer`, `led-restart` and `short/twin-before-seat` passed with seed 91447. `short/crash-loop` failed, with finality back after 23.1 s where 21 are allowed. Three other networks shared its cores, and its Kestrels took 13 and 16 s to start. It was not run again.

12,000 fresh simulated runs, a quarter with pairs, found no second signature, and one violation: finality took 43 s to return after clocks were set right, where 33 are allowed (`bin/lab sim --seed 914404 --replay 243`). The set's only member was voting, and made no block for 14 slots. That was [the old rule of yielding](../../bugs/open/chain-in-the-future.md).

## Claims that no process had read

A test on real processes got four double seals from a machine that came back by `kestrel join`, in a split. Its log stayed trusted, and its standby's claim lay below the block at which it joined.

| Cure | Verdict |
|---|---|
| Bar resuming if F is well past the log's last vote | Lost. A node that catches up and then restarts in a stall has read those blocks, and may be needed |
| Save how far the log has read | Lost. It costs a write for each finalized block, and a new format |
| Read the stored headers since the last vote, at each start (S13.3) | Kept. That is about 64 headers. A join in a stall that needs the key now also takes `history trust` |

## Replaced machines that back each other

The same test failed two keys of four over, one after the other, and then let the two old machines meet. The first had not read its claim, so its heartbeat backed the second, which sealed beside its standby in 3 of 3 runs. The argument for the lease had taken each honest member for one process.

The later machine has seen the earlier one replaced, so it is in a later round. S4 therefore counts only backers that are not behind. An honest side of a split soon comes to one round, so it loses little. The line for t backers is unchanged, since a restart of all depends on it.
