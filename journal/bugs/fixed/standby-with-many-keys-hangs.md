# `standby-with-many-keys-hangs`: a standby with many keys stopped answering

**Found by** a tester of signing, at 4ade88f4.

**How it showed.** With 190 of 600 keys claimed by another process, `tessera_status` took Kestrel 6 to 10 s, against 89 ms with 10 keys. After a timeout it also said `local_fault`.

**Cause.** `ClaimRules.takeBack` hashed every held heartbeat for every fenced key, after each input. And a timeout of the consensus thread was counted as a fault of the disk.

A tester of the fixes met the same in a plain failover of 180 keys (`replaced-kestrel-reports-disk-fault`), where the replaced node fell 38 blocks behind.

**Fix.** A key reads each heartbeat once. A call that times out gets 4005, and is no fault.

**Tests.** `RefusalsTest.aSlowThreadAsksForAnotherTryAndIsNoFaultOfTheDisk`. No test counts the hashes.
