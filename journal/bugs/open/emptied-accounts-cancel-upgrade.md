# `emptied-accounts-cancel-upgrade`: anybody can cancel the upgrade to version 6 (open)

**Found by** a tester of the program, at 4ade88f4.

**How it showed.** In the enacting block a stranger emptied 1,800 of its own accounts, whose keys sort early. Both clients stayed on version 5, and the schedule was gone, in 3 runs of 3. It costs about half a TSR.

**Cause.** Only read. The probation runs `begin` on that block's writes, and the census pays a toll for each removed key that it passes. About 1,600 use up its fuel.

**A cure to try.** Take no census in a probation, whose parent hash is zeros.
