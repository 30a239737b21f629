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
| A machine is restored with its mirror within six slots of a seal by a fast clock | **Open** | `WrongClocksTest`, expected to fail |

The first attempt at the first way only waited for the quorum. The simulator broke it in 8 runs of 500: a key's own next heartbeat drops its twin's last, and it then sealed at once.

**Cost.** After a restart of many, the first block comes up to a third of a slot later.

**A set that has yet to take over.** Only members' heartbeats were relayed, so its twins could not hear each other. Barring them would halt a chain whose members all restart while a change block waits, since only that set can make the fresh block that they need.
Such a key now sends a heartbeat each slot, from just before a stall would let it seal. These **calls** go to every peer, so no message changed, and they count in no quorum. Only a valid head makes a key's calls welcome, so a made-up set gains nothing.

A twin that was still catching up may have dropped the other's call. So a seal does not put such a key at work: both go on heeding each other, and both may give the key up.
The cost is a heartbeat a slot on each link for each new key, in a stall, and half a slot before that key's first seal. The simulator and the history checker no longer excuse these twins.

**Why one is open.** A restored machine could wait for `AHEAD` + `NEAR` slots before it seals. But it cannot tell itself from one that was restarted, so every restart of over a third would stop the chain for six more slots.
That cure is left to build, in both clients and in every vector with a restart. Tried in Kestrel alone, it broke no promise in 150 simulated runs, and the p99 of recovery was 9.5 slots, where the bound after wrong clocks is 10.
The short scenarios allow 8 slots and 5 s from a restart to finality, and starting a process takes most of the 5 s. So the wait does not fit, unless a restart first becomes quicker.
Until then, `auto_resume = false` closes it for those who prefer that.

The simulator has also shown it nine slots after the seal, when a led chain's clock went back in a restart of many: 1 run in 1,200 (`bin/lab sim --seed 630771 --replay 632`).

A second reader tried, on paper, to keep keys from sealing by replaying their old heartbeats to a led chain. That bars at most f of them, since more would move the chain's clock to those slots.

**A later tester** started a twin five times on real processes while the first was cut off or frozen for 2 to 12 slots, and heard no second signature. Calls (S6.4) were only read; [failover](failover.md) has two new ways to seal twice.

## In Ordo

Ordo follows S4's waits after `agreed_at` and `foreign_at`, the heartbeat of slot 0, and S5's slot floor from the confirmed clock. Each has vectors, in `restarts.jsonl` and `clocks.jsonl`.

Its calls (S6.4) have vectors in `restarts.jsonl`, and their relay has `ordo/test/calls.test.ts`. Those were seen to fail with each of 13 parts of the rule taken out.

**A later tester** read Ordo's calls (S6.4), and found no fault. No change of set was run.
