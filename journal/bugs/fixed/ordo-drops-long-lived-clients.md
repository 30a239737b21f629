# `ordo-drops-long-lived-clients`: Ordo kept only 255 connections that had each sent 4,096 payments

**Found by** a tester of clients, at `4ade88f4`.

**How it showed.** Past about 255 such tills, Ordo closed one for each that came, though all read their answers.

**Cause.** What a connection remembers for error 1013 (R2.2) took 512 KiB for good, out of the 128 MiB that all clients share.

**Fix.** It remembers 52 bits of each hash, which is 32 kB for a connection. The limit on connections bounds that, so it is outside the shared memory.

**Test.** "a connection remembers its last 4,096 transactions…", in Ordo's `clients.test.ts`.

**Cost.** About one submission in 10^12 gets 1013 wrongly. It is kept all the same.
