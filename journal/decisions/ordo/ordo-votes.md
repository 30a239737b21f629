# What votes and messages cost Ordo among 599 others

This page describes Ordo's source. Kestrel's developers should not read it.

## Signatures

A profile of the whole process, at 2,000 payments a second and slots of 300 ms, gave libsodium's Ed25519 27% of 1.36 cores. Two thirds of those checks were of votes.
A member signs thousands, so `core/curve/` keeps a table of each key's multiples. On a crowded machine a check took 23 µs in batches of 32, against libsodium's 55.
