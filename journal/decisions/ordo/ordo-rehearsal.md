# Ordo rehearses the pool on the head

This page describes Ordo's source. Kestrel's developers should not read it.

## The problem

At 4,000 payments a second and slots of 300 ms, Ordo prevoted 131 to 150 ms after a block's announcement on a quiet machine. Three quarters of that was the import.
Its executing thread then lay idle until the next block, though the pool already held nearly all of that block's payments.

## The design

Between blocks the executing thread builds a block that nobody will see, and records each call's reads and writes.
The real block takes over that overlay, without its writes. A call whose reads still hold is replayed, and pays the write tolls that it meets there.
