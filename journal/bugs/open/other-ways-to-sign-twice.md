# `other-ways-to-sign-twice`: the rest of the list in `docs/security.md`

**Found by** the review that listed the bugs of `eb5758e0`.

**How they showed.** By reading, and in the simulator once its excuses were taken away.

| Way | Now | Test |
|---|---|---|
| Twins both seal in a stall, or before they have caught up | Closed. A key that has not listened seals only 2T after a quorum came within earshot, and 2T after it last held a twin's heartbeat (S4) | `TwinsTest` |
| Twins that are launched together | Closed. They beat in slot 0, which has no block, so it costs no time (S7.1) | `TwinsTest` |
| A dishonest author's block of an old slot is a lost log's anchor | Closed. The slot floor counts from the confirmed clock (S5) | `ComingBackTest` |
| The time goes back, and the mirror survives | Closed. The mirror has every sealed slot (S10) | `MirrorTest` |
| A second launch, and a skip that others do not join | See `signer-launch-never-ends` and `lone-skip` | |
| Twins seal in a stall for a set that has yet to take over | Closed. Such a key calls for its twin (S6.4) | `TwinsTest`, `CallGossipTest` |
| A machine is restored with its mirror, and the chain has a seal that they lack | Closed. The key waits 20 slots (S4.1) | `GivingWayTest` |
| One is restored within six slots of a seal by a fast clock, while the others finalize | Closed. A key that rejoins seals nothing in its first six slots (S4) | `GivingWayTest` |
| The same in a stall, with no such seal on the chain | [Closed](../fixed/restored-machine-seals-again.md) by the wait that is weighed below (S5) | `WrongClocksTest` |
| A restored machine's clock is set back, in a stall, to a slot within its lease that it had sealed. Or the chain is led | **Open.** Barring the slots before its start would silence a key for as long as its clock had been ahead | `WrongClocksTest`, expected to fail |

The first attempt at the first way only waited for the quorum. The simulator broke it in 8 runs of 500: a key's own next heartbeat drops its twin's last, and it then sealed at once.

**Cost.** After a restart of many, the first block comes up to a third of a slot later.

**A set that has yet to take over.** Only members' heartbeats were relayed, so its twins could not hear each other. Barring them would halt a chain whose members all restart while a change block waits, since only that set can make the fresh block that they need.
Such a key now sends a heartbeat each slot, from just before a stall would let it seal. These **calls** go to every peer, so no message changed, and they count in no quorum. Only a valid head makes a key's calls welcome, so a made-up set gains nothing.

A twin that was still catching up may have dropped the other's call. So a seal does not put such a key at work: both go on heeding each other, and both may give the key up.
The cost is a heartbeat a slot on each link for each new key, in a stall, and half a slot before that key's first seal. The simulator and the history checker no longer excuse these twins.

**A restored machine** waits wherever that stops no chain: if the chain shows that its log is old, and if the others finalize without it. The first costs an ordinary restart nothing. The second leaves its slots to backups for six slots from its start, about half of which it spends catching up.
A set made only of keys that have just started makes no block for that long. Neither rule holds in a pair, whose node knows only part of the log, and may be all that the pair has.

**Why a fast clock's way stayed open for long.** Take a restart of all, and the key that seals the first block, in slot s. In another run that key had sealed s already, by a fast clock and unheard, and was then restored. It gets the same inputs in both, so it seals in both, unless s is six slots after its start.
So any cure stops the chain for six slots after every restart of all. Tried in Kestrel alone, that broke no promise in 150 simulated runs, but the short scenarios allow 8 slots and 5 s from a restart to finality, and starting a process takes most of the 5 s.
What is left to try is to let no key seal so far ahead, which needs a closer confirmed clock (B1.3), and would still cost a slot. `auto_resume = false` closes it for those who prefer that.

The simulator has also shown it nine slots after the seal, when a led chain's clock went back in a restart of many: 1 run in 1,200 (`bin/lab sim --seed 630771 --replay 632`, at `4f801f8f`). That run now takes another course, which proves nothing.

A second reader tried, on paper, to keep keys from sealing by replaying their old heartbeats to a led chain. That bars at most f of them, since more would move the chain's clock to those slots.

**A later tester** started a twin five times on real processes while the first was cut off or frozen for 2 to 12 slots, and heard no second signature. Calls (S6.4) were only read; [failover](failover.md) has two new ways to seal twice.

**A later tester** only read the two rules for a restored machine. Real restarts of all and rolling restarts, with changes of set, showed no halt from them.

## In Ordo

Ordo follows S4's waits after `agreed_at` and `foreign_at`, the heartbeat of slot 0, and S5's slot floor from the confirmed clock. Each has vectors, in `restarts.jsonl` and `clocks.jsonl`.

Its calls (S6.4) have vectors in `restarts.jsonl`, and their relay has `ordo/test/calls.test.ts`. Those were seen to fail with each of 13 parts of the rule taken out.

**A later tester** read Ordo's calls (S6.4), and found no fault. No change of set was run.
