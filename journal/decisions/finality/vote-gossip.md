# Each member's votes come from three peers

## First: to every follower, at most every T/40

**Problem.** Each of 600 validators must get 1,200 votes a slot. With bitmaps every signature is checked once, yet it
still *arrives* about 21 times. The whole set votes within 100 ms, which is less than one trip between regions, so
two neighbours send each other the same votes before either's bitmap has crossed.

**Options.** Simulation: `bin/lab sim scale --validators 600 --rate 0 --slots 2`, one seed, at commit 4ca2909, where
system properties choose the variant. Traffic is what one validator receives in a slot.

| Votes of others are sent | Slot start to finality, p50 / p99 | Messages | Signatures | Vote bytes |
|---|---|---|---|---|
| To all, at once | 911 / 2,185 ms | 22,791 | 22,720 | 8.0 MB |
| **To all, at most every 25 ms (T/40)** | **385 / 415 ms** | 566 | 25,513 | 1.8 MB |
| To all, at most every 50 ms (N7's limit) | 445 / 487 ms | 449 | 25,233 | 1.7 MB |
| To 4 peers every 25 ms; the rest get bitmaps, and what they still lack after 500 ms | 495 / 961 ms | 514 | 4,221 | 0.4 MB |

**Choice.** The second. The pause is taken after a send, not before it, so a lone vote in a small network leaves at
once. The last row saves 78% of the bytes, but 1.8 MB a slot is 2.4 Mbit/s, which limits nobody, while a node that is
none of its neighbours' four waits out the 500 ms. It would also need a change to N7, and to Ordo.

**Wrong guesses.** That sending at once would be fastest: each checked vote then makes 24 messages, and the consensus
thread falls two seconds behind. That bitmaps would cut duplicates to about six, as the first model with 8 peers had
it: validators' ordinary peers are mostly validators too, so they have 24. And drawing the eager peers afresh for each
send saved only half, because a peer that is drawn once gets all that it was spared before.

## Then: receivers say what they want

"1.8 MB a slot limits nobody" was wrong: with ordinary packets and half a core a node, [the network collapsed](overload.md). The trial with
four peers had been slow because the *sender* chose them, blindly. Now the receiver does (N13). Every Votes message shows all that its sender has, so a node
sees which peers are first with each member's votes, wanted or not. It wants each member from the two that have been first, and from a third drawn by lot.

Being first is easy to fake, so three things limit a liar. The drawn place moves every eight slots. A peer that shows a wanted vote and keeps it back
loses its merit for that member. And a vote that was only shown is asked for, of each peer in turn, with those who have failed before asked last.

Transactions follow the same idea, with one more: a transaction gains nothing by reaching the next author early. So offers are gathered for 400 ms during
most of a slot, and hurry only in its last second. Offers come from seven peers and a block's entries from two. A node's own clients' transactions still go
to every peer, or a node that nobody had chosen could never get them out. That needed a flag which the first draft of N13 lacked.

`bin/lab sim scale --validators 600`, with the costs assumed before they were measured. One seed; the first two rows have 4 slots and the others 5.

| | Submit to finality, p99 | Slot start to finality, p99 | Messages a slot | kB a slot |
|---|---|---|---|---|
| Everything to everyone (96f1a63) | 7,032 ms | 915 ms | 3,669 | 2,899 |
| Wants: votes every 40 ms, offers every 50 ms in the last second | 7,099 ms | 911 ms | 1,196 | 823 |
| The same, over 5 slots | 7,074 ms | 910 ms | 1,192 | 819 |
| Hurrying for 1.5 s | 7,063 ms | 912 ms | 1,356 | 832 |
| Votes every 50 ms, offers every 25 ms | 6,993 ms | 931 ms | 1,465 | 836 |
| Votes every 100 ms, offers from ten peers | 7,112 ms | 1,025 ms | 1,372 | 853 |

**Choice.** Votes every 40 ms and offers every 33 ms, between the third row and the fifth. A vote now arrives 2.6 times, not 21.
[The results](../../../docs/results/overload.md) have real nodes' figures.
