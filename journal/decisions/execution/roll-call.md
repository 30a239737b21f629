# A roll call before each handover

*2027-01-05*

This supersedes what [the first design of stake](stake.md) says about when nodes report, and how seats change hands. [The rules](../../../runtime/STAKE.md#elections) are on the program's page.

## The problem

A review found three ways in which an election made things worse.

- It handed the chain to a set that had died, on reports up to an epoch and a half old. Finality stopped for 48 blocks, with 7 of 10 validators running.
- Rotations came first, and used up the election's changes. So 75 of the poorest seats kept 500 richer candidates out, and grew to a third as others retired.
- With 900 offenders among 1,000 seats, `end` ran out of fuel, and no block could be built.

We wrote a fuzzer (`runtime/test/fuzz/`) that knows which nodes truly run, and judges only the sets that are announced. It was written after the new rules were designed, and has no case for any of the three.
On the program of `c016f4d`, with the period set to the epoch, it found them all:

| Found | Seeds |
|---|---|
| A set took over with more than f members long down | 16 of the small seeds 1 to 60, first 1, 4 and 17 |
| Candidates waited through six calm epochs with none admitted | 8 of the same 60, first 5, 6 and 11 |
| Storage alone took 385 million of `end`'s 400 million fuel | Full seed 2 |

An earlier draft of it also found a rotation that waited as long, which the review had not.

## Fresh proof

| Option | Why not, or why |
|---|---|
| Keep the reports as they were | Any rule then decides on news up to 90 minutes old |
| A new duty for nodes: report when the state asks | It changes the spec, both clients and the signer |
| The program shortens the period for some blocks | No change to nodes, but the period then means two things |
| **A short period always, and the program admits only the epoch's last reports** | Chosen. A node's own pool refuses the others, so the chain carries one report a key and epoch, as before |

The price is that those reports come together: about 100 a block for six blocks, where there was one in every block. Each key also signs once a period in vain.
In return there is one meaning of "present", where there were three, and it is at most 54 seconds old.

## A set that fails is forgotten

The next set used to be edited from one election to the next, until it was ready. A set that had lost its quorum could then only shrink, and the members that it had dropped could not get back in.
Now every election starts from the set in force. That also removed the list of keys that were leaving: whoever is in the losing list, and not in the winning one, starts its lock.

## Is evicting without a replacement ever a gain?

Yes, for as long as the member stays away. Ten seats with three dead tolerate no further fault, and the other seven alone tolerate two. Removing dead keys never raises the threshold.
It is a loss only if they return and others then fail. Never evicting would avoid that, but members that leave for good would then add up to a third, and finality would end for ever.

So we evict, and make the loss as rare as we can. A member that answers the last roll call before the handover keeps its seat. One that returns later is out for one or two epochs, and that has no cure.
Silence is now over four epochs, where it was over three and two blocks. That evicts half an epoch later on average, and a whole one for a key that is dead from genesis.

`evicted-handover.toml` has just such keys, so as written it now sees no eviction at all, and proves little. `short/dead-successor.toml` shows a refused handover on real nodes.

## No starving

Four allowances replace one. Within a kind the oldest seat goes first, and a rotated seat goes to the back, so no seat is served twice while another waits. Three more ways to starve turned up on paper:

- Rich accounts that reported once, and then stopped, could fill the part of the queue that an election read. Each election now has a queue of its own, which holds only answers to its roll call.
- One rich account could step down and stand again for ever, and take every admission of a small network. It now waits out its lock.
- Our first idea for members that return was to refuse the whole handover. Five seats, falling silent in turn, could then have vetoed every change.

## Fuel

An election makes at most 32 changes of each kind. The costliest that we could build has 1,000 seats, 900 offenders, every allowance used and a queue 28 branches deep. Its `end` takes 149 million fuel in both clients (`checks/attacks/elections.test.ts`).
With [a queue of 32 places](#free-answers) it takes 111 million. The first version took 219 million, because it compared the two lists key by key.

The price is that offenders no longer go at once, and that a great many go over several epochs. Their stake is burned at once all the same.

## A crowded roll call

Every report first had the same priority, and ties go to the first arrival. Someone who had not written it registered 440 candidates of the least stake, on a network with blocks of 40, and had them answer late in each roll call.
The members whose turn came last were never heard, were evicted while they ran, and their seats went to the stranger, who then stopped finality. A seated owner's answer now outranks every candidate's, and candidates' rank by stake.

## Free answers

That rank had a price. Answers pay no fee and go before every payment, so 18,000 candidates, at 1 TSR each that is only locked, could fill all nine blocks of a roll call. In a test of the program, a block took every answer that it was offered.

| Option | Why not, or why |
|---|---|
| Rank candidates below payments | Any flood then keeps newcomers out |
| Refuse a stake that is below the poorest seat's | A free seat can go to any stake, and the election itself frees seats |
| Charge for an answer | It would still outrank any tip |
| Take 32 candidates' answers in each block | The rest stay valid, and every author must try them again |
| Walk the queue in the trie, and refuse what is behind its 32nd place | Candidates choose the keys, and so the tolls. A deep queue could make a newcomer's answer run out of fuel |
| **The queue is one value with 32 places, and an answer that cannot enter it is refused** | Chosen. An election never read further, so it seats the same stakes. The trie's ranking is gone |

Two more rules were needed, both found on paper.

- **Those in a full queue cannot withdraw.** Otherwise 32 rich accounts answer, turn everyone away, and step down before the election, at no cost. Now they can keep a newcomer out only by standing, as they always could.
- **An answer's priority is its whole stake.** It had dropped the low 32 bits. A crowd could then arrive in rising order at one priority, and each would have pushed the last out.

Offered 18,000 answers and then 2,000 payments, the conformance target of each client built a block of 32 answers and 1,968 payments. Refusing costs time, though no signature is checked.
On a busy machine Kestrel took 1.3 and 2.7 s, against 0.6 for the payments alone, and Ordo 4.4 and 4.9 s, against 1.2.
