# What wrong clocks did in the simulator

*Its limit on seals is superseded by [which clock to believe](confirmed-time.md).*

The rules for freshness by challenge (B1, S2 to S9) were written before anything ran them. This is what reading and simulating them found.

## The faults

The simulator sets the wall clock of one machine, or of 40%, 70% or all of them, wrong by a few slots, a minute or an hour, either way.
The errors are alike or different, begin at the start or later, and may come with a restart, on top of every other fault, old and empty disks and twin keys included.
In 15% of runs clocks are the only fault that strikes at random. There, a block sealed after the clocks are right must be final everywhere within 10 slots,
plus one for each set change that has piled up. A key that gives up as contested must really be in two places.

## Found by reading

- **An old log that lacked only a seal stayed trusted.** Freshness by the clock had covered that. The mirror now keeps the highest sealed slot.
- **A key could resume on a fork that then lost**, and never have its challenge echoed again. It now beats until its head is fresh.
- **A heartbeat from far ahead hid its member's later ones** on a led node. Heartbeats now expire after 4 slots' time.

## Found by running

Each row is `bin/lab sim --seed 1`. No run signed twice, took back an answer or contested a key wrongly.

| Rules | Runs | Stalled past every deadline | Missed the 10 slots |
|---|---|---|---|
| A node is led while its chain clock is ahead of its wall clock | 3,000 | 6 | 1 |
| It is led only while F is ahead of its wall clock | 3,000 | 0 | 1 |
| A new head far behind also sets the chain clock back | 6,000 | 0 | 1 |

In the stalls, a node with a slow clock was led, heard more than f clocks that were an hour ahead, and followed them. Those clocks were then
set right, but its chain clock was not. Its heartbeats were no longer near, so the restarted keys never heard a quorum.
Our first cure, resetting the chain clock when F moves, was already in the first row: it cannot help when F does not move.

The miss in the second row took 16 slots. The chain itself was in the future, so every node was led, and one had been taken a further hour ahead.

## What is left

The miss in the last row (run 4673) took 11.5 slots. The chain was in the future, one of four members had diverged, and two had just restarted.
The fourth was five slots ahead of them and built its own fork. One member's heartbeats cannot move the others' clocks, since it might be faulty,
so they had to wait for its blocks' windows. We have kept the promise as it is, so long campaigns will report such runs.

At `41cd72d`, run 2814 of 3,000 took 16 slots in the same way, with no member at fault. The node that was seven slots ahead had the longer fork, so
no other's block became its head, and its chain clock was never set back. The others kept moving to its old blocks, which were not fresh for them.
A cure needs a rule that takes a led node back when more than f members are behind it, by evidence that a stranger cannot replay. [A later entry](parted-clocks.md) has one.

A chain that is in the future and then stalls for longer than its lead has blocks in the slots ahead already. By reading, no key can then author until the wall clock has passed them.

## Planted bugs

`bin/sim-plants` caught all four new ones: `fresh-by-clock` in run 1, `never-led` in run 40, `no-folding` in run 1 and `own-seal-contested` in run 0.

## A slot sealed twice

At `722bd33`, `bin/lab sim --seed 20270105 --replay 3083` breaks "no double block", once in 4,000 runs. A node whose wall clock was an hour slow, and which was therefore led, restarted and sealed slot 28 while the true slot was 20.
Its machine was then emptied. It rejoined with a slot floor of 27, and sealed slot 28 again when that came.

The cure for the stalls above had a led node hold heartbeats of any slot, and those also counted toward S4's quorum. Kestrel now counts only the ones that agree on the time, and that run seals nothing far ahead.
It then had no violation in 8,000 runs of that seed. In 12,000 of seed 515, two missed the ten slots by a sixth of a slot or less, and both had passed before: that is the price.
Ordo does not have this rule yet. With a quorum of wrong clocks, the README's third way to sign twice remains in both.
