# `substitute-reuses-a-version`: one version came to have two metadatas

**Found by** a tester of the operator's tools, at `2e2721c6`. Rank 3. No library was seen to misread.

**How it showed.** Operators replaced version 2 by a substitute of version 1, whose metadata was not that of the chain's first program. The council then enacted a mended version 2. `rehearse` and `council schedule` passed both.

**Cause.** They compared a program with the running one alone. Under a substitute that is not the highest that clients have seen.

**Fix.** An upgrade must also pass the version of the stored `:code`. For a substitute, `rehearse` halves the chain until it finds a block of that version, and compares the metadata there.

**A tester of that fix** had it pass a second substitute of version 2. After the first, versions ran 1, 2, 1, and the search stepped over the 2. So a substitute with the stored program's version is now compared with that program.

**Limits.** It cannot compare with a state that is pruned. Once a lower substitute has run, it may also miss a version that is neither the running nor the stored one. It compares format 14 alone.

**The chain's own check, from version 6.** A program knew only its own version, so a council that signed offline was not stopped. It now stores `Upgrade.HighestVersion`, and an upgrade must pass that.

| Option | Verdict |
|---|---|
| Compare with the version of `:code`, in `schedule` | Needs no new item. But reading `:code` costs 10 fuel a byte, and the call's weight follows the *new* code's size. A large program could then never be replaced by a small one. It also forgets a higher substitute |
| Store the version when an upgrade is enacted | Misses a genesis, a higher substitute, and whatever an earlier program enacted |
| That, and let `end` store its own version and `:code`'s in its first block | Chosen. It costs one read in each block, and reads `:code` once |

A substitute can also take a version while an upgrade to it waits. So enacting asks again, and cancels.
A substitute that is one of versions 1 to 5 does not know the item, and only the commands stop the council then.

**Tests.** Four in `ProposedProgramTest`, and the last three in `runtime/test/upgrade.test.ts`.
