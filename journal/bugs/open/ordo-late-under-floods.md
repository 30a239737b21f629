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

We ran `floods/many-addresses.toml` with two validators, for about a minute of flood, on four cores of a crowded machine. In the last three rows the wallets' Ordo shared one core with a busy loop and other work. Each row is one run, with seed 7.

| Build | Its thread got, in cores | Outbidders' median and p99, s | Ordinary payments' |
|---|---|---|---|
| `d0e2cd2ae` | What it wanted. It idled for 36% | 3.9; 6.6 | 3.8; 6.9 |
| 0.2.0 | Not recorded | 11.2; **17.0** | 11.5; 16.9 |
| `d0e2cd2ae` | 0.35 | 5.3; **15.7** | 6.7; 22.8 |
| With most of [a cheaper intake](../../decisions/ordo/ordo-intake.md#clients) | 0.28 | 6.9; **16.7** | 9.3; 16.8 |

So the bound of 13 s is missed when the thread is full, by 0.2.0 too, and the door has not made that worse for outbidders. A busy wallet then has a 257th of the time, which is far too little.
No rule of the door can end it. R5.1 has a node validate whatever comes from an address with fewer than 16 waiting, and a flood that the program refuses has none.

## A fault in the attacks

With `--deep`, the middle node dialled nobody. So it had no keeper, and refused every payment with 1016, which counted as a breach of any attack.
The first mend had it name the relays as boot nodes. A second reader found that weaker: its honest peers were then vetted, and no longer shared a budget with the attacker.
It now dials only one more node, its keeper, which has no other peer. So all blocks and votes come to it from strangers again.
