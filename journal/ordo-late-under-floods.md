# `ordo-late-under-floods`: an Ordo that is short of CPU serves a bystander late (open)

**Found by** `bin/attack`, on crowded cores.

**How it shows.** While others watched 320,000 keys, a subscriber was told up to 185 ms after a head, against the attack's limit of 120. While strangers flooded a node, it read another after 1.7 s. Nothing was lost.

**Cause,** by reading. Addresses take equal turns in a share of one thread, and clients get a sixteenth of it while a vote or a block is in hand. A bystander waits for one turn of each other address, and for the rests between them. On a crowded core each takes longer.

**Why it is left.** At a new head, all subscribers have work at once, so nothing tells the bystander from the flood until each has had a turn. A larger share would be taken from votes.

**Test.** `bin/attack watch-flood --client ordo` judges the wait. With the whole network on three cores it was 40 ms, and with `--deep` 51 and 85 ms, on seeds 1 and 2. No test shows the bug, since only timing does.

## A fault in the attacks

With `--deep`, the middle node dialled nobody. So it had no keeper, and refused every payment with 1016, which counted as a breach of any attack. It now names the relays as boot nodes.
