# `pruned-peers`: an old or empty disk never caught up once its peers had pruned

**How it showed.** A Kestrel and an Ordo started empty beside a Kestrel that had run for longer than it kept blocks. Both stayed at block 0.

**Cause.** A Kestrel kept 4,800 blocks, which is eight hours, however little room they took. Only `join` got past that, which takes an operator, and which an Ordo cannot do.

**Fix, in part.** By default a Kestrel now keeps older blocks while all fit in `storage.history_gib`, which is 20. By arithmetic that is five days of full blocks, the whole lock of 28 days at a sixth of that load, and nine years of empty blocks.
A node that is away for less comes back by itself, in either client. An Ordo keeps every block.

**Cost.** Up to about 20 GiB more disk, which fits the advised 100 GB beside a state of 40 GB and a stall's 11. The size is RocksDB's estimate for the bodies, and 1 KiB a block for the rest.

**Still open.** Past that, or among peers that have joined or have set `kept_bodies`, a Kestrel says `must_join` and waits for its operator, and an Ordo needs a peer with every block.
Keeping the whole lock at full load would take 117 GB on every node. A `run` that joins by itself while its set is locked would close it for Kestrel, and has not been tried.

**Tests.** What is still open is an expected failure, `checks/bugs/cases/pruned-peers.ts`. For the rest, `ConfigTest.oldBlocksAreKeptUnlessTheOperatorHasSaidHowMany` and `OldBlocksTest.olderBlocksStayWhileThereIsRoomForThem`.
