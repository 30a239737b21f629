# One source for the program

**Problem.** One source built five versions, through 12 tests of `PROGRAM_VERSION`, and each released one had to keep its bytes. So any change had to leave five compilations identical.
The lab, and nearly every test of the program, ran version 1, which no chain should use.

| Where the earlier programs come from | Verdict |
|---|---|
| Build them from history | No binaries in the tree. But it needs the old commit, and its packages, and fails in a shallow clone or an archive |
| Take them from the stored samples of data folders | Their chains ran versions 1 and 2 only |
| Store the five files, 234 KB, pinned by hash | Chosen. They are what chains really run |

The build copies them to `build/` under their old names, so vectors keep their roots, and scripts that name those files still work.

**A successor.** A test network needs something to upgrade to. Changing the version's section of the built file would leave the old number in the code and the metadata, so the same source is compiled again as `tessera-next.wasm`.
It has the same fees. So `lab diff` goes back and forth between the first program and the newest, and the promises' recorder begins on the first, to keep a change of fees under test.

**What stays of the old versions** is driven by the state, and not by a number: the first program's total of fees, its quotes until `OldFeesUntil`, and the last incident of versions 1 to 4. A chain of any version needs those to take the newest.

**What it showed.** With the program's tests moved to the newest version, 30 of them failed. None was a bug. They had version 1's fees or upgrades written in, or counted a lock in blocks that held no roll call, which is now a stall.
Two tested only the old rule of incidents, and were deleted with it.
