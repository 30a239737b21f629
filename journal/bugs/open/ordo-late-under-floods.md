# `ordo-late-under-floods`: an Ordo that is short of CPU serves a bystander late (open)

**Found by** `bin/attack`, on crowded cores.

**How it shows.** While others watched 320,000 keys, a subscriber was told up to 185 ms after a head, against the attack's limit of 120. While strangers flooded a node, it read another after 1.7 s. Nothing was lost.

**Cause,** by reading. Addresses take equal turns in a share of one thread, and clients get a sixteenth of it while a vote or a block is in hand. A bystander waits for one turn of each other address, and for the rests between them. On a crowded core each takes longer.

**Fix, of two causes.** An origin that has asked little of late may take every second turn, within its equal share. And the rest that one long step has earned is taken in parts of 32 ms.
On a made-up clock, a bystander among 50 flooders waited 400 ms, and now at most 8. The longest rest was 195 ms. The cost is that a busy origin may wait for twice as many turns.

**Tests.** `ordo/test/steps.test.ts` has those two, which failed before. Before the fix, `bin/attack watch-flood --client ordo` gave 40 ms with the whole network on three cores, and with `--deep` 51 and 85 ms, on seeds 1 and 2.

**Still open.** The fix has not been measured on real nodes that are short of CPU, so other causes may remain.
With its whole network on two cores, `bin/attack --short made-up-offers` was withstood in one run, and Ordo fetched all 120 real offers. That attack does not time them.

## `many-addresses-delay-ordo`

Once a flood takes all of RPC's share, a busy wallet gets only as much as each of the flood's addresses. It is left, since R4 demands equal shares, and only validating a transaction tells a flood from wallets.
`ordo/test/sharing.test.ts`, "a flood gets no more time by having more addresses", is expected to fail.

## A fault in the attacks

With `--deep`, the middle node dialled nobody. So it had no keeper, and refused every payment with 1016, which counted as a breach of any attack.
The first mend had it name the relays as boot nodes. A second reader found that weaker: its honest peers were then vetted, and no longer shared a budget with the attacker.
It now dials only one more node, its keeper, which has no other peer. So all blocks and votes come to it from strangers again.
