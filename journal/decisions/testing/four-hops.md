# Attacks on a network four hops deep

*2027-01-05*

The second review put the two attacked nodes two hops apart. We added `bin/attack --deep`, with four, and ran every attack in full on machines of their own, where a missed target cannot be blamed on load.
Eight fell short, and most not by the harm that they were written to do.

| Attack | What was seen | Cause | Change |
|---|---|---|---|
| `false-sources` | p99 18.2 s | The member's votes for far rounds reached only its targets. They took it for running and waited a turn, and the others did not, so two backups authored at once | B8: a vote that is not relayed makes nobody heard |
| `block-bomb` | p99 12.1 s | The first backup had seen the header, and waited one more width: exactly until the second's turn | B7: it waits a width and a half |
| `false-sources`, `false-invalid` | A sender stuck for four slots; 214 payments not final in time | A transaction came back from a block that lost, and was not passed on, since the peers had "had" it | N9.6: it is new again |
| `future-chain` | Ordo relayed 25 of 60 | It announced blocks of any slot | Ordo alone |
| `take-places`, short | 7 of 8 newcomers kept | The new rule that gives a caller the newest caller's place ignored subnets | N5 |
| `empty-blocks` | p99 11.7 s | Relays offered by priority alone, so unpayable tips took every offer | N9.2: every other offer goes to senders in turn |
| `ghost-tips`, `table-squat` | p99 12.8 and 32.6 s | Large transactions used up a peer's bytes, and the payments behind them in the same request were dropped | N9.7: small ones go first |

For B7 we weighed half a width, which also keeps the two backups apart, and is quicker under attack. But it would make an honest network fork more often when a full block's body is slow, so we chose the longer wait. We ran only that.

Neither change to B7 or B8 stops a member from splitting its own slot: it can still release a valid block just as the backup's window opens. That costs one round of timers, about 4 s, in the slots that it would have authored.

Our first `table-squat` passed on the code that it was written against, because 240 addresses left a megabyte free. Our first `watch-flood` reported waits of 0 ms, because it took a failed question for no wait.
