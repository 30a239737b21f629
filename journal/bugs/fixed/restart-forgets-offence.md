# `restart-forgets-offence`: a restarted Ordo let a double seal go

**Found by** a tester of consensus, at `5d4a5efb`.

**How it showed.** In a stall, one Ordo alone saw both of a key's seals for a slot. If it restarted after that, or between the two, the key was never punished.

**Cause.** Pending reports were only in memory. And seals were noted only as blocks arrived, which the stored ones did before anything listened.

**Fix.** Pending reports are a record in the chain database. A start offers them again, and notes the seals of the stored live blocks.

**Tests.** The first two of `reports.test.ts`.

**Cost.** One new record, which earlier releases ignore.
