# Upgrading a running network, and how that is tested

**The problem.** No network of `eb5758e0` could move to `25bae47e` without stopping, and nothing had noticed, since every test ran one build. A network with two clients cannot be upgraded all at once.

## The lab

| Choice | Instead of | Why |
|---|---|---|
| Build a commit from git history, with its own scripts, into `target/commits` | Committed archives, or a switch that makes today's node act old | Only the real old code shows what it cannot decode. A build takes one or two minutes, once |
| That commit's own `lab genesis` | Today's builder with the old program | Anything that today's builder adds to the state would hide a program that needs it |
| One `swap` step, in an order drawn from the seed | A step for each node | Three seeds then try three orders of a pair's nodes and its signer |
| Five keys, of which finality needs four | A larger network | While one is away, an old and a new node that misunderstand each other stop finality at once |
| A command of its own | A part of `bin/test` | It needs history and the registries, and a few minutes |

The bound is on `chain.longest_pause_slots`, the longest time between two new finalized blocks on any node. A calm run gives a little over 1.

## Runs

All on three cores, with slots of 2 s and 20 payments a second.

| This checkout had | Seed | Longest pause, slots | Payments finalized | Lost, or violations |
|---|---|---|---|---|
| Features in the greeting | 1 | 1.21 | 2,567 | 0 |
| That, and keepers and one record for each nonce | 2 | 2.50 | 2,537 | 0 |
| The first, and claims | 3 | 1.27 | 2,535 | 0 |
| The first, and claims in pairs too | 4 and 1 | 1.33 and 1.21 | 2,741 and 2,698 | 0 |
| All of those | 5 | 1.25 | 2,720 | 0 |
| All, at `1924d090` | 2457, 30001 and 31056, drawn at random | 1.27, 1.86 and 1.27 | 2,653, 2,680 and 2,773 | 0 |

**The pause of 2.5 slots** came when an Ordo was stopped 11 s after the signer had been swapped. We first suspected the mix of builds. The votes showed another cause: the pair's key was still signing passes (S8.1) after its return, although it reported `voting`.
With four keys left, two rounds then ended on their timers. So a key that has just come back is not yet a full margin, and the scenario's rest of four slots does not hide that. We left the timing as it was.

## The step that failed by chance

The `upgrade` step sent one member's approval and another's schedule together. Nothing orders two accounts' calls, and a schedule that runs first fails.
Waiting for the approval's finality would hang `deep-reorg`, which upgrades inside a partition. So the step waits until the approval is final, or has been in a block for two slots.
