# `switch-misses-default-seed-file`: a switch left Ordo's key behind

**Found by** a tester of the operator's tools, on real nodes. Rank 3; it breaks P14.

**How it showed.** An Ordo had its key in the default `seeds.txt`. `kestrel switch from-ordo` said that it had no keys, and the seat fell silent.

**Cause.** Kestrel read Ordo's settings by its own rules, in which `seed_file` has no default.

**Fix.** It applies Ordo's default to Ordo's file. Kestrel still has none, since a forgotten file must not begin to sign. It now warns of a folder of keys that does not exist.

**Cost.** None.

**Test.** `ConfigTest.ordoHasADefaultSeedFileAndKestrelHasNone`.

**A later tester** ran the script again on real nodes, and the key moved and voted. An Ordo whose file has no `validator` table ran no key, and the switch moved none.
