# `challenges-keep-old-members-silent`: during an upgrade, any caller could prolong a stall

**Found by** a tester, at `4ade88f4`.

**How it showed.** 14 of 40 keys ran 0.2.0, and restarted. A caller sent their node a new Challenge in each slot. Finality came back after 62 to 75 slots, or not within 90.

**Cause.** The old member carried a new fold in each period, which the head had yet to echo. So a roll was made in each, and every upgraded heartbeat named one. A node of 0.2.0 cannot find such a heartbeat's head, so none vouched for it.

**Fix.** While blocks are being made, every odd period is plain: no roll is made or named (S7.3). Making none at all beside blocks would let a faulty author, which echoes nobody, keep every key silent.

**Cost.** A key that needs a roll although blocks come may wait one U more.

**Test.** The vectors of S7.3 on odd and plain periods, in `restarts.jsonl`.
