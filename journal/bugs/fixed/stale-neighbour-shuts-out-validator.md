# `stale-neighbour-shuts-out-validator`: Ordo barred an address for one node's old genesis

**Found by** a tester of hosts, at `4ade88f4`.

**How it showed.** Two nodes called from one address, and one had an earlier genesis. The other, a validator that finality needed, had no peer for 40 s.

**Cause.** Another genesis counted as an offence, which bars the address for a minute. The stale node repeated it for ever.

**Fix.** That connection is closed, and nothing is barred. N4 now says so. A Hello of another version does not decode, and still counts as an offence. There is only one version.

**Test.** "another genesis bars no address…", in Ordo's `chores.test.ts`.

**Cost.** The stale node costs a handshake at each of its dials.
