# `pass-hides-second-prevote`: a second prevote goes unpunished if it is a pass (open)

**Found by** the author of [passes](../fixed/restored-machine.md), by reading.

**How it shows.** A pass counts as a prevote when a round ends, and is no evidence. So a faulty member can prevote one block, and pass for another, at no cost. It cannot so hide a precommit that finalizes.

**Cause.** Passes exist so that a key which may have forgotten a vote can sign something safely.

**No change to the program can work.** An honest key that prevoted a block, and was restored from an image, signs a pass for the last estimate. The faulty member can sign those very two messages, so a program must punish both or neither.
Nor can it ask that the pass name an ancestor of the prevote's block: an estimate depends on which votes a node holds, and the restored one may hold others.

**Test.** Its case in `runtime/test/open-bugs.test.ts` is expected to fail.
