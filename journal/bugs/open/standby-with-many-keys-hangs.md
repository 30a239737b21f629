# `standby-with-many-keys-hangs`: a standby with many keys stops answering (open)

**Found by** a tester of signing, at 4ade88f4.

**How it showed.** With 190 of 600 keys claimed by another process, `tessera_status` took Kestrel 6 to 10 s, against 89 ms with 10 keys. After a timeout it also said `local_fault`.

**Cause.** `ClaimRules.takeBack` hashes every held heartbeat for every fenced key, after each input. And a timeout of the consensus thread was counted as a fault of the disk.

**A cure to try.** Look at each heartbeat once, when it comes. Answer a timeout with 4005.
