# Open faults of a chain in the future

Each takes wrong clocks on a quorum, and costs only time. Each has an expected failure in `WrongClocksTest`, but the last, whose is in `LateStoriesTest`.

| Bug | How it shows | Why it is left |
|---|---|---|
| `glitch-leads-the-chain` | Clocks jump ahead, finality stalls, and a member restarts. All then take the new time (B1.1) | They get the same inputs if the jump corrected slow clocks. Then the restarted members are right, and the stall lasts until the others follow them |
| `future-chain-then-stall` | With no quorum, a led side seals only to the end of its lease (S4) | A led clock follows any f + 1 members (B1.2), so their heartbeats no longer show that they are recent. Old ones could keep a replaced machine sealing. Blocks come again with the quorum |
| `led-clock-goes-back` | True time reaches F's slot in a stall. The nodes cease to be led, and live again through slots that are filled. That made `bin/lab sim --seed 42003 --replay 3753` take 10.7 slots, at `5e603f76` | Staying led until true time reaches the chain clock would end it. But that clock is ahead of F by the stall's length, and loses only a sixteenth, so one bad head could keep a node led, and without its minority's blocks, for sixteen times as long. Not built |
| `led-sets-resume-slowly` | In 33021/-78, on the fast preset, finality took 12.5 s where 12 are allowed. Three changes of set were waiting, and keys had to resume and pass in more than one. Staged, with a restart of all and sets that change every second, it shows in 13 of 48 runs | An earlier process may have voted in each of those sets (S8.1) |

[The roll](../../decisions/signing/roll.md) has since mended the staged case of `led-sets-resume-slowly`: all 24 tellings are in time. Keys may still pass in several sets.

At `a7f6df4c`, 43023/-16 took 20 s where 18 are allowed. That is `led-sets-resume-slowly` again: keys passed in several of the sets that were waiting.

Another late run, 914404/243 at `84d9bf92`, was not for want of a right clock. Replayed at that commit, the set's only member finalized a block just as its clock had jumped by 30 slots, and so began to yield to a standby that did not exist.
That rule barred its seals for 20 slots, from 88.12 s to 148.12 s, and it built its next block in that very millisecond. [Terms](../../decisions/signing/terms.md) have since replaced the rule, so there is nothing left for a test to show.
