# `torn-mirror-of-removed-key-halts`: two power cuts could distrust a sound log

**Found by** a tester, at `4ade88f4`.

**How it showed.** A key was removed from a running node, and a power cut then tore the mirror's last write. Any time later, a cut between the mirror's sync and the log's left the other key untrusted, and finality stood.

**Cause.** A mirror's file is named by its process's list of keys. The next process had another list, so it never took the torn file over, and counted it as news at every start.

**A cure is written,** in commit `783eabe8`, and taken out again. It counts a torn file for a key only while the mirror has gone no further for that key, by its term or its position. Going further takes a log that S10 has found trusted since, or an admission.
It passes the signer's tests. But it lets a key sign where it was silent, and the simulator never changes a process's list of keys, so it has not had the trials that such a change needs.

Counting a torn file only while no later generation has the key would be wrong: a standby can write such a generation without knowing the lost change.

**Meanwhile.** The key comes back by itself while finality goes on. In a stall it needs `history trust`.

**Test.** `TornMirrorTest`, which is expected to fail.
