# Which backup author goes next

Blocks are 90% full at peak, so an empty slot leaves a queue that takes nine slots to drain, and a late block delays everyone in it.
With three ranks 2 s apart and 30% of the validators down, one slot in 37 is empty. The spec now has six ranks 1 s apart, and lets
those who voted in the last slot go first (B7, B8). That was chosen from a model. This entry compares it with its rivals on the real engine.

## The rivals

- **Three ranks,** 2 s apart, as in the first version.
- **Six ranks in plain order,** which needs nothing but headers.
- **The parent's author as rank 1,** then the others in order. That author was alive a slot ago, and headers alone say so.
- **Voters first.**
- **Patient backups:** voters first, but windows are 2 s wide after a head that arrived more than 1 s late.

All five are in commit `d29a11c`, where `LAB_OPTS="-Drule=three|plain|parent|voters|patient -Ddistance=N" bin/lab sim scale --validators 60` runs them.
The simulator has three regions and 300 transactions a second, and every node in it is a Kestrel. Figures are the p99 from submitting to finality.

## When 30% lose power

There were ten faults for each rule (`--offline 18 --slots 11`, seeds 1 to 10). Each begins at a random moment of a slot, and about a minute's transactions are measured.

| Rule | Median fault | Second worst | Worst |
|---|---|---|---|
| Three ranks | 10.6 s | 15.1 s | 26.4 s |
| Six in plain order | 8.6 s | 8.9 s | 10.4 s |
| The parent's author | 7.8 s | 8.0 s | 9.5 s |
| Voters first | 7.0 s | 8.6 s | 10.4 s |

In six of the ten, voters first cost nothing that could be seen. Its worst cases equal the plain order's, as they must when the fault has only just
begun: the dead have voted in the last slot, and so keep their turns. The parent's author is better there, and a little worse in every later slot.

## When the network is merely slow

A reader feared that windows of 1 s would make a rival block in every slot, while finality still kept up and so never widened them. We multiplied every round trip,
which is normally 4 to 200 ms, and ran seeds 1 and 2 for 15 slots each.

| Rule | Round trips × 8: blocks a slot | p99 | Round trips × 12: blocks a slot | p99 |
|---|---|---|---|---|
| Three ranks | 1.0 | 10.5, 10.8 s | 1.0 | 12.7, 13.1 s |
| Six, plain or voters first | 1.3 | 11.4, 13.6 s | 1.5 to 1.6 | 14.1, 17.0 s |
| Patient backups | 1.0 to 1.2 | 11.0, 11.1 s | 1.3 to 1.4 | 14.0, 15.2 s |

The fear is partly right. At eight times the delay a quarter of the slots have a rival, and at twelve times half do. That costs 1 to 4 s against three ranks.
It does not feed on itself: every slot still finalized a block, and no transaction was lost. With processors four times slower (`--slowness 4`) no rule
made any rival, and all gave 8.6 s, since a block is announced before it is executed.

## The choice

Voters first stays. It is the best in the usual fault, and one who floods each first author does not thereby keep the chain, as the parent's author could.

Patient backups win back about half of the loss, but only when round trips take over 1.5 s. We left them out. They would add a time of arrival to B7 in both clients,
which nothing else in authoring depends on.

[The first measurements](../../runs/first-outages.md) have the same outage on real nodes.
