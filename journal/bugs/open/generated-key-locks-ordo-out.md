# `generated-key-locks-ordo-out`: a key that is made for an Ordo keeps it from starting (open)

**Found by** a tester of launching, at 4ade88f4.

**How it showed.** After `kestrel keys generate` with an Ordo's settings, that Ordo cannot lock its log.

**Cause.** The command makes Kestrel's log there, whose `lock` is a file where Ordo's is a folder.

**A cure to try.** Let it write the seed alone, and have each client name the other's folder.
