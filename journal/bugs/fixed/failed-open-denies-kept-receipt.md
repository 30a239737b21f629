# `failed-open-denies-kept-receipt`: a passing read error was given as a lasting answer

**Found by** a tester of passing faults, at `4ade88f4`.

**How it showed.** While a sound events file could not be opened, a final payment's outcome was `unknown`, and the feed said "pruned". One failed read of a block gave -32603, which the guide reads as "no transaction".

**Cause.** `EventReader` turned every failure into "not kept", and the server gave any `LocalFault` as an internal error.

**Fix.** A `LocalFault` is answered with 4005, and sets `local_fault`. Only a damaged events file gives 4002, and that now sets the condition too. The condition used to last until a restart. After a fault that is no damage it now ends in ten minutes, or one shortage of file descriptors would keep a node out of its balancer.

**Tests.** `OldEventsTest`, `RefusalsTest`, `ActivityTest` and `checks/bugs/passing-faults.test.ts`.

**Cost.** None known.
