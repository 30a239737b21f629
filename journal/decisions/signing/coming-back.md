# Coming back after a restart

A validator must never sign two conflicting votes. Syncing each vote to a log covers a crash, but not
a disk that was wiped or restored from a backup. And an old disk looks, from inside, exactly like a
current one.

## Options

- **Trust the log**, and import it when moving. Only as good as the file is recent.
- **Listen for a while** for one's own key, as Ethereum clients can. It catches some cases and proves
  nothing.
- **Stay silent until a block made after this start is final**, then vote only in later rounds.
  Chosen, for every start. Had the earlier process voted in such a round, more than a third of the set
  must have equivocated. It needs nothing from the disk, and costs a slot or two.

The catch: if over a third restart together, all wait and nothing becomes final. There has to be a
second way in, and that is where the drafts failed.

## Failed drafts

All figures are failing runs of a **model** with 4-7 validators and a hostile schedule.

| Draft | Failure | Runs | Change |
| --- | --- | --- | --- |
| Resume on a quorum of heartbeats, with any log | Wiped nodes finalized a conflict, with nobody malicious | 11 of 3,000 | The log is made with the key, so a missing one is noticed, and is untrusted |
| Sync only the previous round and one's own votes | Finality stopped for good, on intact disks | 68 of 10,000 | Both rounds' votes, and the blocks they name, are synced first |
| The first fix for that | It forgot the same for the round at which voting resumes | 9 of 10,000 | The same rule there |
| One heartbeat | Stall | 2,488 of 3,000 | One every slot |
| "Caught up" on a peer's word | The finalized head went backwards | 61 of 3,000 | Head queries also wait for a fresh final block |

## The corrected rules, in the same model

| Disks | Runs | Conflicts | Double votes | Stalls |
| --- | --- | --- | --- | --- |
| Intact | 20,000 | 0 | 0 | 0 |
| Empty, within the fault bound | 20,000 | 0 | 0 | 0 |
| Old, within the fault bound | 20,000 | 0 | **386** | 0 |
| The same, with `auto-resume` off | 10,000 | 0 | 0 | 0, but 9,689 needed an operator |
| Old, any number | 3,000 | **3** | **187** | 62 |

The zeros with `auto-resume` off hold until the operator acts: giving the command to resume blindly
caused double votes in 250 runs.

## The choice

An unnoticed old log cannot be both safe and automatic, using that disk alone. We kept resuming
automatic, since a mass restart should not need hundreds of operators, and added a second record: the latest
signing position is also synced to a mirror outside the data folder. A log that is behind its mirror,
or has none, is untrusted. **The mirror was not in the model.**

One case is left: the whole machine is rolled back, mirror included, while finality is stalled, and no
reachable peer holds the lost vote. Turning `auto-resume` off closes it, as does keeping the mirror on
another machine. The model also left out torn writes, 600 voters, and clocks more than 0.5 s wrong.
