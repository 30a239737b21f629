# Votes go to every follower, at most every T/40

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
