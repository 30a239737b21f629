# `excused-failures`: tests that excused what the brief does not

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** The first review read the project's history: several fault tests had been loosened after they failed.

| Excuse | Now |
|---|---|
| The simulator excused second signatures by twins and restored machines | Narrowed as each way was closed: see [other-ways-to-sign-twice](../open/other-ways-to-sign-twice.md) and [restored-machine](restored-machine.md) |
| `evicted-handover` evicted nobody | It evicts two members, and fails if it does not: see [evicted-handover-late](evicted-handover-late.md) |
| `all-faults` lost its bound on lost transactions | Each stream of wallets has a bound of 0. The old figure also counted beaten rivals and what had expired. The new one counts what has not ended, though its nonce and era would let it into the next block |
| `tipping-transfers`, `backdated` and `transfers` did not judge ordinary payments | They do, by the bounds of the other floods, and are expected to fail: see [transfer-flood](../open/transfer-flood.md) |
| `accepted-is-kept` excused a loss if blocks were full or the run ended, and any drop after 64 blocks | At the end the lab asks each node for the next nonce of every sender that it still owes. A node that gives out an accepted transaction's own nonce has lost it. A drop is excused only if the program refused the transaction |

One run of `all-faults`, with seed 1 on eight shared cores, lost nothing and had no violation. It missed its bound on the price, which never rose: [a known issue](../../runs/known-faults.md#fees-and-floods). The three floods have not been run again.

A loss can still pass that check if it lies behind a gap, or if its node is down at the end. The report counts both.

**Cost.** Three floods are now expected to fail. No node changed for this.

**Tests.** `ScenarioTest.floodsAndFaultsAreHeldToTheirBoundsOnPayments`, `FinalNoncesTest`, and three lies in `checks/history/doctored.test.ts`: two that are "forgotten", and one "dropped after a long wait".

**A later tester** read the changes and ran the doctored records, and found each check at least as strict as before. But `accepted-is-kept` still excuses the drop, after 64 blocks, of a transaction that is behind a gap or cannot pay, which R5 no longer allows.

## In the simulator

It excused second signatures in 5 of 500 runs. These excuses are gone, each with the way that it hid:

- a second vote of a machine that was restored with its mirror, and anything at all that such a signer signed (`restored-machine`);
- twins that were launched together, or whose first seal came in a stall, before catching up, or for a set that had yet to take over (`other-ways-to-sign-twice`).

These are left, and [the guide](../../../docs/simulation.md#what-is-excused) lists them:

| Excused | Why it stays |
|---|---|
| Twins that both began with a trusted log, and could not hear each other | Each sees just what a lone process would. A standby with no log gets no such excuse in `OutageStoriesTest` |
| A restored machine's seal, within six slots of one by a fast clock | Open, with an expected failure |
| A lost log's seal, after a quorum's time went back by over 12 slots | Nothing anywhere remembers the first seal |

The excuse for a payment that is dropped after 64 blocks behind a gap, which a later tester named, is gone. Its doctored record is now among those that must be caught.

## Added between `25bae47e` and `5d4a5efb`

A review of the history found these, and a tester of the operator's tools read them again at `a0af39e1`.

| Excuse | Now |
|---|---|
| Both checkers excused a forgotten nonce if any other node had lost its data, at any time | Only if that was before this node had recalled its own copies. A record does not say who was the keeper, so it can be no narrower |
| Both excused error 4005 for any block above the finalized one | Only above the heads that the node named around that time, and while its finalized block may be 4U old (R3.3) |
| The act `rest-then-pay` paid eight slots after a restart, and never checked that the node rested | It checks |
| It asked a resting node for no nonce's fate, though only the next nonce ends a rest (R1.1) | It asks |
| `checks/bugs` skipped a mended case whose node crashed, and any failure counted as an expected one | Both fail the run |

## 4005 before genesis

The promises' checker refused 4005 for a block above the head from a node that had waited four slots for genesis. It judged by the wall clock alone, but R3's present slot also counts `finality_age`, which runs from the process's start.
The checker now counts that too, and only while the node's F is genesis.
