# Fees in a flood

2027-01-05

**The problem.** At `c016f4d` the price rose with every full block, and a transaction paid whatever it was when a block took it. Behind bots that tipped one unit,
wallets paid up to 1,024 times their quote, and a fifth of their payments were not final minutes after the flood. The bots' old backlog kept the price up, and so did an outage.
Every put paid for the worst trie, so a block held about 900. We had changed the price, the order of a block and the pool one at a time. This time we modelled them together first.

## What others do

| | Ethereum's EIP-1559 | Polkadot's multiplier |
|---|---|---|
| The price moves | By up to an eighth a block, toward blocks that are half full | By under 0.006% a block, toward blocks that are a quarter full |
| After 50 full blocks | 361 times as high | 0.3% higher |
| What a signature bounds | A cap that it names. Wallets commonly set about twice today's price | Nothing but the tip. The price is too slow for that to matter |
| Who goes first | The highest tip, among those whose cap covers the price | The highest tip, for the share of the block's weight or length that it takes |
| In a flood | The price soon reaches the flood's budget, and so does everyone's. A payment whose cap was passed is stuck, with all its sender's later ones, until it is replaced or the price falls | The price does nothing for hours. A flood at the base price fills pools, and a wallet that does not tip waits behind it |

The figures follow from their rules. `c016f4d` had Ethereum's speed and Polkadot's lack of a cap, which is the worst of both. Ethereum's cure needs a field that Polkadot's libraries do not sign,
and room for blocks of twice the target, which we would have to take from the 2,000.

## Five designs

`node runtime/dist/tools/floods/main.js` plays each against twenty-two cases, with one pool that every author sees. For five minutes 6,000 senders offer three times what blocks hold,
up to 16 times the base price. Wallets send 330 payments a slot, a fifth of them from twenty busy ones. All figures here are from this **model**, with seed 1. This section's are from its first version (`eb5758e0`), which sent no applications' puts.

| Design | A transaction pays | Goes first | The price counts |
|---|---|---|---|
| No ceiling (`c016f4d`) | Today's price | The highest tip | Every full block |
| Ceiling, as EIP-1559 | Today's price, and waits if that is over twice the price at its era's birth | The highest tip | Full blocks, less a credit for lost slots |
| Auction | The price at its birth | The highest price and tip | Only what was signed near today's price |
| Dated | The lower of its birth's price and today's | The most lately priced, with tips in proportion to the price | The same |
| Dated, with a lead | The same | The same, and a transfer counts as if it paid twice | The same |

The p99 of ordinary payments in seconds, and the share that took over 30 s:

| The flood | No ceiling | Ceiling | Auction | Dated | With a lead |
|---|---|---|---|---|---|
| Puts, untipped | 337 (96%) | never (20%) | never (19%) | never (20%) | **7.9** |
| Puts, tipping one unit | never (100%) | never (88%) | never (56%) | never (38%) | **7.9** |
| Puts, signed again | 337 (96%) | never (20%) | never (59%) | never (20%) | **7.9** |
| The same, short of bytes or of fuel | never (100%) | never (96%) | never (90%) | never (89%) | **7.9** |
| The same, and wallets with no expiry | 337 (96%) | 480 (70%) | 450 (82%) | 460 (100%) | **7.9** |
| Puts, tipping three fees | never (100%) | never (88%) | never (78%) | never (63%) | never (50%) |
| Transfers, untipped | 337 (96%) | never (20%) | never (19%) | never (20%) | never (20%) |
| Transfers, tipping one unit | never (100%) | never (88%) | never (56%) | never (38%) | never (38%) |

The most paid over a quote; the price's peak; and the slots from the flood's end until it stays at its base:

| | No ceiling | Ceiling | Auction | Dated, with a lead |
|---|---|---|---|---|
| Puts, tipping one unit | 208; 480; 48 | 2.3; 24; 22 | 1.1; 1.9; 27 | 1.1; 1.8; 0 |
| Puts, signed again | 179; 512; 49 | 2; 36; 27 | 1.1; 28; 26 | 1.1; 28; 9 |
| The same, short of bytes | 240; 1,020; 85 | 2.3; 40; 61 | 1.1; 28; 70 | 1.1; 28; 9 |
| The same, beside 90% load | 120; 1,020; 110 | 2.5; 176; 80 | 1.1; 28; 107 | 1.1; 28; 9 |
| Ten lost slots at 90% load | 15; 1,020; 69 | 1; 1; 0 | 1; 1; 0 | 1.1; 1.8; 47 |

A payment that outbid the flood took 8 s under every design.

## What the model taught us

- **A ceiling alone is not enough,** though it is what we set out to build. It bounds the fee, and leaves the order to tips, so one unit still goes before every stock wallet. It even passes twice the quote, since the price can move between the quote and the birth.
- **A higher price is not a newer one.** In the auction, a backlog signed at the peak outranks what is signed after the price has fallen, and holds the price up while it drains. So the rank counts the price's *changes*, and not its height.
- **No fee rule tells a busy wallet from a bot** when both sign at today's price. With more senders than places, each gets one turn at most, and a wallet that sends three payments a slot falls behind for good. Those are the 20% in the first table.
  What does tell them apart is what they pay for what they take: a transfer pays about twice as much for a unit of weight as a put. Hence the lead. It does nothing against a flood of transfers, which remains [a known issue](../../runs/known-faults.md#fees-and-floods).
- **The choice costs something after an outage.** A block that drains old transactions is not busy, and so uses up the credit for lost slots. The price then rises six steps, to 1.75, where the queue stops counting as today's demand. The two simpler rules stay at 1.

## What a write pays

The program used to clear each key seven times, so that a put's fuel would cover the worst path. Now the host charges for the nodes on a write's path that the block has not yet touched, beyond an allowance that an ordinary path stays within (spec H5).
An ordinary put pays no toll, and 2,000 fit a block. The crafted tries of `bin/attack deep-trie` pay it, and the worst takes four times the disk of a block of transfers, where it took 8.9.
A toll must not let a stranger make an account unpayable by crowding its path, so each transfer has a reserve of fuel that it is not charged for.

## What the model missed

It has one pool, and so no gossip. On real nodes a payment that outbid the flood first took 16 s, and not 8. Part of that was the lab, which queued wallets behind bots on one connection.
Part was Kestrel: a node may offer a peer only so much each slot, a steady flood spent that as it came, and what was once passed over waited for a surplus that never built up.
Now, while anything is held back, only what would go before all of it is sent at once. [The results](../../../docs/results/floods.md) have the figures from real nodes.

## What broke it

Floods that were written separately found four faults, and the model had none of them, since it knew only puts and transfers that were born at the head.

- **Every light call had the lead,** so empty calls at 0.7 of a transfer's fee shut out half of all payments with a tip of one unit. Now only a transfer's weight has it, and a lighter call ranks as far behind. Payments and puts then took 7 s.
  We did not order equals by their whole fee, though that would follow what is paid for a place: a byte more would then beat every stock wallet, and turns would never apply.
- **A pool keeps a rank, but a block judged age afresh.** A flood born 14 blocks back went first and was never demand, so it shut out everyone at the base price.
  We first let age count for nothing in demand. That failed `tipping.toml`: an old backlog of puts raised the price again 25 slots after the flood. So only a transfer's age is forgiven. Whatever else goes before a payment is current by its tip.
- **A replaced transaction could come back.** Once the price had changed, the same bytes outranked their replacement, which the node then let go. A pool now remembers what each entry replaced (spec X11).
  Asking `validate` about the rival again would have doubled the work, and not told two equal tips apart.
- **The first block of loops took up to 19 times the transfers.** The program's dispatch is one function, and a branch that it has never taken discards its compiled code. The JIT's log shows the loop in profiling code,
  whose counters all threads share, for a second, through two compilations. With a tenth of the thresholds for a program's functions, that block took 0.20 to 0.39 s in six runs, against 0.37 to 1.6 s in five without.

## Whole steps

The priority's low half used to be the tip itself, so a flood that added one unit to a fee of 200 million went before every wallet of its rank.
Now only a tip's whole steps count. A replacement must rise by a step, an eighth of the fee, much as Ethereum's pools ask for a tenth. The state is not affected.
The figures below are from `e6592851`, before the two changes that follow.

| The flood | Ordinary payments | Tips break ties | Whole steps |
|---|---|---|---|
| Transfers, tipping one unit | Over 30 s, in the model | 38% | 20% |
| The same, signed again | | 90% | 20% |
| Transfers, tipping a quarter of a fee | | 42% | 39% |
| `tipping-transfers` | Unfinished, on real nodes | 43% and 49% | 12% |
| `backdated` | | 33% | 13% |
| `tipping-transfers`, tipping 15% | | Not run | 49% |
| `any-price` | | 25% and 29%, with other seeds | 34% |

Behind floods of puts, payments took as long as before, and applications gained: in `tipping` 7% of theirs had been unfinished, and now their p99 is 18 s.
We do not know whether the last row is the seed or the rule. That flood tips twelve steps, and so outranks a new payment under either.
No put got through `tipping-transfers`. Before, none did in one run, and 59% in another.

**The gain is modest.** One unit buys nothing, but a flood that pays a quarter more in all does the old harm. And turns do not help a wallet that sends more often than a bot. We know of no rule that tells such a flood from wallets that tip.

## Why payments expire after an outage

We first blamed the price, since a payment ranks behind all that arrive after the price has changed. That is not needed: in a run of `lost-slots` that lost 778 payments, the price never moved.

The cause was X11's [turns](../node/sharing-a-queue.md), which applied while over three blocks' worth was pooled. Ten lost slots leave 18,000 payments, which drain at 200 a block, so that lasted sixty blocks. Meanwhile a sender with one payment went before one with several, whose queue then grew, and kept it last.
On real nodes a block's median wait fell to 5 s while its longest rose to 297 s in one run and 371 s in another. Once the pool was no longer flooded, all waits fell to 18 s. An era ends after 384 s, so whether any expire is chance. One that does strands its sender's later ones.

**The system was at fault, and not the load,** which order of arrival serves in about a minute. The model now has outages, with 1,800 payments a slot from 24,000 skewed senders.
Each design below is named as `main.js` takes it. The outages show the p99 in seconds, or the share that never got in. The floods, all of transfers, show the share of ordinary payments that took over 30 s.

| Among equals | Ten lost slots | Thirty | 6,000 senders | Signing again | 30,000 senders | 20 senders, beside 90% load |
|---|---|---|---|---|---|---|
| `whole steps`: turns, beyond three blocks' worth | 1% never | 6% never | 21% | 21% | 24% | 1% |
| `ten blocks`: turns, beyond ten | 65 | 6% never | 20% | 20% | 24% | 9% |
| `arrival` | 65 | 185 | 34% | 87% | 34% | 34% |
| `aged`: turns, but what has waited 32 slots goes first | 199 | 200 | 20% | 39% | 24% | 1% |
| `quarters`: one place to the oldest, then three to the sender with fewest pooled | 139 | 3% never | 20% | 20% | 32% | 5% |
| **`halves`**: one and one | 70 | 259 | 20% | 20% | 34% | 20% |

**We chose halves.** A larger threshold only moves the edge. Ageing has none, but it makes busy senders wait 200 s after any long outage, gives whole blocks to a flood that has aged, and adds a constant.
Halves has no threshold, no clock and no turns, so X11 lost a term and a line. Nobody waits much more than twice as long as in order of arrival.

**It costs something.** The last column is why we [once rejected it](../node/sharing-a-queue.md): a flood of equal rank gets half of each block, however few its senders, and that hurts once wallets need more than the other half.
But accounts are cheap, and a flood from many always did that harm. An outage needs no attacker.
Applications also lose a little when a flood of puts is short of fuel: 33% of theirs were late, where 3% had been.

On real nodes, three runs of `lost-slots` then finalized every payment, and the longest wait was 93 s.

Gossip had to follow. A Kestrel that holds two blocks' worth leaves the rest where it was submitted, and offers went to senders in turn, which would have starved the same senders on the way. Now the oldest of equals is offered first (spec N9).

## A put in a flood of transfers

The lead that takes payments past a flood of puts also took a flood of transfers past every put, though a put pays twice as much for its place. **One order cannot serve both.**
Whichever kind it puts first can fill every block, and if the two tie, busy wallets starve behind puts. The shares that took over 30 s, in the model:

| | Puts, behind transfers | The same, signed again | Payments, behind puts that tip half a fee | Payments with no expiry, behind puts |
|---|---|---|---|---|
| `halves` | 100% | 100% | 0 | 0 |
| `short lead`: one step, so that a newer put passes a backlog | 22% | 88% | 41% | 20% |
| **`shipped`**: a block's last places have a second order | 0 | 0 | 0 | 0 |

The second order is the priority's low half, which whole steps had left empty, and in it the heavier call has the lead. No format changed, and no state. The payments' figures hardly moved.

- **The places are the last,** because only then are places what is short. Were they spread through the block, two calls of the greatest weight could take a block's fuel from the payments.
- **They are a sixty-fourth,** which is what a busy block may lack. We first shipped a sixteenth, and gave the lead only to a current call. An attack that was written separately sent calls that grew old in the pool, and kept their rank.
  With 32 of those no block was busy, so a flood of transfers could shut out every untipped payment at the base price for ever. Counting a block busy at 15/16 would keep 125 places, but changes the state, and every flood's course. We have not tried it.
- **Only a transfer has the lead, and no longer its weight.** A loop of that weight burned more fuel, so a flood of them filled each block before its last places began, and none of 46 puts got in.
- **They are not blind to priority.** Giving them to the smallest senders would need nothing of the program, but anyone with many accounts could then have them at the base price. We did not build that.
- **A peer's `least_priority` had to ask in both orders** (spec N13), or a put never reaches an author whose pool is stocked with transfers. The model, with its one pool, does not show that.

On real nodes every put then got through `tipping-transfers`, with a p99 of 7.7 s, and through `transfers`, with 12 s. With 31 places, the first was 8.9 s.
What a full pool drops still goes by the whole priority. A put is then safe only as a small sender's.
