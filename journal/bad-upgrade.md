# `bad-upgrade`: a valid program that cannot run a block halts the chain (open)

**How it shows.** The council enacts a program whose `begin` or `end` always aborts. No later block can be built, so none can replace it.

**Cause.** The host checks that new code is valid, and cannot check that it works. `kestrel rehearse` and the notice only let operators find out first.

**Not tried yet.** The host could keep the earlier code, and fall back to it when an empty block cannot be built. That is a new rule of execution in both clients.

**Test.** `checks/clients/open-bugs.test.ts` has one that is expected to fail.
