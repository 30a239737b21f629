# `signer-starves-heartbeats`: a signer with many keys kept a stall from ending

**Found by** a tester of signing, at `4ade88f4`, on real processes.

**How it showed.** On the fast preset, a signer with 90 keys restarted in a stall. A third of its keys sent no heartbeats, and nothing was final for 60 s, though a quorum ran.

**Cause.** A node's share of heartbeats was counted in T, and a key beats once in each U. That is 6T on the full preset, but 2T on the fast one.

**Fix.** The share is 48 + 2k in each U (G9), and the signer logs what it refuses. In the three forms of the case, finality was then back within 2 to 4 s.

**Cost.** The signer remembers a quarter more heartbeats.

**Test.** `PairSignerTest.eachOfManyKeysMayBeatWithItsOwnClaimInEveryPeriod`, on both presets.
